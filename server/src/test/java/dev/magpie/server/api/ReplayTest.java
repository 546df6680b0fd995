package dev.magpie.server.api;

import static dev.magpie.server.api.MemoryBackend.LAYOUT;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Gone;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.server.contracts.runtime.HeapShares;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ReplayTest extends ServedApi {
  private static final String HEADER =
      "time_ms,source,merchant,region,latency_us,shard,window,failed\n";
  private static final String PATH = "/v1/replay?from=1&to=1";
  private static final SavedBatch LARGE =
      saved("s", OpenWindows.ALL, Collections.nCopies(5000, new Event(10_000, "m", "r", 1)));

  private final AtomicInteger steps = new AtomicInteger();

  @Test
  void csvHoldsTheEventsPlacedInTheAskedWindows() throws Exception {
    String odd = "a \"b\"\r\né";
    SavedBatch first =
        saved(
            "x,y",
            new OpenWindows(1, 2),
            List.of(
                new Event(-3, "late", "eu", 1),
                new Event(19_999, odd, "eu", 2),
                new Event(20_000, "next", "eu", 3)));
    SavedBatch second =
        saved("z", new OpenWindows(2, 3), List.of(new Event(10_000, "moved on", "us", 4)));
    backend.replays = group -> replayOf(1, group == 0 ? first : second, completedFuture(List.of()));
    assertThat(get(PATH).body())
        .isEqualTo(
            HEADER
                + ("-3,\"x,y\",late,eu,1," + LAYOUT.shardOf("x,y", "late") + ",1,false\n")
                + ("19999,\"x,y\",\"a \"\"b\"\"\r\né\",eu,2,"
                    + LAYOUT.shardOf("x,y", odd)
                    + ",1,false\n"));
    assertThat(get("/v1/replay?from=2&to=9&group=1").body())
        .isEqualTo(
            HEADER + "10000,z,moved on,us,4," + LAYOUT.shardOf("z", "moved on") + ",2,false\n");
    problem(400, get(PATH + "&group=2"));
    problem(400, get(PATH + "&format=xml"));
  }

  @Test
  void aBatchOfMegabytesAsTextIsWrittenInSmallPieces() throws Exception {
    String quotes = "\"".repeat(128);
    SavedBatch wide =
        saved(
            quotes,
            OpenWindows.ALL,
            Collections.nCopies(10_000, new Event(10_000, "m", quotes, 1)));
    backend.replays = group -> replayOf(1, wide, completedFuture(List.of()));

    String chunked =
        readToEnd(
            connectAndSay(
                "GET " + PATH + "&group=0 HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n"));

    assertThat(chunked.length()).isGreaterThan(5_000_000);
    assertThat(Pattern.compile("\r\n").splitAsStream(chunked).map(String::length))
        .allMatch(length -> length < 256 << 10);
  }

  @Test
  void binaryHoldsEveryBatchAndThenItsEnd() throws Exception {
    backend.replays = group -> replayOf(50, LARGE, completedFuture(List.of()));
    var response = HTTP.send(at(PATH + "&format=binary").build(), BodyHandlers.ofInputStream());
    try (DataInputStream in = new DataInputStream(response.body())) {
      for (int i = 0; i < 100; i++) {
        assertThat(in.readNBytes(in.readInt())).isEqualTo(LARGE.toBytes());
      }
      assertThat(in.readAllBytes()).containsExactly(0, 0, 0, 0);
    }
  }

  @Test
  void aRefusalByTheLastGroupIsTheStatus() throws Exception {
    restartWith(new Limits(10, 1, 1 << 20, LONG_MS, LONG_MS, LONG_MS));
    backend.replays =
        group ->
            group == 0
                ? replayOf(50, LARGE, completedFuture(List.of()))
                : failedFuture(new Refusal(Refusal.EXPIRED, null, "expired"));
    problem(410, get(PATH));
    problem(410, get(PATH));
  }

  @Test
  void aFailureMidwaySpoilsBothTheTransferAndTheFile() throws Exception {
    backend.replays = group -> replayOf(5, LARGE, failedFuture(Refusal.unavailable("disk gone")));
    assertThatThrownBy(() -> get(PATH)).isInstanceOf(IOException.class);
    assertThat(readToEnd(connectAndSay(rawGet(PATH))))
        .endsWith(",1,false\n\r\n17\r\n\"BROKEN OFF: disk gone\n\r\n");
  }

  /** An exporter learns so why a replay broke off. */
  @Test
  void csvWithoutEventsHasTheStatusOfALossAtItsEnd() throws Exception {
    SavedBatch none = new SavedBatch(LARGE.open(), Batch.of(LARGE.batch().id(), List.of()));
    backend.replays =
        group -> replayOf(10_000, none, failedFuture(Refusal.gone(Gone.LOST, "given up")));
    assertThat(get(PATH).statusCode()).isEqualTo(410);
    assertThat(get(PATH).body()).contains("\"gone\":\"lost\"");
  }

  @Test
  void csvIsRefusedWhereACutWouldLookLikeItsEnd() throws Exception {
    restartWith(new Limits(10, 1, 1 << 20, LONG_MS, LONG_MS, LONG_MS));
    backend.replays = group -> replayOf(1, LARGE, completedFuture(List.of()));
    assertThat(readToEnd(connectAndSay("GET " + PATH + " HTTP/1.0\r\n\r\n")))
        .startsWith("HTTP/1.1 400")
        .contains("proxy_http_version 1.1")
        .doesNotContain(HEADER);
    assertThat(readToEnd(connectAndSay("GET " + PATH + "&format=binary HTTP/1.0\r\n\r\n")))
        .startsWith("HTTP/1.1 200")
        .endsWith("\0\0\0\0");
  }

  @Test
  void aReplayThatIsAbandonedKeepsItsPlaceUntilItsReadHasEnded() throws Exception {
    restartWith(new Limits(10, 1, 1 << 20, LONG_MS, LONG_MS, LONG_MS));
    CompletableFuture<List<SavedBatch>> slow = new CompletableFuture<>();
    backend.replays = group -> replayOf(0, LARGE, slow);
    Socket leaver = connectAndSay(rawGet(PATH));
    await(() -> steps.get() == 1);
    leaver.shutdownOutput();
    readToEnd(leaver);
    awaitQuietLoops();

    backend.replays = group -> replayOf(0, LARGE, completedFuture(List.of()));
    problem(429, get(PATH));
    slow.complete(List.of());
    awaitFreePlace();
  }

  @Test
  void aReaderThatStallsHoldsLittleAndFreesItsPlaceWhenItLeaves() throws Exception {
    restartWith(new Limits(10, 1, 1 << 20, LONG_MS, LONG_MS, LONG_MS));
    backend.replays = group -> replayOf(5000, LARGE, completedFuture(List.of()));
    Socket stalled = connectAndSay(rawGet(PATH));
    assertThat(settled(steps::get)).as("steps of 90 KB each").isLessThan(500);
    problem(429, get(PATH));
    backend.replays = group -> replayOf(0, LARGE, completedFuture(List.of()));
    stalled.close();
    awaitFreePlace();
  }

  @Test
  void aReaderThatStallsGivesItsMemoryToTheGroupsAndIsToldOfTheCut() throws Exception {
    backend.replays = group -> replayOf(5000, LARGE, completedFuture(List.of()));
    Socket stalled = connectAndSay(rawGet(PATH));
    settled(steps::get);
    assertThat(backend.loans.lentBytes()).isEqualTo(HeapShares.BYTES_PER_REPLAY);

    backend.loans.setGroupBytes(MemoryBackend.MEMORY_BYTES);

    await(() -> backend.loans.lentBytes() == 0);
    problem(429, get(PATH));
    assertThat(readToEnd(stalled)).contains("BROKEN OFF: this node has no memory to spare");
    backend.loans.setGroupBytes(0);
    backend.replays = group -> replayOf(1, LARGE, completedFuture(List.of()));
    assertThat(get(PATH).statusCode()).isEqualTo(200);
    await(() -> backend.loans.lentBytes() == 0);
  }

  @Test
  void aReaderThatNeverReadsIsDropped() throws Exception {
    for (Limits limits :
        List.of(
            new Limits(10, 1, 1 << 20, 1000, LONG_MS, LONG_MS),
            new Limits(10, 1, 1000, LONG_MS, LONG_MS, LONG_MS))) {
      restartWith(limits);
      backend.replays = group -> replayOf(5000, LARGE, completedFuture(List.of()));
      Socket stalled = connectAndSay(rawGet(PATH));
      readUntil(stalled, HEADER);
      backend.replays = group -> replayOf(0, LARGE, completedFuture(List.of()));
      awaitFreePlace();
    }
  }

  private void awaitFreePlace() throws Exception {
    while (get(PATH).statusCode() != 200) {
      Thread.sleep(20);
    }
  }

  private CompletableFuture<Backend.Replay> replayOf(
      int times, SavedBatch batch, CompletableFuture<List<SavedBatch>> end) {
    AtomicInteger left = new AtomicInteger(times);
    return completedFuture(
        () -> {
          steps.incrementAndGet();
          return left.getAndDecrement() > 0 ? completedFuture(List.of(batch)) : end;
        });
  }

  private static SavedBatch saved(String source, OpenWindows open, List<Event> events) {
    return new SavedBatch(open, Batch.of(new BatchId(source, "s", 0), events));
  }
}
