package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.MemoryCluster.MONTH_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a run of the backup fetches, keeps and drops. */
class BackupTest extends MemoryClusters {
  /** Magpie 0.4.0 wrote it during {@link #withAPastThatGrew}. Never write it again. */
  private static final Path OF_0_4_0 = Path.of("src/test/resources/backup-0.4.0");

  private interface Backup {
    void run(MemoryCluster cluster) throws Exception;
  }

  /**
   * Three hours with one event a window, restored after the first backup. Then a gap of two
   * windows, and ten with 100 events each, of which two were lost during that backup.
   */
  private MemoryCluster withAPastThatGrew(Backup backup) throws Exception {
    MemoryCluster first = found(START, MONTH_MS);
    publish(first, 3 * HOUR, 1);
    first.backUpTo(elsewhere);
    MemoryCluster second = found(START + 14, MONTH_MS);
    publish(second, 7, 100);
    second.lose(START + 17, START + 19);
    backup.run(second);
    second.restoreFrom(elsewhere);
    second.stores.bringBack();
    publish(second, 3, 100);
    backup.run(second);
    return second;
  }

  private void assertRestores(Path backup, long results, long events) throws Exception {
    MemoryCluster heir = heirAt(START + 100 * HOUR);
    assertThat(heir.restoreFrom(backup).path("results").asLong()).isEqualTo(results);
    publish(heir, 27 * HOUR, 0);
    assertThat(eventsOfFirstHours(heir, 100)).isEqualTo(events);
  }

  @Test
  void itFetchesWindowsThatWereRestoredOrHaveReturnedSinceItsLastRun() throws Exception {
    withAPastThatGrew(cluster -> cluster.backUpTo(folder));

    assertRestores(folder, 22, 1012);
  }

  @Test
  void aFolderOfTheLastReleaseRestoresAndGetsItsGapsFilled() throws Exception {
    Path old = Folders.copy(OF_0_4_0, folder.resolve("old"));
    assertRestores(old, 8, 800);

    withAPastThatGrew(cluster -> {}).backUpTo(old);

    assertRestores(old, 22, 1012);
  }

  @Test
  void theHistoryGetsWindowsThatExpiredBeforeTheirHourEnded() throws Exception {
    MemoryCluster cluster = found(START, WINDOW_MS);
    for (int i = 0; i < HOUR + 1; i++) {
      cluster.publish(100);
      cluster.backUpTo(folder);
    }
    publish(cluster, 27 * HOUR, 1);
    cluster.backUpTo(folder);

    assertRestores(folder, 7, 502);
    publish(cluster, 28 * 24 * HOUR, 1);
    cluster.backUpTo(folder);
    assertThat(Folders.filesIn(folder.resolve("summaries"))).hasSizeGreaterThan(HOUR + 1);
    publish(cluster, 31 * 24 * HOUR, 1);
    cluster.backUpTo(folder);
    assertThat(Folders.filesIn(folder.resolve("summaries"))).hasSize(1);
  }

  @Test
  void itHasBothSetsIfOneCameBackWhileAnotherWasLost() throws Exception {
    MemoryCluster cluster = found(START, MONTH_MS);
    publish(cluster, 2, 100);
    cluster.lose(START, START + 1);
    publish(cluster, HOUR - 2, 100);
    publish(cluster, 2 * HOUR, 0);
    cluster.backUpTo(folder);
    cluster.stores.bringBack();
    cluster.lose(START + 2, START + 3);
    publish(cluster, 1, 0);
    cluster.backUpTo(folder);

    MemoryCluster heir = heirAt(START + 100 * HOUR);
    heir.restoreFrom(folder);
    assertThat(eventsOfFirstHours(heir, 1)).isEqualTo(100 * HOUR);
  }

  @Test
  void aRunThatFindsNothingNewChangesNothing() throws Exception {
    MemoryCluster cluster = withAPastThatGrew(each -> each.backUpTo(folder));
    String manifest = Files.readString(folder.resolve("backup.json"));

    cluster.backUpTo(folder);

    assertThat(folder.resolve("backup.json")).hasContent(manifest);
  }

