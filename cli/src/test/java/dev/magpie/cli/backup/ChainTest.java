package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.MemoryCluster.MONTH_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.Slo;
import dev.magpie.protocol.ViewDefinition;
import dev.magpie.summary.LateEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a cluster knows about its past reaches the next one, and the one after that. */
class ChainTest extends MemoryClusters {
  /** The first cluster counts until window 5, and the second begins with window 4. */
  private MemoryCluster secondCluster() throws Exception {
    MemoryCluster first = found(START, MONTH_MS);
    for (int run = 0; run < 3; run++) {
      publish(first, 2, 100);
      first.backUpTo(folder);
    }
    publish(first, 1, 0);
    first.backUpTo(folder);
    MemoryCluster second = found(START + 4, MONTH_MS);
    publish(second, 8, 1);
    return second;
  }

  private MemoryCluster heirOf(MemoryCluster cluster, long lapse) throws Exception {
    Path backup = elsewhere.resolve("of-" + cluster.firstWindow);
    cluster.backUpTo(backup);
    MemoryCluster heir = heirAt(cluster.next() + lapse);
    heir.restoreFrom(backup);
    return heir;
  }

  private void damage(String kind, long from) throws IOException {
    for (Path file : Folders.filesIn(folder.resolve(kind))) {
      if (file.getFileName().toString().startsWith(from + "-")) {
        Files.writeString(file, "damaged");
      }
    }
  }

  private static Rollup firstHoursOf(MemoryCluster cluster) throws IOException {
    return cluster.api.rollup(START, START + 3 * HOUR - 1);
  }

  @Test
  void marksAndGapsReachTheThirdClusterAndTheFourth() throws Exception {
    MemoryCluster second = secondCluster();
    second.backUpTo(elsewhere.resolve("of-" + second.firstWindow));
    second.restoreFrom(folder);

    MemoryCluster third = heirOf(second, 2);
    publish(third, 27 * HOUR, 1);
    MemoryCluster fourth = heirOf(third, 0);

    for (MemoryCluster cluster : List.of(third, fourth)) {
      Rollup rollup = cluster.api.rollup(START, START + 5 * HOUR - 1);
      assertThat(rollup.cutShort()).containsExactly(new Windows(START + 4, START + 5));
      assertThat(rollup.missing())
          .containsExactly(new Missing(START + 12, START + 13, Missing.LOST, List.of()));
    }
  }

  @Test
  void windowsThatWereDamagedAtTheBackupsBeginningStayLost() throws Exception {
    MemoryCluster second = secondCluster();
    for (String kind : List.of("results", "summaries", "history")) {
      damage(kind, START);
    }

    assertThat(second.restoreFrom(folder, "--skip-damaged").at("/lost/0/from").asLong())
        .isEqualTo(START);

    for (MemoryCluster cluster : List.of(second, heirOf(second, 0))) {
      assertThat(firstHoursOf(cluster).missing())
          .containsExactly(new Missing(START, START + 1, Missing.LOST, List.of()));
      assertThat(cluster.api.rollup(START + 1, START + 2).missing())
          .containsExactly(new Missing(START + 1, START + 1, Missing.LOST, List.of()));
      assertThatThrownBy(() -> cluster.api.result(START + 1))
          .isInstanceOfSatisfying(Refusal.class, it -> assertThat(it.gone()).isEqualTo(Gone.LOST));
      Path backup = elsewhere.resolve("of-" + cluster.firstWindow);
      assertThat(cluster.backUpTo(backup).at("/lost/0/from").asLong()).isEqualTo(START);
    }
  }

  @Test
  void theSharedTimeIsMarkedByItsSummariesIfItsResultsAreDamaged() throws Exception {
    MemoryCluster second = secondCluster();
    damage("results", START + 4);
    damage("results", START + 6);

    second.restoreFrom(folder, "--skip-damaged");

    for (MemoryCluster cluster : List.of(second, heirOf(second, 0))) {
      assertThat(firstHoursOf(cluster).cutShort())
          .containsExactly(new Windows(START + 4, START + 5));
    }
  }

  @Test
  void aSharedWindowOfWhichNothingIsLeftIsMarkedWithAllThatItsLateEventsMayBelongTo()
      throws Exception {
    MemoryCluster second = secondCluster();
    damage("results", START + 4);
    damage("summaries", START + 4);

    second.restoreFrom(folder, "--skip-damaged");

    assertThat(firstHoursOf(second).cutShort()).containsExactly(new Windows(START, START + 5));
  }

