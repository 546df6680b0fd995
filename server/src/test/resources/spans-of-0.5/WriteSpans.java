import dev.magpie.protocol.*;
import dev.magpie.server.api.otlp.*;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import dev.magpie.server.pipeline.shard.session.*;
import java.nio.file.*;
import java.util.*;

/**
 * Wrote group.txt, for SpansOfRelease05Test. In this folder, with a built checkout of 0.5.0:
 *
 * <pre>java -cp 'CHECKOUT/cli/target/lib/*' WriteSpans.java > group.txt</pre>
 */
public class WriteSpans {
  static final OpenWindows OPEN = new OpenWindows(1000, 1001);
  static final Sessions GROUP =
      new Sessions(
          new ClusterSettings(Layout.of(60_000, 16, 16), "auto", "auto", 500, 8000, 3_600_000),
          20 << 20);
  static final List<SpanIds> LOG = new ArrayList<>();

  public static void main(String[] none) throws Exception {
    save(read(span(1, 2, "inner") + "," + span(1, 1, "outer")));
    save(read(span(2, 2, "")));
    GROUP.spans().heldBelow(Long.MAX_VALUE, OPEN).forEach(WriteSpans::log);
    save(read(span(3, 2, "held")));
    Batch both = read(span(4, 2, "loser") + "," + span(4, 1, "winner"));
    log(GROUP.spans().arbitrate(both, searched(both), OPEN, 10).decision().batch());
    GROUP.checkpoint().forEach(part -> System.out.println("checkpoint " + hex(part)));
    print("read", read(span(5, 2, "") + "," + span(6, 2, "own")));
  }

  static String span(int trace, int id, String merchant) {
    long endMs = 60_000_000 + 1000 * trace - id;
    return """
        {"traceId": "0%d", "spanId": "0%d", "parentSpanId": "0%d", "kind": 2, "flags": 257,
         "startTimeUnixNano": %d000000, "endTimeUnixNano": %d000000,
         "attributes": [{"key": "%s", "value": {"stringValue": "%s"}}]}"""
        .formatted(trace, id, id - 1, endMs - 20 + 2 * id, endMs,
            merchant.isEmpty() ? "other" : "merchant.id", merchant);
  }

  static Batch read(String spans) throws Exception {
    byte[] json = Files.readString(Path.of("export.json")).formatted(spans).getBytes();
    var keys = AttributeSchedule.NONE.extended(1L << 42, SpanAttributes.DEFAULT.keys());
    return Export.read(Encoding.JSON, json, keys).takeBatches().get(0);
  }

  static SpanSearch searched(Batch batch) {
    SpanSearch search = new SpanSearch("api", batch.spans());
    GROUP.spans().direct(search);
    List.copyOf(search.missing()).forEach(at -> search.scan(at, List.of(LOG.get(at.intValue()))));
    return search;
  }

  static void save(Batch batch) {
    log(GROUP.spans().judge(batch, searched(batch), OPEN, 10).batch());
  }

  static void log(Batch batch) {
    GROUP.add(batch, OPEN, LOG.size());
    LOG.add(batch.spans());
    print("logged", batch);
  }

  static void print(String kind, Batch batch) {
    System.out.println(kind + " " + hex(batch.bytes()) + " " + hex(batch.spans().bytes()));
  }

  static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }
}