  @Test
  void damagedHistoryIsMendedEvenIfTheClusterNowFoldsItOtherwise() throws Exception {
    MemoryCluster cluster = withAPastThatGrew(each -> {});
    publish(cluster, HOUR, 0);
    cluster.backUpTo(folder);
    publish(cluster, 27 * HOUR, 1);
    for (Path file : Folders.filesIn(folder.resolve("history"))) {
      Files.writeString(file, "damaged");
    }

    cluster.backUpTo(folder);

    assertRestores(folder, 22 + 28 * HOUR, 1012 + 27 * HOUR);
  }

  @Test
  void windowsThatCannotBeReadAreNamedForAsLongAsAnHeirMayNeedThem() throws Exception {
    MemoryCluster cluster = found(START, MONTH_MS);
    publish(cluster, HOUR, 100);
    cluster.backUpTo(folder);
    publish(cluster, 27 * HOUR, 1);
    Path file = Folders.filesIn(folder.resolve("summaries")).get(0);
    Path aside = Files.move(file, elsewhere.resolve("aside"));

    assertThatThrownBy(() -> cluster.backUpTo(folder)).hasMessageContaining(file + " is missing");

    Files.move(aside, file);
    MemoryCluster heir = heirAt(START + 2);
    heir.restoreFrom(folder);
    assertThat(eventsOfFirstHours(heir, 1)).isEqualTo(200);

    // Once it is outdated, it is not missed.
    Files.delete(file);
    publish(cluster, 31 * 24 * HOUR, 1);
    cluster.backUpTo(folder);
    assertThat(heirAt(cluster.next()).restoreFrom(folder).path("without_summaries")).isEmpty();
  }

  @Test
  void theLast25HoursWithEventsStayThoughIdleHoursLieBetweenThem() throws Exception {
    MemoryCluster cluster = found(START, MONTH_MS);
    for (int day = 0; day < 3; day++) {
      publish(cluster, HOUR, 100);
      cluster.backUpTo(folder);
      publish(cluster, 23 * HOUR, 0);
    }
    cluster.backUpTo(folder);
    publish(cluster, 31 * 24 * HOUR, 0);
    cluster.backUpTo(folder);

    MemoryCluster heir = heirAt(START + 2);
    heir.restoreFrom(folder);
    assertThat(eventsOfFirstHours(heir, 1)).isEqualTo(200);
  }

  @Test
  void anHourThatWasMendedAfterABackupIsRestoredAsMended() throws Exception {
    MemoryCluster cluster = found(START, MONTH_MS);
    publish(cluster, 2, 100);
    cluster.lose(START, START + 1);
    publish(cluster, 2 * HOUR - 2, 100);
    cluster.backUpTo(folder);
    cluster.stores.bringBack();
    publish(cluster, 20 * HOUR, 0);
    cluster.mendHistoryBelow(START + HOUR);
    publish(cluster, 7 * HOUR, 0);
    assertThat(eventsOfFirstHours(cluster, 1)).isEqualTo(100 * HOUR);

    cluster.backUpTo(folder);

    assertRestores(folder, 29 * HOUR, 200 * HOUR);
  }

  @Test
  void aDamagedFileStaysListedUntilAllOfItIsReplaced() throws Exception {
    MemoryCluster cluster = found(START, MONTH_MS);
    publish(cluster, 2 * HOUR, 1);
    cluster.backUpTo(folder);
    Path file = Folders.filesIn(folder.resolve("results")).get(0);
    Path copy = Files.move(file, elsewhere.resolve("copy"));
    Files.createDirectory(file);
    cluster.lose(START + 2, START + 3);

    assertThatThrownBy(() -> cluster.backUpTo(folder))
        .hasMessageContaining(file + " cannot be read");
    JsonNode rest = heirAt(START + 100).restoreFrom(folder, "--skip-damaged");
    assertThat(rest.path("results").asLong()).isEqualTo(7);

    Files.delete(file);
    Files.move(copy, file);
    assertRestores(folder, 8, 8);
  }

  @Test
  void aFileThatCannotBeReadIsNotSkippedAsDamageButIsFetchedAgain() throws Exception {
    MemoryCluster cluster = found(START, MONTH_MS);
    publish(cluster, 2 * HOUR, 1);
    cluster.backUpTo(folder);
    Path file = Folders.filesIn(folder.resolve("results")).get(0);
    Files.delete(file);
    // Even root cannot read that.
    Files.createSymbolicLink(file, file);

    assertThatThrownBy(() -> heirAt(START + 100).restoreFrom(folder, "--skip-damaged"))
        .hasMessageContaining(file + " cannot be read");

    cluster.backUpTo(folder);
    assertRestores(folder, 8, 8);
  }

