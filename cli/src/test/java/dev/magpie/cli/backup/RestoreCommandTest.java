package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.MemoryCluster.HOUR_MS;
import static dev.magpie.cli.backup.MemoryCluster.MONTH_MS;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.Series;
import dev.magpie.protocol.StoredSummary;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.summary.Doubts;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.wire.DamagedBytesException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a restore gives back, and what it says where it cannot. */
class RestoreCommandTest extends MemoryClusters {
  private void backUpADayAfter(int eventsInFourthWindow) throws Exception {
    backUpADayAfter(eventsInFourthWindow, 1);
  }

  /** Three windows with 100 events, the hour's last, and then over a day. */
  private void backUpADayAfter(int eventsInFourthWindow, int eventsInLaterOnes) throws Exception {
    MemoryCluster old = found(START, MONTH_MS);
    publish(old, 3, 100);
    old.publish(eventsInFourthWindow);
    old.backUpTo(folder);
    publish(old, 27 * HOUR, eventsInLaterOnes);
    old.backUpTo(folder);
  }

  /** The same, but the first backup comes when the cluster has that hour only as a whole. */
  private void backUpOnlyADayAfter(int eventsInFourthWindow) throws Exception {
    MemoryCluster old = found(START, MONTH_MS);
    publish(old, 3, 100);
    old.publish(eventsInFourthWindow);
    publish(old, 27 * HOUR, 1);
    old.backUpTo(folder);
  }

  @Test
  void doubtfulSpansAreRestored() throws Exception {
    MemoryCluster old = found(START, MONTH_MS);
    Doubts.Recorder doubts = new Doubts.Recorder();
    doubts.add("eu", "shop-0", "api-1");
    old.doubts = doubts.summarize();
    publish(old, HOUR, 1);
    old.backUpTo(folder);
    MemoryCluster heir = heirAt(START + 2 * HOUR);

    heir.restoreFrom(folder);

    assertThat(eventsOfFirstHours(heir, 1)).isEqualTo(HOUR);
  }

  @Test
  void theSharedHourIsRestoredHoweverLongAgoTheSendersMoved() throws Exception {
    backUpADayAfter(7, 0);

    assertSharedHourIsRestored();
  }

  @Test
  void theSharedHourIsRestoredIfBothClustersHadEventsForOverADay() throws Exception {
    backUpADayAfter(7);

    assertSharedHourIsRestored();
  }

  @Test
  void theSharedHourIsRestoredIfTheFirstBackupCameDaysAfterTheSendersMoved() throws Exception {
    MemoryCluster old = found(START, MONTH_MS);
    old.publisher.keepSummariesWhileIdle();
    publish(old, 3, 100);
    old.publish(7);
    publish(old, 96 * HOUR, 0);

    JsonNode held = old.backUpTo(folder);

    assertSharedHourIsRestored();
    // Each hour, but the single windows only of the busy hour and the last 25.
    assertThat(held.path("summaries").asLong()).isLessThanOrEqualTo(97 + 27 * HOUR);
  }

  @Test
  @Tag("slow")
  void aSharedHourThatIsKeptOnlyWholeIsRestoredExactlyOrRefused() throws Exception {
    // Each of its four windows is empty, busy or lost.
    for (int states = 0; states < 81; states++) {
      MemoryCluster old = found(START, MONTH_MS);
      long[] served = new long[HOUR];
      for (int i = 0, rest = states; i < HOUR; i++, rest /= 3) {
        old.publish(rest % 3 == 0 ? 0 : 5);
        // The hour is stored with its last window before that can be lost.
        served[i] = rest % 3 == 1 || (rest % 3 == 2 && i == HOUR - 1) ? 5 : 0;
        if (rest % 3 == 2) {
          old.lose(START + i, START + i + 1);
        }
      }
      publish(old, 27 * HOUR, 0);
      Path backup = folder.resolve("states-" + states);
      old.backUpTo(backup);
      int cut = 1 + states / 9 % 3;
      MemoryCluster heir = heirAt(START + cut);
      publish(heir, HOUR, 0);
      long leftOut = Arrays.stream(served, cut, HOUR).sum();
      try {
        heir.restoreFrom(backup);
        assertThat(eventsOfFirstHours(heir, 1)).isEqualTo(Arrays.stream(served, 0, cut).sum());
      } catch (IllegalArgumentException refused) {
        assertThat(leftOut > 0 || refused.toString().contains("has no window"))
            .as("states %d: %s", states, refused)
            .isTrue();
      }
    }
  }

