package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.ClientProcess.Counts.onlySaved;
import static dev.magpie.cli.e2e.ClientProcess.USUAL_BUFFER;
import static dev.magpie.cli.e2e.Eventually.eventually;
import static dev.magpie.cli.e2e.StubNode.greeting;
import static dev.magpie.cli.e2e.StubNode.refuse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.magpie.cli.e2e.ClientProcess.Counts;
import dev.magpie.cli.e2e.ClientProcess.Language;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.PartialReceipt;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The part of the conformance suite that holds each client to the rules of the binary protocol,
 * answer by answer. {@link ClientListsIT}, {@link ClientWatermarksIT} and {@link ClientFaultsIT}
 * are the other parts.
 */
class ClientRulesIT {
  private static final long HOUR_MS = 3_600_000;

  @AutoClose private final StubNode node = new StubNode();

  ClientRulesIT() throws IOException {}

  private static List<Event> events(String... regions) {
    return IntStream.range(0, regions.length)
        .mapToObj(i -> new Event(1_799_000_000_000L - i, "acct", regions[i], i, i % 2 == 1))
        .toList();
  }

  @ParameterizedTest
  @EnumSource
  void everyValidFieldArrivesUnchangedAndABadEventCostsOnlyItself(Language language)
      throws Exception {
    long farthestMs = Event.TIME_LIMIT_MS - 1;
    List<Event> events =
        List.of(
            new Event(farthestMs, "m".repeat(128), "é".repeat(64), Event.LATENCY_LIMIT_US - 1),
            new Event(1 - farthestMs, "🐦".repeat(32), "東京", 0, true),
            new Event(-farthestMs, " \0\"\\", "eu", 128),
            new Event(0, "a", "東京", 1L << 32));
    node.serve(node::save);
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      assertThat(client.record("", "eu", 1, false)).isFalse();
      assertThat(client.record("acct", "東".repeat(43), 1, false)).isFalse();
      client.record(events);
      assertThat(client.record("acct", "eu", -1, false)).isFalse();
      assertThat(client.record("acct", "eu", Event.LATENCY_LIMIT_US, false)).isFalse();

      assertThat(client.flush()).isEqualTo(new Counts(4, 0, 0, 4, 0, 0));
      assertThat(node.saved()).containsExactlyInAnyOrderElementsOf(events);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aBatchWithAnUnknownOutcomeIsSentAgainWithTheSameBytes(Language language) throws Exception {
    AtomicInteger tries = new AtomicInteger();
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      client.record(events("eu", "us"));
      node.serve(
          batch ->
              switch (batch.size() == 0 ? 0 : tries.incrementAndGet()) {
                case 0 -> node.save(batch);
                case 1 -> throw new IOException();
                case 2 -> refuse(batch, Refusal.UNAVAILABLE, null);
                case 3 -> refuse(batch, Refusal.OVERLOADED, null);
                case 4 -> null;
                default ->
                    new Reply.Saved(
                        batch.id().sequence(),
                        new Receipt(2, List.of(new Receipt.Redated(1, 7))),
                        null);
              });

      assertThat(client.flush()).isEqualTo(onlySaved(2));
      assertThat(client.redated()).isOne();
      List<byte[]> sent =
          node.received.stream().filter(b -> b.size() > 0).map(Batch::bytes).toList();
      assertThat(sent).hasSizeGreaterThan(4).containsOnly(sent.get(0));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aBatchThatItsTokenMayNotSendIsHeldForANewConnection(Language language) throws Exception {
    AtomicInteger connections = new AtomicInteger();
    AtomicInteger forbidden = new AtomicInteger();
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      client.record(events("eu", "us"));
      node.serve(
          () -> {
            connections.incrementAndGet();
            return greeting("ours", 0);
          },
          batch -> {
            forbidden.compareAndSet(0, connections.get());
            return connections.get() == forbidden.get()
                ? refuse(batch, Refusal.FORBIDDEN, "source")
                : node.save(batch);
          });

      assertThat(client.flush()).isEqualTo(onlySaved(2));
    }
  }

  @ParameterizedTest
  @EnumSource
  void manyBarredRegionsDoNotCostABatchEach(Language language) throws Exception {
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      client.record(
          events(
              IntStream.range(0, 200)
                  .mapToObj(i -> (i % 2 == 0 ? "bad" : "good") + i)
                  .toArray(String[]::new)));
      node.serve(
          batch -> {
            List<String> bad = batch.regions().stream().filter(r -> r.startsWith("bad")).toList();
            Refusal refusal = new Refusal(Refusal.INVALID, Batch.WITHDRAWN_REGIONS, "not listed");
            return bad.isEmpty()
                ? node.save(batch)
                : new Reply.Refused(batch.id().sequence(), refusal.barring(bad), null);
          });

      assertThat(client.flush()).isEqualTo(new Counts(100, 0, 0, 0, 100, 0));
      assertThat(node.received.stream().filter(b -> b.size() > 0).map(Batch::id).distinct().count())
          .isLessThan(4);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRefusalDoesNotHastenTheNextEvents(Language language) throws Exception {
    node.serve(
        batch -> {
          if (batch.size() == 0) {
            return node.save(batch);
          }
          // Long enough for further events to be recorded.
          LockSupport.parkNanos(10_000_000);
          return refuse(batch, Refusal.INVALID, Batch.WITHDRAWN_REGIONS);
        });
    long startNs = System.nanoTime();
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      for (int i = 0; i < 1500; i++) {
        client.record("acct", "bad", i, false);
        Thread.sleep(2);
      }
      assertThat(client.flush()).isEqualTo(new Counts(0, 0, 0, 0, 1500, 0));
    }
    long tenthsOfASecond = (System.nanoTime() - startNs) / 100_000_000;
    assertThat(node.received.stream().filter(b -> b.size() > 0).map(Batch::id).distinct().count())
        .isLessThan(tenthsOfASecond);
  }

  @ParameterizedTest
  @EnumSource(names = {"PYTHON", "NODE"})
  void aReceiptShowsThatTheHostsClocksHaveDrifted(Language language) throws Exception {
    AtomicLong aheadMs = new AtomicLong();
    LongSupplier time = () -> System.currentTimeMillis() + aheadMs.get();
    node.serve(
        () -> new Reply.Greeting(StubNode.WINDOW_MS, List.of(), time.getAsLong(), "ours", 0),
        batch ->
            new Reply.Saved(
                batch.id().sequence(), node.save(batch).receipt(), null, time.getAsLong()));
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      client.record("acct", "eu", 1, false);
      client.flush();
      aheadMs.set(HOUR_MS);
      long laterMs = System.currentTimeMillis() + HOUR_MS / 2;
      eventually(() -> assertThat(node.received).anyMatch(b -> b.retryInfo().madeMs() > laterMs));
      client.record("acct", "eu", 2, false);
      client.flush();
    }
    assertThat(hoursAheadOfSavedEvents()).containsExactly(0L, 1L);
  }

