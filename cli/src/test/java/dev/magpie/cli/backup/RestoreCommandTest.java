package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.MemoryCluster.HOUR_MS;
import static dev.magpie.cli.backup.MemoryCluster.MONTH_MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Series;
import dev.magpie.protocol.StoredSummary;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.summary.Doubts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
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
  void doubtfulSpansAreRestoredOnlyWhenThereIsNoWayBack() throws Exception {
    MemoryCluster old = found(START, MONTH_MS);
    Doubts.Recorder doubts = new Doubts.Recorder();
    doubts.add("eu", "shop-0", "api-1");
    old.doubts = doubts.summarize();
    publish(old, HOUR, 1);
    old.backUpTo(folder);
    MemoryCluster heir = heirAt(START + 2 * HOUR);

    heir.format = 9;
    assertThatThrownBy(() -> heir.restoreFrom(folder)).hasMessageContaining("upgrade --finalize");
    heir.format = 10;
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
      value = "The old cluster has kept only the hour's summary, which cannot be split",
      withExceptions = IllegalArgumentException.class)
  void aBusySharedHourIsRestoredThoughTheFirstBackupCameADayLater() throws Exception {
    backUpOnlyADayAfter(7);

    assertSharedHourIsRestored();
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