  @Test
  void itFailsIfTheClusterServesAnHourWithOtherEvents() throws Exception {
    MemoryCluster old = found(START, MONTH_MS);
    publish(old, HOUR, 2);
    old.backUpTo(folder);
    MemoryCluster other = found(START, MONTH_MS);
    publish(other, HOUR, 1);
    byte[] answer = other.api.get("/v1/summary?from=%d&to=%d".formatted(START, START + HOUR - 1));
    MemoryCluster heir = heirAt(START + 2 * HOUR);
    heir.restoreFrom(folder);

    heir.stores.replace(
        Context.RESTORED_LOG,
        RestoreCommandTest::isSummaryOfAnHour,
        requireNonNull(Json.read(answer, StoredSummary.class).summary()));
    heir.restart();

    assertThatThrownBy(() -> heir.restoreFrom(folder)).hasMessageContaining("4 events, and not 8");
  }

  private static boolean isSummaryOfAnHour(byte[] entry) {
    try {
      RangeSummary summary = RangeSummary.fromBytes(entry);
      return summary.to() - summary.from() + 1 == HOUR;
    } catch (DamagedBytesException results) {
      return false;
    }
  }

  private void assertSharedHourIsRestored() throws Exception {
    MemoryCluster heir = found(START + 3, MONTH_MS);
    publish(heir, 28 * HOUR, 1);
    heir.restoreFrom(folder);
    assertThat(eventsOfFirstHours(heir, 1)).isEqualTo(301);
  }

  @Test
  void aChartOfAClusterThatWasIdleForDaysIsWhole() throws Exception {
    MemoryCluster old = found(START, MONTH_MS);
    publish(old, HOUR, 1);
    for (int day = 0; day < 4; day++) {
      old.backUpTo(folder);
      publish(old, 24 * HOUR, 0);
    }
    MemoryCluster heir = heirAt(old.next() + 1);

    heir.restoreFrom(folder);

    byte[] chart = heir.api.get("/v1/series?from=%d&to=%d".formatted(START, START + 72 * HOUR - 1));
    assertThat(Json.read(chart, Series.class).missing()).isEmpty();
    assertThat(Folders.filesIn(folder.resolve("summaries"))).hasSize(3);
  }

  @Test
  void aCoarsePieceThatIsLostIsFoldedFromTheFinerOnes() throws Exception {
    backUpADayAfter(0);
    MemoryCluster heir = heirAt(START + 30 * HOUR);
    heir.restoreFrom(folder);
    long entries = Json.MAPPER.readTree(heir.api.get("/v1/restore")).path("stored").asLong();

    heir.stores.lose(Context.RESTORED_LOG, entries - 3, entries);
    assertThat(eventsOfFirstHours(heir, 28)).isEqualTo(300 + 27 * HOUR);

    heir.stores.lose(Context.RESTORED_LOG, 0, entries);
    heir.restart();
    assertThat(heir.api.rollup(START, START + 28 * HOUR - 1).missing())
        .containsExactly(new Missing(START, START + 28 * HOUR - 1, Missing.LOST, List.of()));
  }

  @Test
  void theSharedHourIsRestoredIfTheOldClusterWasIdleForTheRestOfIt() throws Exception {
    backUpOnlyADayAfter(0);

    assertSharedHourIsRestored();
  }

  @Test
  @ExpectedToFail(
      value = "After a day, a busy cluster has the shared hour only as one summary",
      withExceptions = IllegalArgumentException.class)
  void aBusySharedHourIsRestoredThoughTheFirstBackupCameADayLater() throws Exception {
    backUpOnlyADayAfter(7);

    assertSharedHourIsRestored();
  }

  @Test
  void aSharedHourThatCannotBeSplitKeepsItsResultsAndIsNamedAsMissing() throws Exception {
    backUpOnlyADayAfter(7);
    MemoryCluster successor = heirAt(START + 3);

    successor.restoreFrom(folder, "--skip-damaged");

    for (long window = START; window < START + 3; window++) {
      JsonNode result = Json.MAPPER.readTree(successor.api.get("/v1/windows/" + window));
      assertThat(result.path("events").asLong()).isEqualTo(100);
    }
    assertThat(successor.api.rollup(START, START + 2).missing())
        .containsExactly(new Missing(START, START + 2, Missing.NOT_STORED, List.of()));
    assertIsRefused(successor, START, START + 2);
    MemoryCluster later = heirAt(START + 30 * HOUR);
    later.restoreFrom(folder);
    assertThat(eventsOfFirstHours(later, 1)).isEqualTo(307);
  }