  @ParameterizedTest
  @EnumSource
  void withdrawnEventsGoAgainSoThatOnlyTheBadRegionIsLost(Language language) throws Exception {
    List<Event> events = events("eu", "us", "bad", "eu", "us", "bad", "eu", "us");
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      client.record(events);
      node.serve(
          batch -> {
            if (batch.size() == 8) {
              return refuse(batch, Refusal.TOO_LARGE, null);
            } else if (batch.events().equals(events.subList(0, 4))) {
              PartialReceipt partial =
                  new PartialReceipt(List.of(0, 2, 3), node.save(batch, events.subList(1, 2)));
              return new Reply.Refused(
                  batch.id().sequence(), Refusal.conflict("in part").with(partial), null);
            }
            return batch.regions().contains("bad")
                ? refuse(batch, Refusal.INVALID, Batch.WITHDRAWN_REGIONS)
                : node.save(batch);
          });

      assertThat(client.flush()).isEqualTo(new Counts(6, 0, 0, 0, 2, 0));
      assertThat(node.saved())
          .containsExactlyInAnyOrderElementsOf(
              events.stream().filter(e -> !e.region().equals("bad")).toList());
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRefusedRetryCountsAsUnknownAndGetsNoNewNumber(Language language) throws Exception {
    AtomicBoolean tried = new AtomicBoolean();
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      client.record(events("eu", "us"));
      node.serve(
          batch -> {
            Reply receipt = node.save(batch);
            if (batch.size() == 2 && !tried.getAndSet(true)) {
              throw new IOException();
            }
            return batch.size() == 2 ? refuse(batch, Refusal.INVALID, "region") : receipt;
          });

      assertThat(client.flush()).isEqualTo(new Counts(0, 0, 0, 0, 0, 2));
      assertThat(node.saved()).isEqualTo(events("eu", "us"));
    }
  }

