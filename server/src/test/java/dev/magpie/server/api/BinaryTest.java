package dev.magpie.server.api;

import static dev.magpie.server.api.MemoryBackend.OTHER_NODE;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Frames;
import dev.magpie.protocol.ListProgress;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import dev.magpie.server.ingest.credit.TestCredits;
import io.netty.util.concurrent.EventExecutor;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BinaryTest extends ServedApi {
  private static final Receipt ONE = new Receipt(1, List.of());

  @Test
  void aReceiptTellsTheTime() throws Exception {
    Socket socket = open();
    backend.timeMs = 1234;

    assertThat(((Reply.Saved) read(say(socket, frame(batch(0, 1))))).timeMs()).isEqualTo(1234);
  }

  @Test
  void batchesArriveWholeHoweverTheBytesAreCut() throws Exception {
    Random random = new Random(3);
    List<byte[]> batches = new ArrayList<>();
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    all.writeBytes(Frames.opening());
    for (int i = 0; i < 200; i++) {
      batches.add(batch(i, i == 100 ? Batch.MAX_EVENTS : random.nextInt(1 << random.nextInt(12))));
      all.writeBytes(frame(batches.get(i)));
    }
    long startNanos = System.nanoTime();
    Socket socket = connect();
    byte[] bytes = all.toByteArray();
    for (int at = 0; at < bytes.length; ) {
      int cut = Math.min(bytes.length - at, 1 + random.nextInt(at < 100 ? 2 : 3000));
      socket.getOutputStream().write(bytes, at, cut);
      Thread.sleep(at < 100 ? 1 : 0);
      at += cut;
    }
    assertThat(read(socket))
        .isEqualTo(
            new Reply.Greeting(
                10_000, List.of(OTHER_NODE), 0, MemoryBackend.CLUSTER, 0, Batch.CODED_FORM));
    for (int i = 0; i < 200; i++) {
      Reply.Saved saved = (Reply.Saved) read(socket);
      Batch batch = backend.received.take();
      assertThat(batch.bytes()).isEqualTo(batches.get(i));
      assertThat(saved.sequence()).isEqualTo(i);
      assertThat(saved.receipt().saved()).isEqualTo(batch.size());
    }
    int seconds = (int) ((System.nanoTime() - startNanos) / 1_000_000_000);
    assertThat(backend.hintsAsked.get()).isBetween(1, seconds + 1);
  }

  @Test
  void receiptsStayWholeAndInOrderWhenTheyFillTheSocket() throws Exception {
    int batches = 8000;
    // Each window's step takes seven bytes, so the receipts exceed any socket's buffers.
    List<Receipt.Redated> redated =
        IntStream.range(0, 110).mapToObj(i -> new Receipt.Redated(i, (i + 1L) << 45)).toList();
    Receipt receipt = new Receipt(redated.size(), redated);
    backend.saver = batch -> CompletableFuture.completedFuture(receipt);
    Socket socket = open();
    int sent = 0;
    // One at a time, so that each receipt is the only one owed, until the node stops reading.
    do {
      say(socket, frame(batch(sent++, 1)));
    } while (sent < batches && backend.received.poll(300, TimeUnit.MILLISECONDS) != null);

    for (int sequence = 0; sequence < sent; sequence++) {
      Reply.Saved saved = (Reply.Saved) read(socket);
      assertThat(saved.sequence()).isEqualTo(sequence);
      assertThat(saved.receipt()).isEqualTo(receipt);
    }
  }

  @Test
  void aConnectedSenderIsToldOnceOfAHandover() throws Exception {
    Socket socket = open();
    backend.generation = 3;

    say(socket, frame(batch(0, 1)));
    assertThat(((Reply.Greeting) read(socket)).generation()).isEqualTo(3);
    assertThat(read(socket)).isInstanceOf(Reply.Saved.class);
    say(socket, frame(batch(1, 1)));
    assertThat(read(socket)).isInstanceOf(Reply.Saved.class);
  }

  @Test
  void aSenderThatTakesListsIsToldOnceWhereItsGroupWouldGo() throws Exception {
    backend.nextNode = "http://next";
    Socket older = open();
    say(older, frame(batch(0, 1)));
    assertThat(read(older)).isInstanceOf(Reply.Saved.class);

    Socket socket = open();
    say(socket, frame(codedBatch(1)));
    assertThat(((Reply.Greeting) read(socket)).nodes())
        .containsExactly("http://next", MemoryBackend.OTHER_NODE);
    assertThat(read(socket)).isInstanceOf(Reply.Saved.class);
    say(socket, frame(codedBatch(2)));
    assertThat(read(socket)).isInstanceOf(Reply.Saved.class);
  }

  @Test
  void aQuestionIsAnsweredWithTheOwnerAndAgainWhenThatChanges() throws Exception {
    backend.ownerUrl = "http://first";
    Socket socket = say(open(), frame(Frames.question("a")));
    assertThat(read(socket)).isEqualTo(new Reply.Owner("http://first"));

    backend.ownerUrl = "http://second";
    assertThat(read(socket)).isEqualTo(new Reply.Owner("http://second"));

    assertThat(read(say(socket, frame(batch(0, 1))))).isInstanceOf(Reply.Saved.class);
    backend.ownerUrl = null;
    Thread.sleep(100);
    assertThat(read(say(socket, frame(batch(1, 1))))).isInstanceOf(Reply.Saved.class);
    assertThat(read(say(socket, frame(Frames.question("a"))))).isEqualTo(new Reply.Owner(null));
  }

  @Test
  void aQuestionThatIsCutShortOrTooLongEndsTheConnection() throws Exception {
    assertEnds(say(open(), frame(Arrays.copyOf(Frames.question("abc"), 3))), Refusal.INVALID);
    assertEnds(say(open(), frame(Frames.question("a".repeat(2000)))), Refusal.INVALID);
  }

  @Test
  void noticesThinOutForAHeldSenderOfTheCodedFormAndForNoOther() throws Exception {
    CompletableFuture<Receipt> slow = new CompletableFuture<>();
    backend.saver = batch -> batch.id().sequence() == 0 ? slow : completedFuture(ONE);
    Socket coded = say(open(), frame(codedBatch(0)));
    Socket older = say(open(), frame(batch(0, 1)));
    Socket other = open();
    List<Integer> quiets = new ArrayList<>();
    while (quiets.size() < 4) {
      assertThat(read(say(other, frame(batch(1, 1))))).isInstanceOf(Reply.Saved.class);
      if (coded.getInputStream().available() > 0) {
        quiets.add(((Reply.Held) readAny(coded)).quietMs());
      }
    }

    assertThat(quiets.get(3)).isGreaterThanOrEqualTo(1050);
    assertThat(quiets).isSorted().startsWith(0);
    for (int notices = 0; notices < 7; notices++) {
      assertThat(((Reply.Held) readAny(older)).quietMs()).isZero();
    }
    slow.complete(ONE);
    assertThat(((Reply.Saved) read(coded)).quietMs()).isGreaterThanOrEqualTo(400);
    assertThat(((Reply.Saved) read(older)).quietMs()).isZero();
  }

  private static byte[] codedBatch(long sequence) {
    BatchBuilder builder = new BatchBuilder();
    builder.add(sequence, new byte[] {'m'}, 0, 1, "r", 1, false);
    BatchId id = new BatchId("a", BatchId.RAW, sequence);
    return builder.toCoded(id, 0, 0, Batch.NO_WATERMARK, NameList.NONE, ListProgress.NONE);
  }

  @Test
  void aNodeThatMayBeBehindGreetsNobodyButStillGivesReceipts() throws Exception {
    Socket connected = open();
    backend.mayBeBehind = true;
    backend.generation = 3;

    Socket fresh = connect();
    say(fresh, Frames.opening());
    assertThat(read(fresh))
        .isInstanceOfSatisfying(
            Reply.Refused.class, reply -> assertThat(reply.refusal().status()).isEqualTo(503));
    say(connected, frame(batch(0, 1)));
    assertThat(read(connected)).isInstanceOf(Reply.Saved.class);

    backend.mayBeBehind = false;
    say(connected, frame(batch(1, 1)));
    assertThat(((Reply.Greeting) read(connected)).generation()).isEqualTo(3);
  }

  @Test
  void aSlowOrBadBatchHoldsUpNoOther() throws Exception {
    CompletableFuture<Receipt> slow = new CompletableFuture<>();
    backend.saver = b -> b.id().sequence() == 0 ? slow : failedFuture(Refusal.overloaded("busy"));
    Socket socket = open();
    byte[] cutShort = Arrays.copyOf(batch(1, 9), 20);
    for (byte[] batch : List.of(batch(0, 1), cutShort, batch(2, 1))) {
      socket.getOutputStream().write(frame(batch));
    }
    assertRefused(socket, 1, 400);
    assertThat(assertRefused(socket, 2, 429).betterNode()).isEqualTo(OTHER_NODE);
    slow.complete(ONE);
    assertThat(((Reply.Saved) read(socket)).sequence()).isZero();
  }

  @Test
  void aBatchThatIsTooLargeToReadGetsTheAnswerOfItsGroups() throws Exception {
    backend.saver = standIn -> failedFuture(Refusal.conflict("another try is saved"));

    BatchBuilder events = new BatchBuilder();
    IntStream.rangeClosed(0, Batch.MAX_EVENTS).forEach(i -> events.add(new Event(0, "m", "r", 1)));

    assertRefused(say(open(), frame(events.toBytes(new BatchId("a", "s", 7), 0))), 7, 409);
  }

  @Test
  void bytesThatMakeNoSenseEndTheConnection() throws Exception {
    assertEnds(say(connect(), new byte[] {(byte) 0x89, 'M', 'G', 'P', 9}), 400);
    assertEnds(say(open(), frame(new byte[0])), 400);
    assertEnds(say(open(), new byte[] {-1, -1, -1, -1}), 413);
    assertEnds(say(open(), frame(new byte[Batch.MAX_BYTES + 1])), 413);
    backend.layout = failedFuture(Refusal.unavailable("still joining"));
    assertEnds(say(connect(), Frames.opening()), 503);
    assertThat(backend.received).isEmpty();
  }

  @Test
  void readingStopsWhileTooManyAreInFlight() throws Exception {
    backend.credits = TestCredits.of(MemoryBackend.LAYOUT, TestCredits.ROOMY);
    CompletableFuture<Receipt> slow = new CompletableFuture<>();
    backend.saver = batch -> slow;
    Socket socket = open();
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    LongStream.range(0, 1000).forEach(i -> all.writeBytes(frame(batch(i, 1))));
    say(socket, all.toByteArray());
    await(() -> backend.received.size() >= Limits.MAX_IN_FLIGHT);
    assertThat(settled(backend.received::size)).isLessThan(2 * Limits.MAX_IN_FLIGHT);
    slow.complete(ONE);
    List<Long> answered = new ArrayList<>();
    while (answered.size() < 1000) {
      answered.add(((Reply.Saved) read(socket)).sequence());
    }
    assertThat(answered).doesNotHaveDuplicates();
  }

  @Test
  void readingStopsWhileTooManyEventsAreInFlightAndForAWhileAfterTheyAreRefused() throws Exception {
    backend.credits = TestCredits.of(MemoryBackend.LAYOUT, TestCredits.ROOMY);
    CompletableFuture<Receipt> slow = new CompletableFuture<>();
    backend.saver = batch -> batch.id().sequence() == 0 ? slow : completedFuture(ONE);
    Socket socket = say(open(), frame(batch(0, Batch.MAX_EVENTS)));
    await(() -> !backend.received.isEmpty());
    say(socket, frame(batch(1, 1)));
    assertThat(settled(backend.received::size)).isEqualTo(1);

    long refusedNanos = System.nanoTime();
    slow.completeExceptionally(Refusal.overloaded("busy"));
    assertRefused(socket, 0, 429);
    assertThat(((Reply.Saved) read(socket)).sequence()).isEqualTo(1);
    assertThat(System.nanoTime() - refusedNanos).isGreaterThan(1_000_000_000L);
  }

  @Test
  void aShutdownAnswersWhatIsInFlightAndThenSaysWhy() throws Exception {
    CompletableFuture<Receipt> slow = new CompletableFuture<>();
    backend.saver = batch -> slow;
    Socket busy = say(open(), frame(batch(7, 1)));
    Socket idle = open();
    backend.received.take();
    Thread closing = new Thread(server::close);
    closing.start();
    assertEnds(idle, 503);
    slow.complete(ONE);
    assertThat(((Reply.Saved) read(busy)).sequence()).isEqualTo(7);
    assertEnds(busy, 503);
    closing.join();
  }

  /** A result reaches its reader through a few such tasks, on the same threads. */
  @Test
  void aFloodOfTinyBatchesLetsOtherWorkIn() throws Exception {
    backend.credits = TestCredits.of(MemoryBackend.LAYOUT, TestCredits.ROOMY);
    int sendersEach = 20;
    int batchesEach = 200;
    List<EventExecutor> threads = ImmutableList.copyOf(loops.group());
    List<Socket> senders = new ArrayList<>();
    while (senders.size() < sendersEach * threads.size()) {
      Socket sender = say(connect(), Frames.opening());
      read(sender);
      senders.add(sender);
    }
    ByteArrayOutputStream flood = new ByteArrayOutputStream();
    for (int i = 0; i < batchesEach; i++) {
      flood.writeBytes(frame(batch(i, 1)));
    }
    AtomicInteger taken = new AtomicInteger();
    CompletableFuture<Integer> takenBeforeTheTask = new CompletableFuture<>();
    EventExecutor watched = threads.get(0);
    backend.saver =
        batch -> {
          if (watched.inEventLoop() && taken.getAndIncrement() == 0) {
            watched.execute(() -> takenBeforeTheTask.complete(taken.get()));
          }
          return CompletableFuture.completedFuture(ONE);
        };

    CompletableFuture<Void> busy = new CompletableFuture<>();
    CompletableFuture<Void> free = new CompletableFuture<>();
    watched.execute(
        () -> {
          busy.complete(null);
          free.join();
        });
    busy.join();
    try {
      for (Socket sender : senders) {
        say(sender, flood.toByteArray());
      }
    } finally {
      free.complete(null);
    }

    assertThat(takenBeforeTheTask.join()).isLessThanOrEqualTo(Limits.MAX_IN_FLIGHT);
  }

  @Test
  void aSourceWithManyLargeFramesIsHeld() throws Exception {
    assertHeld(30, 1, 4000);
  }

  @Test
  void aSourceWithManySmallFramesIsHeld() throws Exception {
    assertHeld(4, 40, 100);
  }

  /** Each connection brings a little more than a source's share of the credit. */
  private void assertHeld(int connections, int framesEach, int events) throws Exception {
    CompletableFuture<Receipt> slow = new CompletableFuture<>();
    backend.saver = batch -> batch.id().source().equals("a") ? slow : completedFuture(ONE);
    List<Socket> flood = new ArrayList<>();
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (int i = 0; i < connections; i++) {
      ByteArrayOutputStream frames = new ByteArrayOutputStream();
      for (int j = 0; j < framesEach; j++) {
        frames.writeBytes(frame(withLongNames(i * framesEach + j, events)));
      }
      flood.add(open());
      writes.add(sayMeanwhile(flood.get(i), frames.toByteArray()));
    }
    int taken = settled(backend.received::size);
    Batch light = Batch.of(new BatchId("light", "s", 0), List.of(new Event(0, "m", "r", 1)));
    assertThat(read(say(open(), frame(light.bytes())))).isInstanceOf(Reply.Saved.class);
    slow.complete(ONE);

    assertThat(taken).isLessThanOrEqualTo(framesEach);
    for (int i = 0; i < connections * framesEach; i++) {
      assertThat(read(flood.get(i / framesEach))).isInstanceOf(Reply.Saved.class);
    }
    writes.forEach(CompletableFuture::join);
  }

  @Test
  void framesThatWaitLeaveRoomForAnotherSourceAtTheirAddress() throws Exception {
    restartWith(new Limits(1000, 1, 1 << 20, LONG_MS, LONG_MS, LONG_MS));
    backend.saver =
        batch -> batch.id().source().equals("a") ? new CompletableFuture<>() : completedFuture(ONE);
    byte[] heavy = withLongNames(0, 1500);
    // Twenty times the port's buffer. Three of them fill the source's share.
    for (int i = 0; i < 100; i++) {
      sayMeanwhile(open(), frame(withLongNames(i, 1500)));
    }
    await(() -> backend.credits.waiting() == 97);

    Batch light = Batch.of(new BatchId("b", "s", 0), Batch.parse(heavy).events());
    assertThat(read(say(open(), frame(light.bytes())))).isInstanceOf(Reply.Saved.class);
  }

  @Test
  void aHeldClientIsToldSoWhileItsGroupAnswersAndLeavesTheLineWhenItHangsUp() throws Exception {
    backend.saver =
        batch -> batch.id().sequence() == 0 ? new CompletableFuture<>() : completedFuture(ONE);
    say(open(), frame(withLongNames(0, 4000)));
    backend.received.take();
    Socket held = say(open(), frame(batch(1, 1)));
    Socket other = open();
    byte[] sameGroup = Batch.of(new BatchId(neighbourOf("a"), "s", 1), List.of()).bytes();

    while (held.getInputStream().available() == 0) {
      assertThat(read(say(other, frame(sameGroup)))).isInstanceOf(Reply.Saved.class);
    }

    assertThat(readAny(held)).isInstanceOf(Reply.Held.class);
    assertThat(backend.credits.waiting()).isEqualTo(1);
    held.close();
    await(() -> backend.credits.waiting() == 0);
  }

  /** This node may be cut off from the group, and another may do better. */
  @Test
  void aHeldClientHearsNothingOnceItsGroupHasStalled() throws Exception {
    backend.saver = batch -> new CompletableFuture<>();
    say(open(), frame(withLongNames(0, 4000)));
    backend.received.take();
    Thread.sleep(600);

    Socket held = say(open(), frame(batch(1, 1)));

    held.setSoTimeout(500);
    assertThatThrownBy(() -> readAny(held)).isInstanceOf(SocketTimeoutException.class);
  }

  @Test
  void framesThatStallLoseTheirCreditAndAreSavedWhenTheyGoOn() throws Exception {
    List<byte[]> large =
        LongStream.range(0, 4).mapToObj(i -> frame(withLongNames(i, 4000))).toList();
    List<Socket> stalled = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      stalled.add(say(open(), Arrays.copyOf(large.get(i), 20_000)));
    }
    awaitQuietLoops();

    assertThat(read(say(open(), large.get(3)))).isInstanceOf(Reply.Saved.class);
    await(() -> backend.credits.heldBytes() == 0 && backend.credits.waiting() == 0);
    for (int i = 0; i < 3; i++) {
      Socket socket = stalled.get(i);
      say(socket, Arrays.copyOfRange(large.get(i), 20_000, large.get(i).length));
      assertThat(read(socket)).isInstanceOf(Reply.Saved.class);
    }
    assertThat(backend.received).hasSize(4).allMatch(batch -> batch.size() == 4000);
  }

  private static String neighbourOf(String source) {
    int rowStart = MemoryBackend.LAYOUT.rowStartOf(source);
    return LongStream.range(0, 100)
        .mapToObj(i -> source + i)
        .filter(name -> MemoryBackend.LAYOUT.rowStartOf(name) == rowStart)
        .findFirst()
        .orElseThrow();
  }

  /** They come in one piece with the opening, so all are read before the first has to wait. */
  @Test
  void framesBehindOneThatWaitsForItsTurnAreKeptInOrder() throws Exception {
    CompletableFuture<Receipt> slow = new CompletableFuture<>();
    backend.saver = batch -> slow;
    say(open(), frame(withLongNames(0, 4000)));
    backend.received.take();
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    all.writeBytes(Frames.opening());
    LongStream.range(1, 200).forEach(i -> all.writeBytes(frame(batch(i, 1))));
    Socket socket = say(connect(), all.toByteArray());
    assertThat(read(socket)).isInstanceOf(Reply.Greeting.class);

    slow.complete(ONE);

    for (int i = 1; i < 200; i++) {
      assertThat(read(socket)).isInstanceOf(Reply.Saved.class);
      assertThat(backend.received.take().id().sequence()).isEqualTo(i);
    }
  }

  private static byte[] withLongNames(long sequence, int events) {
    Event event = new Event(0, "m".repeat(128), "r", 1);
    return Batch.of(new BatchId("a", "s", sequence), Collections.nCopies(events, event)).bytes();
  }

  /** A write stands still while its connection is held up. */
  private static CompletableFuture<?> sayMeanwhile(Socket socket, byte[] bytes) {
    return CompletableFuture.runAsync(
        () -> assertThatCode(() -> say(socket, bytes)).doesNotThrowAnyException(),
        task -> new Thread(task).start());
  }

  private Socket open() throws IOException {
    Socket socket = say(connect(), Frames.opening());
    assertThat(read(socket)).isInstanceOf(Reply.Greeting.class);
    return socket;
  }

  static Socket say(Socket socket, byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
    return socket;
  }

  /** The next reply that says more than that the client is held. */
  static Reply read(Socket socket) throws IOException {
    Reply reply = readAny(socket);
    return reply instanceof Reply.Held ? read(socket) : reply;
  }

  static Reply readAny(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return Reply.parse(in.readNBytes(in.readInt()));
  }

  private static Reply.Refused assertRefused(Socket socket, long sequence, int status)
      throws IOException {
    Reply.Refused refused = (Reply.Refused) read(socket);
    assertThat(refused.sequence()).isEqualTo(sequence);
    assertThat(refused.refusal().status()).isEqualTo(status);
    return refused;
  }

  static void assertEnds(Socket socket, int status) throws IOException {
    assertRefused(socket, Frames.NO_SEQUENCE, status);
    assertThat(readToEnd(socket)).isEmpty();
    socket.close();
  }

  static byte[] batch(long sequence, int events) {
    Event event = new Event(sequence, "m", "r", 1);
    return Batch.of(new BatchId("a", "s", sequence), Collections.nCopies(events, event)).bytes();
  }

  static byte[] frame(byte[] payload) {
    return ByteBuffer.allocate(4 + payload.length).putInt(payload.length).put(payload).array();
  }
}
