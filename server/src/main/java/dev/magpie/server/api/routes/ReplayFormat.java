package dev.magpie.server.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.server.api.http.StreamedBody;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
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
  record Csv(Layout layout, WindowParameters.Range range) implements ReplayFormat {
    @Override
    public String contentType() {
      return "text/csv; charset=utf-8; header=present";
    }

    @Override
    public void begin(ByteBuf out) {
      ByteBufUtil.writeAscii(
          out, "time_ms,source,merchant,region,latency_us,shard,window,failed\n");
    }

    /** One row at a time, since a batch can take 20 MB as text. */
    @Override
    public Predicate<ByteBuf> writerOf(SavedBatch saved) {
      Batch batch = saved.batch();
      byte[] source = batch.id().source().getBytes(UTF_8);
      List<byte[]> regions = batch.regions().stream().map(name -> name.getBytes(UTF_8)).toList();
      int rowStart = layout.rowStartOf(batch.id().source());
      Batch.Cursor event = batch.cursor();
      return out -> {
        if (!event.next()) {
          return true;
        }
        long window = saved.open().place(layout.windowOf(event.timeMs()));
        if (window < range.from() || window > range.to()) {
          return false;
        }
        byte[] region = regions.get(event.regionIndex());
        int column = layout.columnOf(batch.bytes(), event.merchantOffset(), event.merchantLength());
        number(out, event.timeMs(), ',');
        name(out, source, 0, source.length);
        name(out, batch.bytes(), event.merchantOffset(), event.merchantLength());
        name(out, region, 0, region.length);
        number(out, event.latencyUs(), ',');
        number(out, rowStart + column, ',');
        number(out, window, ',');
        ByteBufUtil.writeAscii(out, event.failed() ? "true\n" : "false\n");
        return false;
      };
    }

    @Override
    public void end(ByteBuf out) {}

    /** A quote that is never closed, in a row of one field: no CSV reader takes it for an event. */
    @Override
    public byte[] brokenOff(Refusal why) {
      return ("\"BROKEN OFF: " + why.detail().replace('"', '\'') + "\n").getBytes(UTF_8);
    }

    private static void number(ByteBuf out, long value, char separator) {
      ByteBufUtil.writeAscii(out, Long.toString(value));
      out.writeByte(separator);
    }

    private static void name(ByteBuf out, byte[] name, int offset, int length) {
      // Only a name with an end that is not visible ASCII can be padded.
      boolean plain =
          (name[offset] > ' ' && name[offset + length - 1] > ' ')
              || !Names.isPadded(new String(name, offset, length, UTF_8));
      for (int i = offset; i < offset + length; i++) {
        plain &= name[i] != ',' && name[i] != '"' && name[i] != '\n' && name[i] != '\r';
      }
      if (plain) {
        out.writeBytes(name, offset, length);
      } else {
        String text = new String(name, offset, length, UTF_8);
        ByteBufUtil.writeUtf8(out, '"' + text.replace("\"", "\"\"") + '"');
      }
      out.writeByte(',');
    }
  }
}
