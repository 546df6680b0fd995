package dev.magpie.server.api.routes;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.ReplayText;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.server.api.http.StreamedBody;
import io.netty.buffer.ByteBuf;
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

  /** A line for each event that counts in one of the windows. */
  record Text(ReplayText form, ByteSink text) implements ReplayFormat {
    private static final int STEP_BYTES = 8 << 10;

    Text(ReplayText form) {
      this(form, new ByteSink(2 * STEP_BYTES));
    }

    @Override
    public String contentType() {
      return form.contentType();
    }

    @Override
    public void begin(ByteBuf out) {
      out.writeBytes(form.header());
    }

    @Override
    public Predicate<ByteBuf> writerOf(SavedBatch saved) {
      ReplayText.Lines lines = form.linesOf(saved);
      return out -> {
        text.clear();
        boolean done = lines.writeTo(text, STEP_BYTES);
        out.writeBytes(text.array(), 0, text.size());
        return done;
      };
    }

    @Override
    public void end(ByteBuf out) {}

    @Override
    public byte[] brokenOff(Refusal why) {
      return form.brokenOff(why.detail());
    }
  }
}