  @ParameterizedTest
  @EnumSource
  void anotherClusterOrAnEarlierGenerationGetsNoEvents(Language language) throws Exception {
    try (ClientProcess client =
        new ClientProcess(ClientProcess.command(language, node.url(), "ours", USUAL_BUFFER, 0))) {
      client.record(events("eu"));
      assertIsSentNothing(greeting("theirs", 5));
      node.serve(() -> greeting("ours", 5), node::save);
      assertThat(client.flush()).isEqualTo(onlySaved(1));
    }
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      client.record(events("eu"));
      client.flush();
      assertIsSentNothing(greeting("theirs", 5));
      assertIsSentNothing(greeting("ours", 4));
    }
  }

  /** A client that took this greeting would stay, and at least send its watermarks. */
  private void assertIsSentNothing(Reply.Greeting stranger) throws Exception {
    AtomicInteger greetings = new AtomicInteger();
    AtomicInteger batches = new AtomicInteger();
    node.serve(
        () -> {
          greetings.incrementAndGet();
          return stranger;
        },
        batch -> {
          batches.incrementAndGet();
          return node.save(batch);
        });
    eventually(() -> assertThat(greetings.get() + batches.get()).isGreaterThan(1));
    assertThat(batches).hasValue(0);
  }

  @ParameterizedTest
  @EnumSource
  void aSilentNodeIsLeftForOneThatItNamedAndAHintIsFollowed(Language language) throws Exception {
    try (StubNode second = new StubNode();
        StubNode owner = new StubNode();
        ClientProcess client = new ClientProcess(language, node.url())) {
      owner.serve(owner::save);
      second.serve(
          () -> greeting("ours", 0, second.url()),
          batch ->
              new Reply.Saved(batch.id().sequence(), second.save(batch).receipt(), owner.url()));
      node.serve(() -> greeting("ours", 0, second.url()), batch -> null);

      client.record(events("eu"));
      assertThat(client.flush()).isEqualTo(onlySaved(1));
      assertThat(second.saved()).isEqualTo(events("eu"));
      eventually(() -> assertThat(owner.received).isNotEmpty());
    }
  }

  /** The owner leaves its first batch unanswered, and the other node's receipts go on naming it. */
  @ParameterizedTest
  @EnumSource
  void anOwnerThatOthersReachIsReturnedToWithinSeconds(Language language) throws Exception {
    try (StubNode second = new StubNode();
        ClientProcess client = new ClientProcess(language, node.url())) {
      second.serve(
          () -> greeting("ours", 0, second.url()),
          batch ->
              new Reply.Saved(batch.id().sequence(), second.save(batch).receipt(), node.url()));
      node.serve(
          () -> greeting("ours", 0, second.url()),
          batch -> second.received.isEmpty() ? null : node.save(batch));

      for (int tries = 0; tries < 100 && node.saved().isEmpty(); tries++) {
        client.record(events("eu"));
        client.flush();
        Thread.sleep(100);
      }

      assertThat(second.saved()).isNotEmpty();
      assertThat(node.saved()).as("well before the half minute of a dead node").isNotEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aFullBufferAndAnEarlyCloseAccountForEveryEvent(Language language) throws Exception {
    try (ClientProcess client =
        new ClientProcess(ClientProcess.command(language, node.url(), "", 50, 0))) {
      client.record(events("eu"));
      node.serve(batch -> null);
      eventually(() -> assertThat(node.received).anyMatch(batch -> batch.size() == 1));
      node.close();
      int taken = 1;
      for (int i = 1; i < 300; i++) {
        taken += client.record("acct", "eu", i, false) ? 1 : 0;
      }

      assertThat(taken).isBetween(50, 150);
      assertThat(client.stats()).isEqualTo(new Counts(0, taken, 300 - taken, 0, 0, 0));
      Counts last = client.closeWithin(1);
      assertThat(last.unknown()).isBetween(1L, (long) taken);
      assertThat(last).isEqualTo(new Counts(0, 0, 300 - last.unknown(), 0, 0, last.unknown()));
      assertThat(client.record("acct", "eu", 1, false)).isFalse();
      assertThat(client.stats().dropped()).isEqualTo(last.dropped() + 1);
    }
  }

  @ParameterizedTest
  @EnumSource
  void anIdleClientEndsEachWindowAndOneThatExitsSendsTheRestAndLeaves(Language language)
      throws Exception {
    node.serve(node::save);
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      client.record("acct", "eu", 1, false);
      client.flush();
      long idleFromMs = System.currentTimeMillis();
      eventually(
          () ->
              assertThat(node.received)
                  .anyMatch(b -> b.size() == 0 && b.retryInfo().watermarkMs() > idleFromMs));
      client.record("acct", "eu", 2, false);
      client.exit();

      assertThat(node.saved()).extracting(Event::latencyUs).containsExactlyInAnyOrder(1L, 2L);
      eventually(
          () ->
              assertThat(node.received)
                  .anyMatch(b -> b.retryInfo().watermarkMs() == Long.MAX_VALUE));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aWrongClockGivesNoWrongStampAndOutsideJavaNoWrongDate(Language language) throws Exception {
    node.serve(node::save);
    for (long errorMs : List.of(-HOUR_MS, HOUR_MS)) {
      try (ClientProcess client =
          new ClientProcess(
              ClientProcess.command(language, node.url(), "", USUAL_BUFFER, errorMs))) {
        client.record("acct", "eu", 1, false);
        assertThat(client.flush()).isEqualTo(onlySaved(1));
      }
    }
    long nowMs = System.currentTimeMillis();
    for (Batch batch : node.received) {
      assertThat(batch.retryInfo().stamped()).isTrue();
      assertThat(batch.retryInfo().madeMs()).isCloseTo(nowMs, within(HOUR_MS / 6));
    }
    for (Event event : node.saved()) {
      assertThat(Math.abs(event.timeMs() - nowMs))
          .isCloseTo(language == Language.JAVA ? HOUR_MS : 0, within(HOUR_MS / 6));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"PYTHON", "NODE"})
  void onAWrongClockNoEventIsDatedByOneSlowGreeting(Language language) throws Exception {
    AtomicBoolean warm = new AtomicBoolean();
    try (ClientProcess client =
        new ClientProcess(ClientProcess.command(language, node.url(), "", USUAL_BUFFER, HOUR_MS))) {
      client.record("acct", "eu", 1, false);
      long recordedByMs = System.currentTimeMillis();
      node.serve(
          () -> {
            if (!warm.getAndSet(true)) {
              // The client waits 400 ms.
              LockSupport.parkNanos(330_000_000);
            }
            return greeting("ours", 0);
          },
          node::save);
      client.flush();
      assertThat(node.saved().get(0).timeMs()).isLessThanOrEqualTo(recordedByMs + 105);
    }
  }

  @ParameterizedTest
  @EnumSource
  void bufferedEventsKeepTheirDatesThroughSuspends(Language language) throws Exception {
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      // The first suspend comes before any greeting, and the others between two.
      bufferThroughSteps(client, 0, 1, HOUR_MS);
      bufferThroughSteps(client, 1, 3, 3 * HOUR_MS);
    }
    assertThat(hoursAheadOfSavedEvents()).containsExactly(0L, 0L, 1L, 1L, 1L, 2L, 3L);
  }

  @ParameterizedTest
  @EnumSource(names = {"PYTHON", "NODE"})
  void aStepOfTheSystemsClockIsNotTakenForASuspend(Language language) throws Exception {
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      bufferThroughSteps(client, 0, 0, 0);
      bufferThroughSteps(client, -1, 1, 0);
    }
    assertThat(hoursAheadOfSavedEvents()).hasSize(6).containsOnly(0L);
  }

  /** Records an event at each hour of the system's clock, while the client has no connection. */
  private void bufferThroughSteps(
      ClientProcess client, int firstHour, int lastHour, long clusterAheadMs) throws Exception {
    node.turnAway();
    int before = node.turnedAway.get();
    client.record("acct", "eu", 1, false);
    eventually(() -> assertThat(node.turnedAway).hasValueGreaterThan(before));
    for (int hour = firstHour; hour <= lastHour; hour++) {
      client.stepClock(hour * HOUR_MS);
      client.record("acct", "eu", 1, false);
    }
    node.serve(
        () -> {
          long timeMs = System.currentTimeMillis() + clusterAheadMs;
          return new Reply.Greeting(StubNode.WINDOW_MS, List.of(), timeMs, "ours", 0);
        },
        node::save);
    client.flush();
  }

  private List<Long> hoursAheadOfSavedEvents() {
    long nowMs = System.currentTimeMillis();
    return node.saved().stream()
        .map(event -> Math.round((double) (event.timeMs() - nowMs) / HOUR_MS))
        .sorted()
        .toList();
  }

  @Test
  void pythonsThreadsAndForkedChildrenSendEachEventOnce() throws Exception {
    assumeTrue(Language.PYTHON.isInstalled());
    node.serve(node::save);
    Cli.ok(
        ClientProcess.withPythonClient(
            new ProcessBuilder(
                "python3", "-B", ClientProcess.CLIENTS + "/conformance/forks.py", node.url())));

    assertThat(node.saved().stream().mapToLong(Event::latencyUs).sorted().toArray())
        .isEqualTo(LongStream.range(0, 8000).toArray());
    assertThat(node.received.stream().map(batch -> batch.id().session()).distinct()).hasSize(3);
  }
}
