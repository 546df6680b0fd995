import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.client.MagpieClient;
import dev.magpie.lab.traffic.Mix;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.json.BatchJson;
import dev.magpie.server.api.otlp.Encoding;
import dev.magpie.server.api.otlp.Export;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The least of 41 rounds, in ns of CPU for each event. It runs on the classes from before labels too. */
public class PlainCost {
  static final int SIZE = 250;
  static final int BATCHES = 400;
  static final AttributeSchedule SCHEDULE =
      AttributeSchedule.NONE.extended(1L << 42, SpanAttributes.DEFAULT.keys());

  public static void main(String[] args) throws Exception {
    Traffic.Generator traffic = new Traffic(Mix.REFERENCE, 1).generator(0);
    List<List<Event>> batches = batchesOf(traffic);
    List<byte[]> json = batches.stream().map(PlainCost::jsonOf).toList();
    List<byte[]> bare = batches.stream().map(events -> exportOf(events, false)).toList();
    List<byte[]> routed = batches.stream().map(events -> exportOf(events, true)).toList();
    time("json", () -> json.forEach(BatchJson::parse));
    time("otlp", () -> bare.forEach(body -> Export.read(Encoding.PROTOBUF, body, SCHEDULE)));
    time("otlp+route", () -> routed.forEach(body -> Export.read(Encoding.PROTOBUF, body, SCHEDULE)));
    timeClient("record", batches, (client, e) ->
        client.record(e.timeMs(), e.merchant(), e.region(), e.latencyUs(), e.failed()));
    System.out.println();
    System.exit(0);
  }

  static List<List<Event>> batchesOf(Traffic.Generator traffic) {
    return IntStream.range(0, BATCHES)
        .mapToObj(b -> IntStream.range(0, SIZE)
            .mapToObj(i -> traffic.next(b).event(1_799_000_000_000L + 2 * i)).toList())
        .toList();
  }

  static byte[] jsonOf(List<Event> events) {
    return Json.toBytes(Map.of("source", "a", "session", "s", "sequence", 0, "events", events));
  }

  /** The client's node never answers, so the events stay in its buffer. */
  static void timeClient(String name, List<List<Event>> batches,
      java.util.function.BiConsumer<MagpieClient, Event> record) throws Exception {
    try (var silent = new java.net.ServerSocket(0, 50, java.net.InetAddress.getLoopbackAddress())) {
      MagpieClient client = MagpieClient.builder("a", "http://127.0.0.1:" + silent.getLocalPort())
          .bufferBytes(1L << 30).build();
      time(name, () -> batches.forEach(events -> events.forEach(e -> record.accept(client, e))));
      if (client.closeAsync(Duration.ZERO).join().dropped() != 41L * SIZE * BATCHES) {
        throw new AssertionError();
      }
    }
  }

  static void time(String name, Runnable work) {
    long[] spent = new long[41];
    for (int i = 0; i < spent.length; i++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      work.run();
      spent[i] = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    }
    Arrays.sort(spent);
    System.out.printf("%s %.0f; ", name, (double) spent[0] / SIZE / BATCHES);
  }

  static byte[] exportOf(List<Event> events, boolean routed) {
    ByteArrayOutputStream spans = new ByteArrayOutputStream();
    for (Event e : events) {
      long endNanos = e.timeMs() * 1_000_000;
      byte[] fixed = ByteBuffer.allocate(20).order(ByteOrder.LITTLE_ENDIAN).put((byte) 0x30).put((byte) 2)
          .put((byte) 0x39).putLong(endNanos - 1000 * e.latencyUs()).put((byte) 0x41).putLong(endNanos).array();
      byte[] id = ByteBuffer.allocate(8).putLong(endNanos).array();
      spans.writeBytes(field(2, field(1, id, id), field(2, id), fixed, attribute(9, "merchant.id", e.merchant()),
          attribute(9, "http.request.method", "POST"), attribute(9, "url.scheme", "https"),
          attribute(9, "server.address", "api"), attribute(9, "user_agent.original", "curl"),
          attribute(9, routed ? "http.route" : "http.other", "/route/" + e.latencyUs() % 20),
          attribute(9, routed ? "http.response.status_code" : "http.response.other_thing", "200")));
    }
    byte[] resource = field(1, attribute(1, "service.instance.id", "a"), attribute(1, "cloud.region", "eu"));
    return field(1, resource, field(2, spans.toByteArray()));
  }

  static byte[] attribute(int number, String key, String value) {
    return field(number, field(1, key.getBytes(UTF_8)), field(2, field(1, value.getBytes(UTF_8))));
  }

  static byte[] field(int number, byte[]... parts) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(number << 3 | 2);
    int left = Arrays.stream(parts).mapToInt(part -> part.length).sum();
    for (; left > 127; left >>= 7) {
      out.write(left | 128);
    }
    out.write(left);
    Arrays.stream(parts).forEach(out::writeBytes);
    return out.toByteArray();
  }
}
