package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Callers that open thousands of connections and never read must not stop the senders. */
@EndToEnd
class HostileCallersIT {
  // From a window that is a day away, so that the stream stays open and silent.
  private static final String STREAM =
      "GET /v1/stream?from=%012d HTTP/1.1\r\n"
          .formatted(System.currentTimeMillis() / 1000 + 86_400);

  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void hangUp() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  /** The first kind of input takes the most heap, and the second the most direct memory. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void inputThatWaitsBehindAStreamCannotExhaustANode(boolean manyTinyFields) throws Exception {
    String input =
        manyTinyFields
            ? STREAM
                + ("p: " + "p".repeat(2020) + "\r\n\r\n")
                + ("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(60) + "\r\n").repeat(13)
            : ("POST /v1/events HTTP/1.1\r\nContent-Length: 110000\r\n\r\n" + " ".repeat(110_000))
                + (STREAM + "\r\n")
                + ("GET /" + "a".repeat(4000) + " HTTP/1.1\r\n\r\n").repeat(12);
    try (Rig rig = new Rig(1, 16)) {
      rig.cluster.setJavaOptions(List.of("-Xmx300m"));
      rig.cluster.start();
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        callWithoutReading(rig.node(1), 5000, input);
        senders.awaitProgress();
        hangUp();
        senders.finishAndAudit();
      }
    }
  }

  @Test
  void aBurstOfReadersOfLargeOldResultsDelaysNoWindow() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      WaitingIT.allowPartialResults(rig);
      rig.cluster.start();
      long first = rig.now();
      for (int sequence = 0; sequence < 12; sequence++) {
        long nowMs = System.currentTimeMillis();
        List<Event> events =
            IntStream.range(0, 1000).mapToObj(i -> new Event(nowMs, "m", "r" + i, i)).toList();
        rig.save(rig.node(1), new BatchId("api", "s", sequence), events);
        rig.awaitPublished(rig.now() - 1);
      }
      // Nodes keep the last 64 results at hand, and read older ones from the log.
      rig.awaitPublished(first + 12 + 64);
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        long from = rig.now();
        for (LocalNode node : rig.cluster.nodes()) {
          String range = "/v1/windows?from=" + first + "&to=" + (first + 12);
          callWithoutReading(node, 1500, "GET " + range + " HTTP/1.1\r\n\r\n");
        }
        senders.awaitProgress();
        for (long window = from, to = rig.now() + 5; window <= to; window++) {
          rig.awaitPublished(window);
          assertThat(rig.sameOnEveryNode(window).missingShards()).isEmpty();
        }
        hangUp();
        senders.finishAndAudit();
      }
    }
  }

  private void callWithoutReading(LocalNode node, int connections, String input)
      throws IOException {
    List<Socket> callers = new ArrayList<>();
    for (int i = 0; i < connections; i++) {
      Socket socket = new Socket();
      sockets.add(socket);
      callers.add(socket);
      socket.setReceiveBufferSize(4096);
      socket.connect(new InetSocketAddress(node.url().getHost(), node.url().getPort()));
    }
    for (Socket caller : callers) {
      try {
        caller.getOutputStream().write(input.getBytes(US_ASCII));
      } catch (IOException turnedAway) {
        // The node is free to hang up on this caller.
      }
    }
  }
}
