package dev.magpie.server.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.ReplayRows;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.server.api.http.StreamedBody;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.function.Predicate;

/** How a replay is written. */
interface ReplayFormat {
  String contentType();

  void begin(ByteBuf out);

  /** Gives what writes the batch. Each call adds a little, and says whether that was the last. */
  Predicate<ByteBuf> writerOf(SavedBatch saved);

  void end(ByteBuf out);

  /** See {@link StreamedBody#brokenOff}. */
  byte[] brokenOff(Refusal why);

  /** Whole batches, as {@link SavedBatch} describes. */
  record Binary() implements ReplayFormat {
    @Override
    public String contentType() {
      return "application/octet-stream";
    }

    @Override
    public void begin(ByteBuf out) {}

    @Override
    public Predicate<ByteBuf> writerOf(SavedBatch saved) {
      return out -> {
        byte[] bytes = saved.toBytes();
        out.writeInt(bytes.length).writeBytes(bytes);
        return true;
      };
    }

    @Override
    public void end(ByteBuf out) {
      out.writeInt(0);
    }

    /** The missing end says it all. */
    @Override
    public byte[] brokenOff(Refusal why) {
      return new byte[0];
    }
  }

  /** A row for each event that counts in one of the windows. */
  record Csv(Layout layout, WindowParameters.Range range, ByteSink text) implements ReplayFormat {
    private static final int STEP_BYTES = 8 << 10;

    Csv(Layout layout, WindowParameters.Range range) {
      this(layout, range, new ByteSink(2 * STEP_BYTES));
    }

    @Override
    public String contentType() {
      return "text/csv; charset=utf-8; header=present";
    }

    @Override
    public void begin(ByteBuf out) {
      ByteBufUtil.writeAscii(out, ReplayRows.HEADER);
    }

    @Override
    public Predicate<ByteBuf> writerOf(SavedBatch saved) {
      ReplayRows rows = new ReplayRows(saved, layout, range.from(), range.to());
      return out -> {
        text.clear();
        boolean done = rows.writeTo(text, STEP_BYTES);
        out.writeBytes(text.array(), 0, text.size());
        return done;
      };
    }

    @Override
    public void end(ByteBuf out) {}

    /** A quote that is never closed, in a row of one field: no CSV reader takes it for an event. */
    @Override
    public byte[] brokenOff(Refusal why) {
      return ("\"BROKEN OFF: " + why.detail().replace('"', '\'') + "\n").getBytes(UTF_8);
    }
  }
}
