package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A replay as text, with a line for each event that counts in one of some windows. */
public interface ReplayText {
  /** The lines of one saved batch. */
  interface Lines {
    /**
     * Adds lines until the sink has this many bytes, since a batch can take 20 MB as text.
     *
     * @return whether all are written
     */
    boolean writeTo(ByteSink out, int enoughBytes);
  }

  String contentType();

  byte[] header();

  Lines linesOf(SavedBatch saved);

  /** A last line that no reader takes for an event. */
  byte[] brokenOff(String why);

  /** Without columns for labels, it is what 0.5 wrote. */
  record Csv(Layout layout, long first, long last, @Nullable LabelColumns columns)
      implements ReplayText {
    @Override
    public String contentType() {
      return "text/csv; charset=utf-8; header=present";
    }

    @Override
    public byte[] header() {
      String more = columns == null ? "" : "," + String.join(",", columns.names());
      return (ReplayRows.HEADER.strip() + more + "\n").getBytes(UTF_8);
    }

    @Override
    public Lines linesOf(SavedBatch saved) {
      return new ReplayRows(saved, layout, first, last, columns);
    }

    /** A quote that is never closed, in a row of one field. */
    @Override
    public byte[] brokenOff(String why) {
      return ("\"BROKEN OFF: " + why.replace('"', '\'') + "\n").getBytes(UTF_8);
    }
  }

  /** An object on each line, with all the event's labels. */
  record JsonLines(Layout layout, long first, long last) implements ReplayText {
    private record Line(
        long timeMs,
        String source,
        String merchant,
        String region,
        long latencyUs,
        int shard,
        long window,
        boolean failed,
        Map<String, String> labels,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long amount,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) String unit) {}

    @Override
    public String contentType() {
      return "application/x-ndjson";
    }

    @Override
    public byte[] header() {
      return new byte[0];
    }

    @Override
    public Lines linesOf(SavedBatch saved) {
      Batch.Cursor cursor = saved.batch().cursor();
      return (out, enoughBytes) -> {
        while (out.size() < enoughBytes) {
          if (!cursor.next()) {
            return true;
          }
          long window = saved.open().place(layout.windowOf(cursor.timeMs()));
          if (window >= first && window <= last) {
            byte[] line = Json.toBytes(lineOf(saved.batch().id().source(), cursor.event(), window));
            out.raw(line, 0, line.length).unsigned('\n');
          }
        }
        return false;
      };
    }

    private Line lineOf(String source, Event event, long window) {
      return new Line(
          event.timeMs(),
          source,
          event.merchant(),
          event.region(),
          event.latencyUs(),
          layout.shardOf(source, event.merchant()),
          window,
          event.failed(),
          event.labels().asMap(),
          event.amount(),
          event.unit());
    }

    /** It is not JSON. */
    @Override
    public byte[] brokenOff(String why) {
      return ("BROKEN OFF: " + why + "\n").getBytes(UTF_8);
    }
  }
}