  @Test
  void windowsThatLackWhatTheOldClusterCountedAreCutShortOnceItIsRestored() throws Exception {
    MemoryCluster old = found(START, MONTH_MS);
    publish(old, 5, 100);
    old.late = List.of(new LateEvents.Key(START + 1, "shop-0"));
    old.publish(1);
    old.late = List.of();
    publish(old, 2, 0);
    old.backUpTo(folder);
    MemoryCluster successor = found(START + 4, MONTH_MS);
    publish(successor, 4, 100);
    assertThat(successor.api.rollup(START + 4, START + 7).cutShort()).isEmpty();

    successor.restoreFrom(folder);

    assertThat(successor.api.rollup(START, START + 7).cutShort())
        .containsExactly(new Windows(START + 1, START + 1), new Windows(START + 4, START + 5));
    assertIsRefused(successor, START + 4, START + 7);
    assertThat(successor.api.rollup(START + 6, START + 7).cutShort()).isEmpty();
    publish(successor, 27 * HOUR, 1);
    successor.restart();
    assertIsRefused(successor, START + 4, START + 7);
  }

  @Test
  void lateEventsAreRestoredWithTheHistory() throws Exception {
    MemoryCluster old = found(START, MONTH_MS);
    publish(old, 9 * HOUR, 10);
    old.late = List.of(new LateEvents.Key(START + 1, "shop-0"));
    old.publish(10);
    old.late = List.of();
    publish(old, 60 * HOUR - 1, 10);
    old.backUpTo(folder);
    MemoryCluster successor = heirAt(old.next());

    successor.restoreFrom(folder);

    for (long hours : List.of(1L, 48L)) {
      Rollup rollup = successor.api.rollup(START, START + hours * HOUR - 1);
      assertThat(rollup.lateEvents()).isEqualTo(1);
      assertThat(rollup.lateEventsExact()).isTrue();
      assertThat(rollup.cutShort()).containsExactly(new Windows(START + 1, START + 1));
    }
  }

  private static void assertIsRefused(MemoryCluster cluster, long from, long to) {
    assertThatThrownBy(
            () -> cluster.api.get("/v1/rollup?complete_only=true&from=" + from + "&to=" + to))
        .hasMessageContaining("would be partial");
  }

  @Test
  void aSharedHourThatCannotBeSplitIsNamedBeforeAnythingIsSent() throws Exception {
    backUpOnlyADayAfter(7);
    MemoryCluster heir = heirAt(START + 3);

    assertThatThrownBy(() -> heir.restoreFrom(folder))
        .hasMessageContaining("(windows %d to %d)", START, START + 2);
    assertThat(Json.MAPPER.readTree(heir.api.get("/v1/restore")).has("plan")).isFalse();

    JsonNode rest = heir.restoreFrom(folder, "--skip-damaged");
    assertThat(rest.at("/without_summaries/0/to").asLong()).isEqualTo(START + 2);
    assertThat(eventsOfFirstHours(heir, 1)).isZero();
  }

  @Test
  void itNamesWindowsOfOverAnHourAsTheReasonForNoHistory() throws Exception {
    long first = START / 8;
    MemoryCluster old = closedLater(new MemoryCluster(2 * HOUR_MS, first, MONTH_MS));
    publish(old, 5, 1);
    old.backUpTo(folder);
    publish(old, 12, 1);
    old.backUpTo(folder);
    MemoryCluster heir = closedLater(new MemoryCluster(2 * HOUR_MS, old.next(), MONTH_MS));
    heir.publish(0);

    assertThatThrownBy(() -> heir.restoreFrom(folder)).hasMessageContaining("of over an hour");
  }

  @Test
  void itHoldsTheFoldersLockWhileItReads() throws Exception {
    backUpADayAfter(0);
    MemoryCluster heir = heirAt(START + 30 * HOUR);
    List<Boolean> held = new CopyOnWriteArrayList<>();
    try (FileChannel lock = FileChannel.open(folder.resolve("backup.lock"), WRITE)) {
      heir.beforeRequest = () -> held.add(isHeldInThisProcess(lock));

      heir.restoreFrom(folder);

      assertThat(held).containsOnly(true);
      assertThat(isHeldInThisProcess(lock)).isFalse();
    }
  }