  @Test
  void aSharedTimeOfWhichOnlyTheHoursAreLeftIsMarkedByThose() throws Exception {
    MemoryCluster first = found(START, MONTH_MS);
    publish(first, HOUR, 100);
    first.backUpTo(folder);
    first.late = List.of(new LateEvents.Key(START + 1, "shop-0"));
    first.publish(100);
    first.late = List.of();
    publish(first, 2 * HOUR - 1, 0);
    first.backUpTo(folder);
    damage("results", START + HOUR);
    damage("summaries", START + HOUR);
    MemoryCluster second = found(START + HOUR, MONTH_MS);
    publish(second, 2 * HOUR, 1);

    second.restoreFrom(folder, "--skip-damaged");

    assertThat(firstHoursOf(second).cutShort())
        .containsExactly(new Windows(START + 1, START + 1), new Windows(START + 4, START + 7));
  }

  @Test
  void aManifestWhoseMarksWereChangedIsDamaged() throws Exception {
    MemoryCluster second = secondCluster();
    second.restoreFrom(folder);
    second.backUpTo(elsewhere);
    Path manifest = elsewhere.resolve("backup.json");
    Files.writeString(manifest, Files.readString(manifest).replace("\"past\"", "\"pest\""));

    assertThatThrownBy(() -> heirAt(second.next()).restoreFrom(elsewhere))
        .hasMessageContaining("is damaged");
  }

  private static void define(MemoryCluster cluster, String name, long underUs, String... merchants)
      throws IOException {
    Map<String, ?> objective =
        Map.of("under_us", underUs, "target", 0.99, "period_ms", MONTH_MS, "merchants", merchants);
    cluster.api.send("PUT", "/v1/slos/" + name, Json.toBytes(objective));
  }

  private static List<Long> firstWindowsOf(MemoryCluster cluster) throws IOException {
    return cluster.api.slos().slos().stream().map(Slo.Listed::since).sorted().toList();
  }

  @Test
  void anObjectiveKeepsItsFirstWindowThoughItWasSetBeforeTheRestore() throws Exception {
    MemoryCluster first = found(START, MONTH_MS);
    define(first, "same", 1000);
    define(first, "changed", 2000);
    publish(first, HOUR, 1);
    first.backUpTo(folder);
    MemoryCluster second = found(START + HOUR, MONTH_MS);
    define(second, "same", 1000);
    define(second, "changed", 3000);
    publish(second, HOUR, 1);

    second.restoreFrom(folder);

    for (MemoryCluster cluster : List.of(second, heirOf(second, 1))) {
      assertThat(firstWindowsOf(cluster)).containsExactly(START, START + HOUR);
    }
  }

  @Test
  void anObjectivesMerchantsThatAreLeftOutAreNamed() throws Exception {
    MemoryCluster first = found(START, MONTH_MS);
    define(first, "fast", 1000, "a", "b");
    publish(first, HOUR, 1);
    first.backUpTo(folder);
    MemoryCluster second = heirAt(START + HOUR);
    define(second, "fast", 1000, "b", "c");

    Definitions outcome =
        Definitions.restore(
            new ClusterApi(List.of(second.api.url())),
            BackupFolder.open(new FolderPlace(folder)).views());

    assertThat(outcome.displaced()).containsExactly("the merchants of the objective fast");
    assertThat(firstWindowsOf(second)).containsExactly(START);
  }

  @Test
  void theContentsHaveNoFieldThatWouldSpoilTheLastReleasesChecksum() throws Exception {
    MemoryCluster cluster = found(START, MONTH_MS);
    define(cluster, "fast", 1000);
    publish(cluster, 1, 1);
    define(cluster, "fast", 2000);
    cluster.backUpTo(folder);

    BackupFolder backup = BackupFolder.open(new FolderPlace(folder));
    assertThat(backup.views().get(0).former()).hasSize(1);
    assertThat(Json.MAPPER.valueToTree(backup.contents()).toString()).doesNotContain("former");
  }

  @Test
  void aDefinitionThatDoesNotFitIsNamedAndALaterRunBringsIt() throws Exception {
    MemoryCluster first = found(START, MONTH_MS);
    define(first, "old", 1000);
    publish(first, HOUR, 1);
    first.backUpTo(folder);
    MemoryCluster second = heirAt(START + HOUR);
    for (int i = 0; i < ViewDefinition.MAX_COUNT; i++) {
      define(second, "own-" + i, 2000 + i);
    }

    assertThatThrownBy(() -> second.restoreFrom(folder)).hasMessageContaining("the objective old");
    assertThat(eventsOfFirstHours(second, 1)).isEqualTo(HOUR);

    second.api.removeSlo("own-0");
    second.restoreFrom(folder);
    assertThat(firstWindowsOf(second)).startsWith(START);
  }
}
