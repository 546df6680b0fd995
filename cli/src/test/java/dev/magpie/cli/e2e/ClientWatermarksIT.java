package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.ClientProcess.Counts.onlySaved;
import static dev.magpie.cli.e2e.Eventually.eventually;
import static dev.magpie.cli.e2e.StubNode.refuse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.cli.e2e.ClientProcess.Language;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The part of the conformance suite that checks what a client affirms. A cluster takes a watermark
 * with no batch missing as proof that a window is complete.
 */
class ClientWatermarksIT {
  private static final long LATE_MS = 2_500;

  @AutoClose private final StubNode node = new StubNode();

  ClientWatermarksIT() throws IOException {}

  private static List<Event> eventAt(long timeMs) {
    return List.of(new Event(timeMs, "acct", "eu", 1));
  }

  private NavigableMap<Long, Batch> bySequence() {
    TreeMap<Long, Batch> batches = new TreeMap<>();
    node.received.forEach(batch -> batches.put(batch.id().sequence(), batch));
    return batches;
  }

  @ParameterizedTest
  @EnumSource
  void theWatermarkTrailsAnApplicationThatRecordsSecondsLate(Language language) throws Exception {
    assertWatermarksTrail(language, false);
  }

  @ParameterizedTest
  @EnumSource
  void theWatermarkTrailsTheLateEventsAmongPunctualOnes(Language language) throws Exception {
    assertWatermarksTrail(language, true);
  }

  private void assertWatermarksTrail(Language language, boolean withPunctualOnes) throws Exception {
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      client.stats();
      if (withPunctualOnes) {
        client.record("acct", "eu", 2, false);
      }
      client.record(eventAt(System.currentTimeMillis() - LATE_MS));
      node.serve(node::save);
      long startMs = System.currentTimeMillis();
      // Until a watermark has passed the start, which shows that it does not merely stand still.
      while (node.received.stream().noneMatch(batch -> batch.retryInfo().watermarkMs() > startMs)) {
        assertThat(System.currentTimeMillis() - startMs).isLessThan(Eventually.LIMIT_MS);
        client.record(eventAt(System.currentTimeMillis() - LATE_MS));
        if (withPunctualOnes) {
          client.record("acct", "eu", 2, false);
        }
        Thread.sleep(50);
      }
    }
    // The stamp is read after the watermark, so no delay on this machine can fail this.
    assertThat(node.received)
        .filteredOn(batch -> batch.retryInfo().hasWatermark())
        .allSatisfy(
            batch ->
                assertThat(batch.retryInfo().madeMs() - batch.retryInfo().watermarkMs())
                    .isGreaterThan(LATE_MS - 500));
  }

  @ParameterizedTest
  @EnumSource
  void anApplicationThatHasCaughtUpIsAffirmedAtOnce(Language language) throws Exception {
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      client.record(eventAt(System.currentTimeMillis() - 3_600_000));
      long caughtUpMs = System.currentTimeMillis() - LATE_MS;
      client.record(eventAt(caughtUpMs));
      node.serve(node::save);
      assertThat(client.flush()).isEqualTo(onlySaved(2));
      assertThat(node.received).anyMatch(batch -> batch.retryInfo().watermarkMs() == caughtUpMs);
    }
  }

  @ParameterizedTest
  @EnumSource
  void oneStrayEventAmongManyDoesNotHoldTheWatermarkBack(Language language) throws Exception {
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      long startMs = System.currentTimeMillis();
      for (int i = 0; i < 300; i++) {
        client.record("acct", "eu", 1, false);
      }
      client.record(eventAt(startMs - 3_600_000));
      node.serve(node::save);
      client.flush();
      assertThat(node.received)
          .anyMatch(batch -> batch.retryInfo().watermarkMs() > startMs - 60_000);
    }
  }

  @ParameterizedTest
  @EnumSource
  void theTimeOfDroppedEventsIsNotAffirmed(Language language) throws Exception {
    long firstDroppedMs = Long.MAX_VALUE;
    List<Long> taken = new ArrayList<>();
    try (ClientProcess client =
        new ClientProcess(ClientProcess.command(language, node.url(), "", 50, 0))) {
      for (long number = 0; firstDroppedMs == Long.MAX_VALUE; number++) {
        if (client.record("acct", "eu", number, false)) {
          taken.add(number);
        } else {
          firstDroppedMs = System.currentTimeMillis();
        }
      }
      Thread.sleep(2 * StubNode.WINDOW_MS);
      node.serve(node::save);
      client.flush();
      assertThat(client.record("later", "eu", 0, false)).isTrue();
      assertThat(client.closeWithin(Eventually.LIMIT_MS).saved()).isEqualTo(taken.size() + 1);
    }

    NavigableMap<Long, Batch> batches = bySequence();
    assertThat(batches.lastKey()).as("one number is unused").isEqualTo(batches.size());
    long gap = 0;
    while (batches.containsKey(gap)) {
      gap++;
    }
    long mostMs = firstDroppedMs + StubNode.WINDOW_MS;
    assertThat(batches.headMap(gap).values())
        .allMatch(batch -> batch.retryInfo().watermarkMs() < mostMs)
        .flatMap(Batch::events)
        .extracting(Event::latencyUs)
        .containsExactlyInAnyOrderElementsOf(taken);
    assertIsLeftOpen(gap);
  }

  @ParameterizedTest
  @EnumSource
  void theTimeOfABatchWhoseFateIsUnknownIsNotAffirmed(Language language) throws Exception {
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      client.record("acct", "eu", 1, false);
      node.serve(
          batch -> batch.size() > 0 ? refuse(batch, Refusal.TOO_OLD, null) : node.save(batch));
      assertThat(client.closeWithin(Eventually.LIMIT_MS).unknown()).isOne();
    }
    assertIsLeftOpen(0);
  }

  private void assertIsLeftOpen(long gap) {
    assertThat(bySequence().tailMap(gap, false).values())
        .allMatch(batch -> batch.settledBelow() <= gap)
        .anyMatch(batch -> batch.retryInfo().watermarkMs() == Long.MAX_VALUE);
  }

  @ParameterizedTest
  @EnumSource
  void aCloseJustAfterARefusalStillDeliversTheLastWatermark(Language language) throws Exception {
    AtomicInteger tries = new AtomicInteger();
    AtomicBoolean saved = new AtomicBoolean();
    node.serve(
        batch -> {
          if (batch.retryInfo().watermarkMs() == Long.MAX_VALUE) {
            if (tries.incrementAndGet() == 1) {
              return refuse(batch, Refusal.OVERLOADED, null);
            }
            saved.set(true);
          }
          return node.save(batch);
        });
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      client.record("acct", "eu", 1, false);
      client.flush();
      assertThat(client.closeWithin(Eventually.LIMIT_MS)).isEqualTo(onlySaved(1));
    }
    assertThat(saved).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aCloseInAnOutageDoesNotWaitLongForTheLastWatermark(Language language) throws Exception {
    node.serve(node::save);
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      client.record("acct", "eu", 1, false);
      client.flush();
      node.turnAway();
      eventually(() -> assertThat(node.turnedAway).hasPositiveValue());
      long startMs = System.currentTimeMillis();
      assertThat(client.closeWithin(60_000)).isEqualTo(onlySaved(1));
      assertThat(System.currentTimeMillis() - startMs).isLessThan(30_000);
    }
  }
}
