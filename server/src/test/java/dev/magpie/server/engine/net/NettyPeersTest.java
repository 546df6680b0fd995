package dev.magpie.server.engine.net;

import static dev.magpie.server.FreePorts.freePort;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Version;
import dev.magpie.server.contracts.runtime.NoAnswer;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.ThreadLoop;
import dev.magpie.server.contracts.runtime.Threads;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyPeersTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final long LONG_MS = 120_000;
  private static final DirectShares SMALL = new DirectShares(48 << 20);

  record Parcel(byte[] bytes, List<byte[]> parts, Map<Integer, Long> map, @Nullable String note) {}

  @Peers.Named("test.echo")
  record Echo(Parcel parcel) implements Peers.BulkyRequest<Parcel> {
    static Echo of(int size) {
      return new Echo(new Parcel(new byte[size], List.of(), Map.of(), null));
    }
  }

  record Pong() {}

  @Peers.Named("test.ping")
  record Ping() implements Peers.Request<Pong> {}

  private final EventLoops loops = new EventLoops();
  private final List<NettyPeers> started = new ArrayList<>();
  private final int askerPort = freePort();
  private final NettyPeers asker = start(askerPort);
  private final int port = freePort();
  private final String address = addressOf(port);

  NettyPeersTest() throws IOException {}

  @AfterEach
  void stop() {
    started.forEach(NettyPeers::close);
    loops.close();
  }

  @Test
  void carriesRecordsOfUpTo32Megabytes() throws Exception {
    start(port).serve(Echo.class, echo -> completedFuture(echo.parcel));
    byte[] large = new byte[32 << 20];
    new Random(1).nextBytes(large);
    Parcel sent = new Parcel(large, List.of(new byte[0], new byte[] {7}), Map.of(3, -4L), null);
    Parcel back = asker.ask(address, new Echo(sent), LONG_MS).get();
    assertThat(back.bytes).isEqualTo(large);
    assertThat(back.parts).containsExactlyElementsOf(sent.parts);
    assertThat(back.map).isEqualTo(sent.map);
    assertThat(back.note).isNull();
    assertThat(failureOf(asker.ask(address, Echo.of(34 << 20), LONG_MS)))
        .hasMessageContaining("too large");
  }

  @Test
  void aRequestIsServedOnlyInOurFormat() throws Exception {
    start(port).serve(Ping.class, ping -> completedFuture(new Pong()));
    int format = Version.RELEASE.newestFormat();
    String refusal = "speaks only " + Version.RELEASE.formats();

    assertThat(answerTo(format + "/test.ping").charAt(0)).isEqualTo((char) PeerFrames.REPLY);
    assertThat(answerTo((format + 1) + "/test.ping")).contains(refusal);
    assertThat(answerTo("8/test.ping")).contains(refusal);
    assertThat(answerTo(Ping.class.getName())).contains(refusal);
  }

  @Test
  void aNodeOfAnotherClusterDoesNothingForUs() throws Exception {
    AtomicInteger served = new AtomicInteger();
    NettyPeers other = start(port);
    other.serve(
        Ping.class,
        ping -> {
          served.incrementAndGet();
          return completedFuture(new Pong());
        });
    other.belongTo("theirs");
    // A node that is still joining cannot name a cluster. It keeps this connection afterwards.
    asker.ask(address, new Ping(), LONG_MS).get();

    asker.belongTo("ours");

    assertThat(failureOf(asker.ask(address, new Ping(), LONG_MS)))
        .isInstanceOf(NoAnswer.class)
        .hasMessageContaining("another cluster");
    assertThat(served).hasValue(1);
    other.belongTo("ours");
    asker.ask(address, new Ping(), LONG_MS).get();
  }

  private String answerTo(String name) throws IOException {
    try (Socket socket = new Socket(LOOPBACK, port)) {
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      out.writeInt(16 + name.length());
      out.writeByte(PeerFrames.REQUEST);
      out.writeLong(1);
      out.writeUTF(name);
      out.writeUTF(PeerFrames.ANY_CLUSTER);
      out.writeUTF(""); // The asker.
      out.writeByte(0xA0); // An empty map in CBOR.
      return new String(nextMessageIn(new DataInputStream(socket.getInputStream())), ISO_8859_1);
    }
  }

  private static byte[] nextMessageIn(DataInputStream in) throws IOException {
    byte[] frame;
    do {
      frame = in.readNBytes(in.readInt());
    } while (frame[0] == PeerFrames.HEARTBEAT);
    return frame;
  }

  @Test
  void askingOneselfCopiesNothing() throws Exception {
    asker.serve(Echo.class, echo -> completedFuture(echo.parcel));
    Echo echo = Echo.of(1);
    assertThat(asker.ask(addressOf(askerPort), echo, LONG_MS).get()).isSameAs(echo.parcel);
  }

  @Test
  void failuresLookTheSameFromNearAndFar() throws Exception {
    Map<String, NettyPeers> nodes = Map.of(address, start(port), addressOf(askerPort), asker);
    nodes.forEach(
        (at, node) -> {
          assertThat(failureOf(asker.ask(at, new Ping(), LONG_MS)))
              .isInstanceOf(NoAnswer.class)
              .hasMessageContaining("does not serve");
          node.serve(Ping.class, ping -> CompletableFuture.failedFuture(Refusal.invalid("a", "b")));
          Refusal refusal = (Refusal) failureOf(asker.ask(at, new Ping(), LONG_MS));
          assertThat(refusal.status() + "/" + refusal.field() + "/" + refusal.detail())
              .isEqualTo("400/a/a b");
          node.serve(Ping.class, ping -> new CompletableFuture<>());
          assertThat(failureOf(asker.ask(at, new Ping(), 30))).hasMessageContaining("30 ms passed");
        });
  }

  @Test
  void aStoppedNodeFailsAtOnceAndIsReachedWhenItIsBack() throws Exception {
    for (int life = 0; life < 3; life++) {
      assertThat(failureOf(asker.ask(address, new Ping(), LONG_MS))).isInstanceOf(NoAnswer.class);
      try (NettyPeers node = start(port)) {
        node.serve(Ping.class, ping -> completedFuture(new Pong()));
        while (asker.ask(address, new Ping(), LONG_MS).handle((r, e) -> e != null).get()) {
          Thread.sleep(10);
        }
      }
    }
  }

  @Test
  void aPortAtWhichNobodyListensIsKnownToBeClosed() {
    assertThat(failureOf(asker.ask(address, new Ping(), LONG_MS)))
        .isInstanceOfSatisfying(NoAnswer.class, none -> assertThat(none.portClosed()).isTrue());
  }

  @Test
  void aSlowHandlerIsNotTakenForADeadNode() throws Exception {
    start(port)
        .serve(
            Ping.class,
            p -> new CompletableFuture<Pong>().completeOnTimeout(new Pong(), 4, SECONDS));
    assertThat(asker.ask(address, new Ping(), LONG_MS).get()).isEqualTo(new Pong());
  }

  @Test
  void aSilentConnectionIsRemadeEvenIfEveryCallTimesOutFirst() throws Exception {
    try (ServerSocket mute = new ServerSocket(port, 8, LOOPBACK);
        ThreadLoop pinger = new ThreadLoop("pinger", failure -> {})) {
      mute.setSoTimeout(30_000);
      pinger.repeat(100, () -> asker.ask(address, new Ping(), 20));
      try (Socket first = mute.accept();
          Socket second = mute.accept()) {
        assertThat(second.getPort()).isNotEqualTo(first.getPort());
      }
    }
  }

  @Test
  void aFullBulkyLaneRefusesMoreAndHoldsUpNoPing() throws Exception {
    try (ServerSocket mute = new ServerSocket(port, 8, LOOPBACK)) {
      Echo echo = Echo.of(8 << 20);
      List<CompletableFuture<Parcel>> calls =
          new ArrayList<>(List.of(asker.ask(address, echo, LONG_MS)));
      try (Socket bulky = mute.accept()) {
        for (int i = 0; i < 8; i++) {
          // Alive but not reading, so that the link is not dropped for silence first.
          bulky.getOutputStream().write(new byte[] {0, 0, 0, 1, PeerFrames.HEARTBEAT});
          calls.add(asker.ask(address, echo, LONG_MS));
        }
        assertThat(failureOf(calls.get(8))).hasMessageContaining("too much");
        asker.ask(address, new Ping(), LONG_MS);
        try (Socket small = mute.accept()) {
          small
              .getInputStream()
              .skipNBytes(PeerFrames.heartbeat().readableBytes() + Transcript.TRAILER_BYTES);
          assertThat(small.getInputStream().readNBytes(5)[4]).isEqualTo(PeerFrames.REQUEST);
        }
      }
    }
  }

  @Test
  void allSlowLinksTogetherStayWithinOneBudgetAndHoldUpNoPing() throws Exception {
    NettyPeers small = start(freePort(), SMALL);
    start(port).serve(Ping.class, ping -> completedFuture(new Pong()));
    List<CompletableFuture<Parcel>> calls = new ArrayList<>();
    try (Closer sockets = Closer.create()) {
      for (int i = 0; i < 4; i++) {
        int mute = sockets.register(new ServerSocket(0, 8, LOOPBACK)).getLocalPort();
        calls.add(small.ask(addressOf(mute), Echo.of(12 << 20), LONG_MS));
      }

      assertThat(failureOf(calls.get(3))).hasMessageContaining("too much");
      assertThat(small.ask(address, new Ping(), LONG_MS).get()).isEqualTo(new Pong());
    }
  }

  @Test
  void aRequestThatEndsWhileItWaitsIsNeverSent() throws Exception {
    try (ServerSocket mute = new ServerSocket(port, 8, LOOPBACK)) {
      asker.ask(address, Echo.of(16 << 20), LONG_MS);
      assertThat(failureOf(asker.ask(address, Echo.of(1 << 20), 1))).hasMessageContaining("passed");
      asker.ask(address, Echo.of(1000), LONG_MS);

      try (Socket slow = mute.accept()) {
        DataInputStream in = new DataInputStream(slow.getInputStream());
        assertThat(nextMessageIn(in).length).isGreaterThan(16 << 20);
        assertThat(nextMessageIn(in).length).isBetween(1000, 2000);
      }
    }
  }

  @Test
  void aStalledFrameKeepsItsRoomOnlyUntilAnotherNeedsIt() throws Exception {
    NettyPeers small = start(port, SMALL);
    small.serve(Echo.class, echo -> completedFuture(echo.parcel));
    small.serve(Ping.class, ping -> completedFuture(new Pong()));
    try (Socket stalled = new Socket(LOOPBACK, port)) {
      new DataOutputStream(stalled.getOutputStream()).writeInt(12 << 20);
      while (failureOf(asker.ask(address, Echo.of(1 << 20), LONG_MS)) == null) {
        Thread.sleep(10);
      }
      assertThat(asker.ask(address, new Ping(), LONG_MS).get()).isEqualTo(new Pong());

      while (failureOf(asker.ask(address, Echo.of(1 << 20), LONG_MS)) != null) {
        Thread.sleep(10);
      }
      stalled.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
  }

  /** As after a resume from a snapshot, when the other node answers what it had got before. */
  @Test
  void theAnswerToAnotherRequestWithTheSameNumberIsNotBelieved() throws Exception {
    assertThat(failureWithAnswerTo(Echo.of(2), Echo.of(1))).hasMessageContaining("has forgotten");
  }

  @Test
  void theAnswerToAnEarlierRequestWithTheSameBytesIsNotBelieved() throws Exception {
    assertThat(failureWithAnswerTo(Echo.of(1), Echo.of(1))).hasMessageContaining("has forgotten");
  }

  @Test
  void aRequestOfOldAndNewBytesIsNotServed() throws Exception {
    AtomicInteger served = new AtomicInteger();
    start(port)
        .serve(
            Echo.class,
            echo -> {
              served.incrementAndGet();
              return completedFuture(echo.parcel);
            });

    assertThat(failureThroughSplice(new Echo(parcelWith(SplicingRelay.SENT)))).isNotNull();
    assertThat(served).hasValue(0);
  }

  @Test
  void anAnswerOfOldAndNewBytesIsNotBelieved() throws Exception {
    start(port).serve(Echo.class, echo -> completedFuture(parcelWith(SplicingRelay.SENT)));

    assertThat(failureThroughSplice(Echo.of(1))).hasMessageContaining("damaged");
  }

  private static Parcel parcelWith(String note) {
    return new Parcel(new byte[0], List.of(), Map.of(), note);
  }

  private Throwable failureThroughSplice(Echo request) throws IOException {
    int relayPort = freePort();
    try (SplicingRelay relay = new SplicingRelay(relayPort, port)) {
      Throwable failure = failureOf(asker.ask(addressOf(relayPort), request, LONG_MS));
      assertThat(relay.hasSpliced()).isTrue();
      return failure;
    }
  }

  /**
   * Two lives of one asker each make their first request, and the second gets the first's answer.
   */
  private Throwable failureWithAnswerTo(Echo forgotten, Echo request) throws Exception {
    int answererPort = freePort();
    start(answererPort).serve(Echo.class, echo -> completedFuture(echo.parcel));
    ByteArrayOutputStream answer = new ByteArrayOutputStream();
    try (ServerSocket wire = new ServerSocket(port, 8, LOOPBACK)) {
      CompletableFuture<Parcel> first = asker.ask(address, forgotten, LONG_MS);
      try (Socket asking = wire.accept();
          Socket answering = new Socket(LOOPBACK, answererPort)) {
        Threads.daemon("requests", () -> copy(asking, answering, new ByteArrayOutputStream()))
            .start();
        Threads.daemon("answers", () -> copy(answering, asking, answer)).start();
        first.get();
      }
      asker.close();
      NettyPeers resumed =
          new NettyPeers(loops, new InetSocketAddress(LOOPBACK, freePort()), addressOf(askerPort));
      started.add(resumed);
      CompletableFuture<Parcel> second = resumed.ask(address, request, LONG_MS);
      try (Socket asking = wire.accept()) {
        answer.writeTo(asking.getOutputStream());
        return failureOf(second);
      }
    }
  }

  private static void copy(Socket from, Socket to, ByteArrayOutputStream record) {
    byte[] buffer = new byte[4096];
    try {
      for (int size; (size = from.getInputStream().read(buffer)) >= 0; ) {
        record.write(buffer, 0, size);
        to.getOutputStream().write(buffer, 0, size);
      }
    } catch (IOException e) {
      // One side has hung up.
    }
  }

  private static Throwable failureOf(CompletableFuture<?> future) {
    return future.handle((value, failure) -> failure).join();
  }

  private NettyPeers start(int at) throws IOException {
    return start(at, DirectShares.ofThisProcess());
  }

  private NettyPeers start(int at, DirectShares memory) throws IOException {
    NettyPeers peers =
        new NettyPeers(loops, new InetSocketAddress(LOOPBACK, at), addressOf(at), memory);
    started.add(peers);
    return peers;
  }

  private static String addressOf(int port) {
    return LOOPBACK.getHostAddress() + ":" + port;
  }
}
