package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.client.http.ResultFeed;
import dev.magpie.lab.csv.EventCsv;
import dev.magpie.lab.csv.EventCsv.Row;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.WindowResult;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The whole way from an event to an answer, when nothing fails. */
@EndToEnd(cores = 3)
class AnswersIT {
  private static final List<String> AWKWARD_NAMES =
      List.of("a,b", "say \"hi\"", "two\nlines", " 商户 🐦 ", "x".repeat(128), "#1");

  @ParameterizedTest
  @ValueSource(ints = {1, 16, 256})
  void eventsFromTheJavaClientAndPlainHttpGiveTrueAnswers(int spread) throws Exception {
    try (Rig rig = new Rig(3, spread)) {
      rig.cluster.start();
      try (Senders senders = new Senders(rig, 10_000)) {
        SplittableRandom random = new SplittableRandom(spread);
        for (int sequence = 0; sequence < 9; sequence++) {
          rig.save(
              rig.node(1 + sequence % 3), new BatchId("curl, é", "s", sequence), awkward(random));
        }
        senders.awaitProgress();
        senders.finishAndAudit();
      }
      long from = rig.receipts.firstWindow();
      long to = rig.receipts.lastWindow();
      URI url = rig.node(2).url();
      assertThat(Cli.ok("verify", "--url", url, "--from", from, "--to", to).out())
          .contains("ok: " + (to - from + 1) + " windows (0 partial)");

      String csv = Cli.ok("replay", "--url", url, "--from", from, "--to", to).out();
      assertThat(csv).startsWith("time_ms,source,merchant,region,latency_us,shard,window,failed\n");
      Map<Row, Integer> surplus = new HashMap<>();
      try (var rows =
          new EventCsv.Reader(new ByteArrayInputStream(csv.getBytes(UTF_8)), warning -> {})) {
        rows.forEach(row -> surplus.merge(row, 1, Integer::sum));
      }
      for (long window = from; window <= to; window++) {
        rig.receipts
            .rowsOf(window)
            .forEach((row, times) -> surplus.merge(row, -times, Integer::sum));
      }
      assertThat(surplus.values()).containsOnly(0);
    }
  }

  @Test
  void readersGetEveryWindowInOrderThoughNoEventComes() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      long first = rig.now();
      rig.awaitPublished(first + 2);
      byte[] range = rig.node(3).api().get("/v1/windows?from=" + first + "&to=" + (first + 2));
      assertThat(new String(range, UTF_8).lines())
          .map(line -> Json.read(line.getBytes(UTF_8), WindowResult.class))
          .allMatch(result -> result.complete() && result.events() == 0)
          .map(WindowResult::window)
          .containsExactly(first, first + 1, first + 2);
      assertThat(rig.node(1).api().result(first + 3600)).isEmpty();
      assertThat(rig.node(1).api().get("/-/healthy")).isNotNull();
      assertThat(rig.node(1).api().get("/-/ready")).isNotNull();

      URI url = rig.node(1).url();
      assertThat(Cli.run("verify", "--url", url, "--from", first + 3600, "--to", first + 3600))
          .matches(run -> run.exit() == 1 && run.err().contains("not published"));
      assertThat(Cli.run("replay", "--url", url, "--from", first, "--to", first + 3600))
          .matches(run -> run.exit() == 1 && run.out().isEmpty());
      Cli.ok("verify", "--url", url, "--follow", "--from", first, "--to", rig.now() + 3);
      assertThat(Cli.ok("top", "--url", url, "--once").out()).contains("complete", "0 events");

      // A stream resumes in the past on one node, and then across that node's death on another.
      List<Long> seen = new ArrayList<>();
      readStream(List.of(url), first, rig.now(), seen);
      rig.node(1).kill();
      readStream(rig.cluster.urls(), first + seen.size(), rig.now() + 2, seen);
      assertThat(seen).isEqualTo(LongStream.range(first, first + seen.size()).boxed().toList());
    }
  }

  private static void readStream(List<URI> urls, long from, long to, List<Long> seen)
      throws InterruptedException {
    try (ResultFeed feed = ResultFeed.from(urls, from)) {
      for (long window = from; window <= to; window++) {
        seen.add(feed.next(Eventually.LIMIT_MS).orElseThrow().result().window());
      }
    }
  }

  private static List<Event> awkward(SplittableRandom random) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      events.add(
          new Event(
              System.currentTimeMillis(),
              AWKWARD_NAMES.get(random.nextInt(1 + random.nextInt(AWKWARD_NAMES.size()))),
              AWKWARD_NAMES.get(random.nextInt(4)),
              i == 0 ? Event.LATENCY_LIMIT_US - 1 : random.nextLong(1L << random.nextInt(41))));
    }
    // Two equal events are two requests.
    events.add(events.get(7));
    return events;
  }
}
