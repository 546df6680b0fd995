package dev.magpie.server.api;

import static dev.magpie.server.api.MemoryBackend.resultOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.Backend.Published;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ResultsTest extends ServedApi {
  private static final Pattern EVENT = Pattern.compile("id: (\\d+)\ndata: \\{\"window\":\\1}\n\n");

  @Test
  void aWindowIsUnpublishedThenServedThenExpired() throws Exception {
    problem(404, get("/v1/windows/latest"));
    problem(404, get("/v1/windows/-5"));
    backend.publish(100, 102);
    assertThat(get("/v1/windows/latest").body()).isEqualTo(resultOf(102));
    assertThat(get("/v1/windows/100").body()).isEqualTo(resultOf(100));
    problem(404, get("/v1/windows/103"));
    problem(404, get("/v1/windows/99"));
    problem(400, get("/v1/windows/1.5"));
    backend.publish(101, 101 + 30 * 8640);
    problem(410, get("/v1/windows/100"));
  }

  @Test
  void aReaderIsToldToAskAgainWhileTheLatestResultIsLost() throws Exception {
    backend.results =
        window -> {
          if (window == 101) {
            throw new Refusal(Refusal.EXPIRED, null, "the result of window 101 is lost");
          }
          return resultOf(window).getBytes(UTF_8);
        };
    backend.publish(100, 101);
    problem(410, get("/v1/windows/101"));
    problem(503, get("/v1/windows/latest"));

    backend.publish(100, 102);
    assertThat(get("/v1/windows/latest").body()).isEqualTo(resultOf(102));
  }

  @Test
  void aResultExpiresUnderAShortRetentionToo() throws Exception {
    backend.publish(100, 102);
    backend.publish(110, 112);
    problem(410, get("/v1/windows/100"));
    problem(410, get("/v1/windows/109"));
    problem(404, get("/v1/windows/99"));
  }

  @Test
  void aRangeIsCutFurtherIfItsFirstResultExpiresWhileItIsAskedFor() throws Exception {
    backend.results =
        window -> {
          if (window % 10 == 0) {
            backend.publish(window + 1, window + 5);
            throw new Refusal(Refusal.EXPIRED, null, "the result has expired");
          }
          return resultOf(window).getBytes(UTF_8);
        };
    backend.publish(100, 105);
    assertThat(get("/v1/windows?from=0&to=102").body().lines())
        .containsExactly(resultOf(101), resultOf(102));

    backend.publish(110, 115);
    assertThat(get("/v1/windows?from=0&to=110").body()).isEmpty();

    backend.publish(120, 125);
    String lines =
        LongStream.rangeClosed(121, 125)
            .mapToObj(w -> resultOf(w) + "\n")
            .reduce("", String::concat);
    assertThat(readToEnd(connectAndSay("GET /v1/windows?from=0&to=125 HTTP/1.0\r\n\r\n")))
        .containsIgnoringCase("Content-Length: " + lines.length() + "\r\n")
        .endsWith("\r\n\r\n" + lines);
  }

  @Test
  void aRangeIsCutFurtherIfALaterPageExpiresWhileItIsMeasured() throws Exception {
    backend.results =
        window -> {
          if (window == 108) {
            backend.publish(109, 110);
            throw new Refusal(Refusal.EXPIRED, null, "the result has expired");
          }
          return resultOf(window).getBytes(UTF_8);
        };
    backend.publish(100, 110);

    String lines = resultOf(109) + "\n" + resultOf(110) + "\n";
    assertThat(readToEnd(connectAndSay("GET /v1/windows?from=0&to=110 HTTP/1.0\r\n\r\n")))
        .containsIgnoringCase("Content-Length: " + lines.length() + "\r\n")
        .endsWith("\r\n\r\n" + lines);
  }

  @Test
  void aLaggingNodeCatchesUpBeforeItAnswers() throws Exception {
    backend.publish(100, 100);
    backend.truth = completedFuture(new Published(100, 101));
    var latest = HTTP.sendAsync(at("/v1/windows/latest").build(), BodyHandlers.ofString());
    var named = HTTP.sendAsync(at("/v1/windows/101").build(), BodyHandlers.ofString());
    await(() -> backend.waiters.size() == 2);
    backend.publish(100, 101);
    assertThat(List.of(latest.get().body(), named.get().body())).containsOnly(resultOf(101));
  }

  @Test
  void aNodeThatIsCutOffServesOnlyWhatCannotHaveChanged() throws Exception {
    backend.publish(100, 101);
    backend.truth = failedFuture(Refusal.unavailable("cut off"));
    assertThat(get("/v1/windows/101").body()).isEqualTo(resultOf(101));
    assertThat(get("/v1/windows?from=100&to=101").body().lines()).hasSize(2);
    problem(503, get("/v1/windows/102"));
    problem(503, get("/v1/windows/latest"));
    problem(503, get("/v1/windows?from=100&to=102"));
  }

  @Test
  void aRangeIsClampedToWhatIsPublished() throws Exception {
    assertThat(get("/v1/windows?from=0&to=9").body()).isEmpty();
    backend.publish(100, 5000);
    assertThat(get("/v1/windows?from=" + Long.MIN_VALUE + "&to=" + Long.MAX_VALUE).body().lines())
        .containsExactlyElementsOf(
            LongStream.rangeClosed(100, 5000).mapToObj(MemoryBackend::resultOf).toList());
    assertThat(readToEnd(connectAndSay("GET /v1/windows?from=101&to=102 HTTP/1.0\r\n\r\n")))
        .endsWith("\r\n\r\n" + resultOf(101) + "\n" + resultOf(102) + "\n");
    assertThat(problem(400, get("/v1/windows?from=2&to=1")).path("field").asText()).isEqualTo("to");
    assertThat(problem(400, get("/v1/windows?to=1")).path("field").asText()).isEqualTo("from");
  }

  @Test
  void aStreamStartsWhereItIsToldAndLeavesNoGap() throws Exception {
    Socket beforeAny = listen("", "");
    backend.publish(100, 120);
    Socket fresh = listen("", "");
    Socket resumed = listen("?from=101", "Last-Event-ID: 110\r\n");
    Socket expired = listen("?from=3", "");
    Socket early = listen("?from=150", "");
    for (int window = 121; window <= 200; window++) {
      backend.publish(100, window);
    }
    assertSees(beforeAny, 100, 200);
    assertSees(fresh, 120, 200);
    assertSees(resumed, 111, 200);
    assertSees(expired, 100, 200);
    assertSees(early, 150, 200);
  }

  @Test
  void aStreamThatIsResumedAtALostResultGoesOnAfterIt() throws Exception {
    backend.results =
        window -> {
          if (window == 101) {
            throw new Refusal(Refusal.EXPIRED, null, "the result of window 101 is lost");
          }
          return resultOf(window).getBytes(UTF_8);
        };
    backend.publish(100, 110);

    assertSees(listen("", "Last-Event-ID: 100\r\n"), 102, 110);
  }

  @Test
  void aStreamNamesEachLostResultInItsPlace() throws Exception {
    backend.results =
        window -> {
          if (window == 101 || window == 102) {
            throw new Refusal(Refusal.EXPIRED, null, "the result is lost");
          }
          return resultOf(window).getBytes(UTF_8);
        };
    backend.publish(100, 100);
    Socket reader = listen("", "");
    assertSees(reader, 100, 100);
    backend.publish(100, 103);

    assertThat(readUntil(reader, resultOf(103)))
        .containsSubsequence(
            "event: lost\nid: 101\ndata: {\"lost_window\":101}\n\n",
            "event: lost\nid: 102\ndata: {\"lost_window\":102}\n\n",
            "id: 103\n");
  }

  @Test
  void aResultThatIsOutOfReachIsNotCalledLost() throws Exception {
    backend.results =
        window -> {
          throw Refusal.unavailable("no copy answers");
        };
    backend.publish(100, 103);

    assertThat(new String(listen("?from=100", "").getInputStream().readAllBytes(), UTF_8))
        .contains("no copy answers")
        .doesNotContain("lost");
  }

  @Test
  void aQuietStreamSendsCommentsAndPilesUpNoWaiters() throws Exception {
    restartWith(new Limits(10, 1, 1 << 20, LONG_MS, LONG_MS, 10));
    Socket reader = listen("", "");
    for (int i = 0; i < 5; i++) {
      readUntil(reader, ": waiting\n\n");
    }
    assertThat(backend.waiters.size()).isLessThan(3);
    backend.publish(7, 7);
    assertSees(reader, 7, 7);
  }

  @Test
  void threeHundredReadersShareTheirReadsAndLeaveNothingBehind() throws Exception {
    backend.publish(1, 1);
    List<Socket> readers = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      readers.add(listen("", ""));
    }
    await(() -> backend.waiters.size() == 300);
    backend.publish(1, 2);
    for (Socket reader : readers) {
      assertSees(reader, 1, 2);
      reader.close();
    }
    assertThat(backend.resultReads.get()).isLessThan(30);
    await(backend.waiters::isEmpty);
  }

  @Test
  void aRangeOverHttp10NamesItsLengthSoThatACutShows() throws Exception {
    backend.publish(100, 5000);
    String[] whole =
        readToEnd(connectAndSay("GET /v1/windows?from=0&to=9999 HTTP/1.0\r\n\r\n"))
            .split("\r\n\r\n", 2);
    assertThat(whole[1].lines()).hasSize(4901);
    assertThat(whole[0].lines())
        .anyMatch(("Content-Length: " + whole[1].length())::equalsIgnoreCase);
  }

  @Test
  void aResultThatIsLargerThanThePortsBufferReachesAllItsReaders() throws Exception {
    restartWith(new Limits(100, 1, 2 << 20, LONG_MS, LONG_MS, LONG_MS));
    String result = "{\"window\":\"" + "x".repeat(15_000_000) + "\"}";
    byte[] bytes = result.getBytes(UTF_8);
    backend.results = window -> bytes;
    backend.publish(1, 1);
    List<Socket> readers = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      readers.add(connectAndSay("GET /v1/windows/1 HTTP/1.1\r\nConnection: close\r\n\r\n"));
      readUntil(readers.get(i), "\r\n\r\n");
    }
    for (Socket reader : readers) {
      assertThat(Arrays.mismatch(reader.getInputStream().readAllBytes(), bytes)).isEqualTo(-1);
    }
    assertThat(get("/v1/windows?from=1&to=1").body().length()).isEqualTo(bytes.length + 1);
  }

  @Test
  void aSecondSuchResultIsRefusedUntilTheFirstIsRead() throws Exception {
    restartWith(new Limits(100, 1, 2 << 20, 60 * LONG_MS, LONG_MS, LONG_MS));
    backend.results = window -> new byte[15_000_000];
    backend.publish(1, 2);
    Socket slow = connectAndSay(rawGet("/v1/windows/1"));
    readUntil(slow, "\r\n\r\n");
    problem(429, get("/v1/windows/2"));
    slow.close();
    while (get("/v1/windows/2").statusCode() != 200) {
      Thread.sleep(20);
    }
  }

  @Test
  void aRangeThatFindsNoRoomIsMarkedAsBrokenOffAndNamesNoWindowThatWasNotSent() throws Exception {
    restartWith(new Limits(100, 1, 2 << 20, 60 * LONG_MS, LONG_MS, LONG_MS));
    backend.results = window -> window < 9 ? "{}".getBytes(UTF_8) : new byte[15_000_000];
    backend.publish(1, 10);
    readUntil(connectAndSay(rawGet("/v1/windows/10")), "\r\n\r\n");

    assertThat(readToEnd(connectAndSay(rawGet("/v1/windows?from=1&to=9"))))
        .contains("\n\nBROKEN OFF")
        .doesNotContain("window 10");
  }

  @Test
  void aRangeWhoseReaderHadToGiveWayIsMarkedAsBrokenOff() throws Exception {
    // A reader is slow after a second.
    restartWith(new Limits(100, 1, 2 << 20, 60_000, LONG_MS, LONG_MS));
    backend.results = window -> new byte[30_000_000];
    backend.publish(1, 2);
    Socket slow = connectAndSay(rawGet("/v1/windows?from=1&to=1"));
    readUntil(slow, "\r\n\r\n");
    while (call("HEAD", "/v1/windows/2", "").statusCode() != 200) {
      Thread.sleep(100);
    }

    assertThat(readToEnd(slow).replace("\0", ""))
        .contains("\n\nBROKEN OFF: the reader is too slow");
  }

  private Socket listen(String query, String headers) throws IOException {
    Socket socket = connectAndSay("GET /v1/stream" + query + " HTTP/1.1\r\n" + headers + "\r\n");
    assertThat(readUntil(socket, "retry: 1000\n\n")).contains("200 OK", "text/event-stream");
    return socket;
  }

  /** By the machine's clock, a reader could not tell whether results are overdue. */
  @Test
  void aStreamTellsTheClustersTime() throws IOException {
    backend.timeMs = 12_345;
    Socket socket = connectAndSay("GET /v1/stream?from=0 HTTP/1.1\r\n\r\n");
    assertThat(readUntil(socket, "retry: 1000\n\n")).contains("Magpie-Time: 12345\r\n");
  }

  private static void assertSees(Socket reader, long first, long last) throws IOException {
    String text = readUntil(reader, resultOf(last) + "\n\n");
    assertThat(EVENT.matcher(text).results().map(event -> Long.parseLong(event.group(1))))
        .containsExactlyElementsOf(LongStream.rangeClosed(first, last).boxed().toList());
  }
}
