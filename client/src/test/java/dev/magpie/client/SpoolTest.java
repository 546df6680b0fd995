package dev.magpie.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The states of a spool's files, at moments that the conformance suite cannot choose. */
class SpoolTest {
  private static final BatchId LIVE = new BatchId("api", BatchId.SPOOLING + "0123456789abcdef", 7);
  private static final Settings SETTINGS =
      new Settings("api", LIVE.session(), List.of("a"), null, true, 500, 400, (batch, end) -> {});

  @TempDir Path spool;

  /** The parts of one client, with a buffer so small that all events are written at once. */
  private final class Client {
    final SpoolCounts counts = new SpoolCounts();
    final Outbox outbox = new Outbox(2, counts);
    final SpoolFolder folder = new SpoolFolder(spool, "api", 1 << 20);
    final SpoolBacklog backlog = new SpoolBacklog("api", folder, outbox, counts);

    SpoolName write(Draft draft) throws IOException {
      byte[] bytes = SpoolFile.of("api", draft).toBytes();
      return requireNonNull(folder.write(draft.events.size(), bytes, null, () -> true));
    }

    /** Saves all that it can take over. */
    List<Event> drain() throws IOException {
      new SpoolLeftovers("api", folder, backlog::adopt).adopt();
      List<Event> events = new ArrayList<>();
      for (SpoolBacklog.Next next; (next = backlog.next(5, Batch.CODED_FORM)) != null; ) {
        events.addAll(Batch.parse(next.frame()).events());
        backlog.settle(next, new Outcome.Saved(new Receipt(next.batch().size(), List.of())));
      }
      return events;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {Batch.CODED_FORM - 1, Batch.CODED_FORM})
  void aFileGivesTheDigestOfTheBatchThatWasSentFromMemory(int form) throws IOException {
    for (int seed = 0; seed < 30; seed++) {
      Client client = new Client();
      Draft draft = draftOf(events(seed, 1 + seed * seed));
      Encoding encoding = new Encoding();
      encoding.avoidColumns();
      encoding.learnForm(form);
      SpoolName name = client.write(draft);
      byte[] frame =
          encoding.encode(draft.events, LIVE, 3, 99, 1234, 8, encoding.listFor(draft.events));
      SpoolName sent =
          client.folder.rename(
              name, new SpoolName.Sent(LIVE.session(), 7, 99, SpoolName.formFor(form)));
      client.backlog.adopt(requireNonNull(SpoolName.parse(sent.text())));

      Batch retry = Batch.parse(requireNonNull(client.backlog.next(5, Batch.CODED_FORM)).frame());

      assertThat(retry.id()).isEqualTo(LIVE);
      assertThat(retry.retryInfo().madeMs()).isEqualTo(99);
      assertThat(retry.retryInfo().digest()).isEqualTo(Batch.parse(frame).retryInfo().digest());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aKillAtAnyStepOfASplitLeavesEachEventOnce(int steps) throws IOException {
    List<Event> events = events(1, 10);
    Client killed = new Client();
    killed.write(draftOf(events));
    Path whole = files().get(0);
    List<SpoolName> parts = new ArrayList<>();
    for (List<Event> half : List.of(events.subList(0, 4), events.subList(4, 10))) {
      byte[] bytes = SpoolFile.of("api", draftOf(half)).toBytes();
      parts.add(SpoolName.fresh(half.size(), bytes.length));
      Files.write(
          whole.resolveSibling(SpoolFolder.draftName(parts.get(parts.size() - 1), "abc")), bytes);
    }
    if (steps > 0) {
      Files.move(whole, whole.resolveSibling("abc" + SpoolFolder.SPLIT));
    }
    for (SpoolName part : parts.subList(0, Math.max(0, steps - 1))) {
      Files.move(
          whole.resolveSibling(SpoolFolder.draftName(part, "abc")),
          whole.resolveSibling(part.text()));
    }
    killed.folder.release();

    assertThat(new Client().drain()).containsExactlyInAnyOrderElementsOf(events);
    assertThat(files()).isEmpty();
  }

  @Test
  void theAllowedRegionsOfARefusedBatchGoAgain() throws IOException {
    List<Event> events = events(2, 30);
    Client client = new Client();
    client.backlog.adopt(client.write(draftOf(events)));

    SpoolBacklog.Next first = requireNonNull(client.backlog.next(5, Batch.CODED_FORM));
    client.backlog.settle(first, new Outcome.Split(Refusal.invalid("region", "is not allowed")));

    assertThat(files()).hasSize(3);
    assertThat(client.drain()).containsExactlyInAnyOrderElementsOf(events);
    assertThat(client.counts.stats()).isEqualTo(new ClientStats(30, 0, 0, 0, 0, 0, 0, 0, 0, 0));
  }

  @Test
  void aClientKeepsItsFilesUnlessItsLockIsDeletedAndThenSendsNoneOfThem() throws IOException {
    List<Event> events = events(3, 10);
    Client paused = new Client();
    paused.backlog.adopt(paused.write(draftOf(events)));
    Path folder = requireNonNull(files().get(0).getParent());
    Files.setLastModifiedTime(folder, FileTime.fromMillis(0));
    assertThat(new Client().drain()).isEmpty();
    Files.delete(Path.of(folder + SpoolLock.SUFFIX));

    assertThat(new Client().drain()).isEqualTo(events);

    assertThat(paused.drain()).isEmpty();
    assertThat(paused.counts.stats().unknown()).isEqualTo(10);
  }

  @Test
  void clientsThatShareAFolderShareItsLimit() throws IOException {
    SpoolName name = new Client().write(draftOf(events(4, 10)));

    new SpoolFolder(spool, "api", 8192).checkRoom(name);
    new SpoolFolder(spool, "other", 4096).checkRoom(name);
    assertThatThrownBy(() -> new SpoolFolder(spool, "api", 8191).checkRoom(name))
        .hasMessageContaining("limit");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchWhoseNamingWasGivenUpGoesUnderAnotherName(boolean renamedInTime) throws Exception {
    Client client = new Client();
    Spool thread = new Spool(SETTINGS, client.folder, client.outbox, client.counts);
    CountDownLatch written = new CountDownLatch(1);
    client.outbox.add(0, 0, "merchant", "eu", 1, false);
    thread.start(
        () -> {
          if (client.counts.hasCopies()) {
            written.countDown();
          }
        });
    written.await();
    Encoding encoding = new Encoding();
    encoding.learnForm(Batch.CODED_FORM);
    SentBatch batch = client.outbox.encodeNext(encoding, LIVE, 0, 99, 0);
    client.outbox.take(batch);
    assertThat(batch.awaitsName).isTrue();

    if (renamedInTime) {
      thread.name(batch).get();
    }
    client.outbox.leaveToFile(batch);
    if (!renamedInTime) {
      thread.name(batch).get();
    }

    SpoolBacklog.Next next = requireNonNull(thread.nextOfBacklog(5, Batch.CODED_FORM).get());
    assertThat(next.batch().id().session()).isNotEqualTo(LIVE.session());
    assertThat(client.outbox.stats(0, 0))
        .isEqualTo(new ClientStats(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1));
    thread.close().get();
  }

  @Test
  void aDiskThatHangsHoldsLiveEventsForASecondAndLeavesAGap() throws Exception {
    SpoolCounts counts = new SpoolCounts();
    Outbox outbox = new Outbox(1 << 20, counts);
    Spool thread = new Spool(SETTINGS, new SpoolFolder(spool, "api", 1 << 20), outbox, counts);
    CountDownLatch written = new CountDownLatch(1);
    CompletableFuture<Void> mended = new CompletableFuture<>();
    outbox.add(0, 0, "spooled", "eu", 1, false);
    thread.start(
        () -> {
          if (Thread.currentThread().getName().equals("magpie-spool") && counts.hasCopies()) {
            written.countDown();
            mended.join();
          }
        });
    written.await();
    SimulatedHost host = new SimulatedHost();
    Sender sender = new Sender(SETTINGS, host, outbox, new SplittableRandom(1), thread);

    outbox.add(0, 0, "live", "eu", 1, false);
    sender.advance();
    host.run(1500);

    assertThat(host.stored).doesNotContainKey(0L);
    assertThat(host.stored.values())
        .flatMap(stored -> stored.batch().events())
        .containsExactly(new Event(0, "live", "eu", 1));
    assertThat(List.of(sender.stats().saved(), sender.stats().spooled())).containsOnly(1L);
    CompletableFuture<ClientStats> flushed = sender.whenSettled();
    for (long endMs = EventLoop.nowMs() + 60_000; !flushed.isDone(); host.run(500)) {
      assertThat(EventLoop.nowMs()).as("a flush ends while the disk hangs").isLessThan(endMs);
      Thread.sleep(100);
    }
    outbox.add(0, 0, "last", "eu", 1, false);
    sender.stop();
    mended.complete(null);
    sender.whenStopped().get();
    Client next = new Client();
    next.folder.learnCluster("ours");
    assertThat(next.drain())
        .containsExactlyInAnyOrder(new Event(0, "spooled", "eu", 1), new Event(0, "last", "eu", 1));
  }

  @Test
  void batchesThatANodeHoldsTakeLittleMoreThanAQuarterOfTheBuffer() {
    SpoolCounts counts = new SpoolCounts();
    Outbox outbox = new Outbox(1 << 16, counts);
    Spool idle = new Spool(SETTINGS, new SpoolFolder(spool, "api", 1 << 20), outbox, counts);
    // It makes no file, so that nothing else holds batches back.
    idle.close().join();
    SimulatedHost host = new SimulatedHost();
    host.node("a").saveMs = 600_000;
    host.node("a").heldEveryMs = 100;
    Sender sender = new Sender(SETTINGS, host, outbox, new SplittableRandom(1), idle);

    for (int i = 0; i < 3000; i++) {
      outbox.add(0, 0, "merchant-" + (i * 2654435761L), "eu", i, false);
      if (i % 100 == 99) {
        sender.sendNow();
        host.run(100);
      }
    }

    assertThat(outbox.takenBelow()).isPositive().isLessThan(outbox.accepted());
    assertThat(outbox.hasRoomToTake()).isFalse();
  }

  private static List<Event> events(long seed, int count) {
    Random random = new Random(seed);
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Event event =
          new Event(
              random.nextInt(5000),
              "m" + random.nextInt(50),
              "r" + random.nextInt(3),
              i,
              i % 7 == 0);
      Labels labels = Labels.of(Map.of("path", "/" + random.nextInt(20)));
      events.add(seed % 3 == 0 ? event : event.describedBy(labels, new Amount(i, "USD")));
    }
    return events;
  }

  private static Draft draftOf(List<Event> events) {
    Draft draft = new Draft().start(0);
    events.forEach(draft.events::add);
    return draft;
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> all = Files.walk(spool)) {
      return all.filter(
              file -> Files.isRegularFile(file) && !file.toString().endsWith(SpoolLock.SUFFIX))
          .toList();
    }
  }
}