  @Test
  void aSummaryThatTheClusterRefusesIsNamedAndHoldsUpNoOther() throws Exception {
    MemoryCluster cluster = found(START, MONTH_MS);
    publish(cluster, HOUR - 1, 1);
    cluster.backUpTo(folder);
    Files.delete(Folders.filesIn(folder.resolve("summaries")).get(0));
    cluster.restart();
    cluster.stores.refuse(Context.RESULTS_LOG, 1, Refusal.invalid("from", "is refused"));

    assertThatThrownBy(() -> cluster.backUpTo(folder))
        .hasMessageContainingAll(
            "did not give the summaries of", "(windows %d to %<d)".formatted(START + 1));
    JsonNode rest = heirAt(START + 100).restoreFrom(folder, "--skip-damaged");
    assertThat(rest.path("summaries").asLong()).isEqualTo(2);
    assertThat(rest.at("/without_summaries/0/from").asLong()).isEqualTo(START + 1);
  }

  @Test
  @Tag("slow")
  void aPastWithMoreRegionsThanOneAnswerMayHaveIsBackedUp() throws Exception {
    MemoryCluster cluster = found(START, MONTH_MS);
    for (int hour = 0; hour < 6; hour++) {
      String prefix = hour + "-";
      cluster.publish(
          "",
          shard -> {
            for (int region = 0; region < 4000; region++) {
              shard.add("shop", prefix + region, 1000);
            }
          });
      publish(cluster, HOUR - 1, 0);
    }
    cluster.backUpTo(folder);

    MemoryCluster heir = heirAt(START + 100);
    assertThat(heir.restoreFrom(folder).path("without_summaries")).isEmpty();
    assertThat(eventsOfFirstHours(heir, 4)).isEqualTo(16_000);
  }

  @Test
  @Tag("slow")
  void historyThatIsOlderThanTheLongestRangeIsBackedUp() throws Exception {
    MemoryCluster first = found(START, MONTH_MS);
    publish(first, HOUR, 1);
    first.backUpTo(elsewhere);
    MemoryCluster second = heirAt(START + 402 * 24 * HOUR);
    second.restoreFrom(elsewhere);

    second.backUpTo(folder);

    MemoryCluster third = heirAt(second.next());
    third.restoreFrom(folder);
    assertThat(eventsOfFirstHours(third, 1)).isEqualTo(HOUR);
  }

  @Test
  void aFirstHourThatTheClusterRefusesIsFoldedFromItsWindows() throws Exception {
    MemoryCluster cluster = found(START + 1, MONTH_MS);
    publish(cluster, HOUR - 1, 1);
    cluster.backUpTo(folder);
    Files.delete(Folders.filesIn(folder.resolve("history")).get(0));
    publish(cluster, 27 * HOUR, 0);
    cluster.stores.refuse(Context.HISTORY_LOG, 0, Refusal.invalid("from", "is refused"));
    cluster.restart();

    cluster.backUpTo(folder);

    assertRestores(folder, 28 * HOUR - 1, HOUR - 1);
  }

  @Test
  void aFirstRunThatFailedDoesNotSpendAClustersOnlyRestore() throws Exception {
    MemoryCluster cluster = found(START, MONTH_MS);
    publish(cluster, HOUR - 1, 1);
    cluster.stores.refuse(Context.RESULTS_LOG, 1, Refusal.invalid("from", "is refused"));
    assertThatThrownBy(() -> cluster.backUpTo(folder)).hasMessageContaining("did not give");

    assertThatThrownBy(() -> heirAt(START + 100).restoreFrom(folder))
        .hasMessageContaining("--skip-damaged");
  }

  @Test
  void aManifestThatHoldsNullIsCalledDamaged() throws Exception {
    Files.writeString(folder.resolve("backup.json"), "null");

    assertThatThrownBy(() -> BackupFolder.open(new FolderPlace(folder)))
        .hasMessageContaining("is damaged");
  }
}