  private static boolean isHeldInThisProcess(FileChannel file) {
    try {
      file.lock().release();
      return false;
    } catch (OverlappingFileLockException held) {
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void itFailsIfTheClusterDoesNotServeTheHistory() throws Exception {
    backUpADayAfter(0);
    MemoryCluster heir = found(START + 30 * HOUR, HOUR_MS);
    heir.publish(0);

    assertThatThrownBy(() -> heir.restoreFrom(folder)).hasMessageContaining("results_retention");
  }

  @Test
  void restoredHistoryThatWasDeletedIsNamedAsMissingOnceTheRetentionIsLonger() throws Exception {
    MemoryCluster old = found(START, MONTH_MS);
    publish(old, HOUR, 1);
    old.backUpTo(folder);
    MemoryCluster heir = found(START + 2 * HOUR, HOUR_MS);
    heir.publish(0);
    heir.restoreFrom(folder);
    publish(heir, 30 * HOUR, 0);

    heir.retentionMs = MONTH_MS;
    heir.restart();

    assertThat(heir.api.rollup(START, START + HOUR - 1).missing())
        .containsExactly(new Missing(START, START + HOUR - 1, Missing.NOT_STORED, List.of()));
  }

  @Test
  void aRestoreThatFillsTheDisksGivesTheirRoomBack() throws Exception {
    MemoryCluster old = found(START, MONTH_MS);
    publish(old, 3 * HOUR, 1);
    old.backUpTo(folder);
    MemoryCluster heir = heirAt(old.next());
    heir.stores.limit(Context.RESTORED_LOG, 5);
    heir.beforeRequest = heir::settle;

    assertThatThrownBy(() -> heir.restoreFrom(folder)).hasMessageContaining("--results-only");

    heir.settle();
    assertThat(heir.stores.logs.firstIndex(Context.RESTORED_LOG).join()).isEqualTo(5);
    assertThat(heir.restoreFrom(folder, "--results-only").path("results").asLong())
        .isEqualTo(3 * HOUR);
  }

  @Test
  void aRestoreThatAnotherHasReplacedFails() throws Exception {
    backUpOnlyADayAfter(0);
    Path damaged = Folders.copy(folder, elsewhere.resolve("damaged"));
    Files.delete(Folders.filesIn(damaged.resolve("history")).get(0));
    MemoryCluster heir = heirAt(START + 30 * HOUR);
    MemoryCluster otherNode = closedLater(heir.withAnotherPublisher());
    FutureTask<JsonNode> other =
        new FutureTask<>(
            () -> {
              otherNode.restart();
              JsonNode restored = otherNode.restoreFrom(damaged, "--skip-damaged");
              heir.restart();
              return restored;
            });
    AtomicInteger requests = new AtomicInteger();
    heir.restart();
    heir.beforeRequest =
        () -> {
          if (requests.incrementAndGet() == 20) {
            other.run();
          }
        };

    assertThatThrownBy(() -> heir.restoreFrom(folder)).hasMessageContaining("has replaced");
    assertThat(other.get().path("without_summaries")).hasSize(1);
  }

  @Test
  @Tag("slow")
  void summariesAndResultsThatExceedAnEntryAreRestored() throws Exception {
    SplittableRandom dice = new SplittableRandom(1);
    byte[] noise = new byte[LogStore.MAX_ENTRY_BYTES];
    dice.nextBytes(noise);
    MemoryCluster old = found(START, MONTH_MS);
    old.publish(
        Base64.getEncoder().encodeToString(noise),
        shard -> {
          for (int i = 0; i < 4096 * 3000; i++) {
            shard.add(
                "shop", "r".repeat(120) + i / 3000, (long) Math.pow(10, dice.nextDouble(2, 9.55)));
          }
        });
    old.publish(1);
    byte[] answer = old.api.get("/v1/summary?from=" + START + "&to=" + START);
    assertThat(requireNonNull(Json.read(answer, StoredSummary.class).summary()).length)
        .isGreaterThan(LogStore.MAX_ENTRY_BYTES);
    old.backUpTo(folder);
    MemoryCluster heir = heirAt(START + HOUR);

    heir.restoreFrom(folder);

    assertThat(eventsOfFirstHours(heir, 1)).isEqualTo(4096 * 3000 + 1);
  }
}
