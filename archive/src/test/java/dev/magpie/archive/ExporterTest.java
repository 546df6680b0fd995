package dev.magpie.archive;

import static dev.magpie.archive.MadeUpCluster.FIRST;
import static dev.magpie.archive.MadeUpCluster.LAST;
import static dev.magpie.archive.MadeUpCluster.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.ByteSource;
import dev.magpie.archive.MadeUpCluster.Row;
import dev.magpie.archive.store.FolderStore;
import dev.magpie.archive.store.Store;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExporterTest extends Exports {
  private final List<String> failures = new CopyOnWriteArrayList<>();
  private final Exporter.Listener listener =
      new Exporter.Listener() {
        @Override
        public void listed(Manifest manifest) {}

        @Override
        public void failed(String what, Throwable failure) {
          failures.add(what);
        }
      };

  private interface Trial {
    void run(Path folder, int step) throws Exception;
  }

  private void atEachStep(Trial trial) throws Exception {
    WatchedStore counted = new WatchedStore(new FolderStore(dir.resolve("count")), step -> {});
    export(counted, EVERY_MS, LAST);
    assertThat(counted.steps.get()).isGreaterThan(40);
    for (int step = 0; step < counted.steps.get(); step++) {
      Path folder = dir.resolve("step-" + step);
      trial.run(folder, step);
      Judge.assertHolds(folder, cluster.rows);
      assertThat(faultsIn(folder)).isEmpty();
    }
  }

  private List<Row> rowsWhere(Predicate<Row> test) {
    return cluster.rows.stream().filter(test).toList();
  }

  private List<Contents> contentsOf(int group) throws IOException {
    return Judge.manifestsIn(dir).stream()
        .map(Manifest::contents)
        .filter(contents -> contents.group() == group)
        .toList();
  }

  private List<Contents.Gap> gapsOf(int group) throws IOException {
    return contentsOf(group).stream().flatMap(contents -> contents.missing().stream()).toList();
  }

  private static Store failingAt(Path folder, int failing) {
    return new WatchedStore(
        new FolderStore(folder),
        step -> {
          if (step == failing) {
            throw new IOException("killed");
          }
        });
  }

  @Test
  @Tag("slow")
  void aRunThatEndsAtAnyStepIsFinishedByOneWithOtherOptions() throws Exception {
    atEachStep(
        (folder, step) -> {
          assertThatThrownBy(() -> export(failingAt(folder, step), EVERY_MS, LAST))
              .hasMessage("killed");
          export(new FolderStore(folder), OTHER_EVERY_MS, LAST);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 12})
  @Tag("slow")
  void anExporterThatIsPausedAtAnyStepIsOvertakenByAnother(int rivalsWindows) throws Exception {
    atEachStep(
        (folder, pause) -> {
          WatchedStore.Hook rival =
              step -> {
                if (step == pause) {
                  export(new FolderStore(folder), OTHER_EVERY_MS, FIRST + rivalsWindows - 1);
                }
              };
          export(new WatchedStore(new FolderStore(folder), rival), EVERY_MS, LAST);
        });
  }

  @Test
  void exportersShareTheGroupsAndOutlastAFailingStoreWhileWindowsAreStillToCome() throws Exception {
    Archive.openOrBegin(new FolderStore(dir), "c1", LAYOUT, Beginning.at(FIRST));
    cluster.latest = FIRST + 6;
    // The first loses the answer to a file's write, and the second that to a manifest's.
    for (int group = 0; group < 2; group++) {
      Archive archive = Archive.open(failingAt(dir, 5 + 2 * group), "c1", LAYOUT).orElseThrow();
      Exporter exporter = new Exporter(archive, cluster, List.of(group), EVERY_MS, listener);
      exporter.run(LAST, progress -> cluster.latest = LAST);
      assertThat(exporter.progress().windowsBehind()).isZero();
    }
    assertThat(failures).containsExactly("group 0", "group 1");
    Judge.assertHolds(dir, cluster.rows);
  }

  @Test
  @Tag("slow")
  void theLagGrowsWhileTheClusterCannotBeReached() throws Exception {
    cluster.latest = FIRST - 1;
    Archive archive = Archive.openOrBegin(new FolderStore(dir), "c1", LAYOUT, Beginning.at(FIRST));
    Exporter exporter = new Exporter(archive, cluster, List.of(0), EVERY_MS, listener);
    cluster.cutOff = true;
    List<Long> lagsMs = new CopyOnWriteArrayList<>();
    exporter.run(
        FIRST,
        progress -> {
          lagsMs.add(progress.lagMs(LAYOUT));
          if (lagsMs.size() == 3) {
            cluster.latest = LAST;
            cluster.cutOff = false;
          }
        });
    assertThat(lagsMs.get(2)).isGreaterThanOrEqualTo(2_500);
    assertThat(failures).containsExactly("the cluster", "the cluster");
  }

  @Test
  void aFileWithoutItsManifestIsListedEvenOnceItsEventsHaveExpired() throws Exception {
    export(new FolderStore(dir), EVERY_MS, FIRST);
    for (Path manifest : Judge.filesIn(dir.resolve("manifests"))) {
      Files.delete(manifest);
    }
    cluster.oldestKept = FIRST + 6;
    exportAll();
    Judge.assertHolds(dir, rowsWhere(row -> row.window() == FIRST || row.window() > FIRST + 5));
    assertThat(gapsOf(1)).containsExactly(new Contents.Gap(FIRST + 1, FIRST + 5, "expired"));
  }

  @Test
  void aYearThatHasExpiredIsOneGapAndIsFoundQuickly() throws Exception {
    long yearAgo = FIRST - 3_000_000;
    Archive.openOrBegin(new FolderStore(dir), "c1", LAYOUT, Beginning.at(yearAgo));
    cluster.oldestKept = FIRST + 1;
    cluster.lost.add(FIRST + 4);
    exportAll();
    assertThat(cluster.replays.get()).isLessThan(300);
    assertThat(gapsOf(0))
        .containsExactly(
            new Contents.Gap(yearAgo, FIRST, "expired"),
            new Contents.Gap(FIRST + 4, FIRST + 4, "an entry is lost"));
    Judge.assertHolds(dir, rowsWhere(row -> row.window() != FIRST && row.window() != FIRST + 4));
    assertThat(faultsIn(dir))
        .contains("group 1 lacks window " + (FIRST + 4) + ": an entry is lost");
  }

  @Test
  void aKeptWindowBetweenExpiredAndLostOnesIsNotSkipped() throws Exception {
    cluster.oldestKept = FIRST + 2;
    cluster.lost.add(FIRST + 3);
    exportAll();
    Judge.assertHolds(
        dir, rowsWhere(row -> row.window() >= FIRST + 2 && row.window() != FIRST + 3));
  }

  @Test
  void aFileEndsWithItsHourWhateverThePeriod() throws Exception {
    export(new FolderStore(dir), 7 * 60_000, LAST);
    Judge.assertHolds(dir, cluster.rows);
  }

  @Test
  void aWindowThatCannotBeReadYetIsNoGapAndHoldsBackNoEarlierOne() throws Exception {
    cluster.unreachable.add(FIRST + 9);
    assertThatThrownBy(this::exportAll).hasMessage("no answer");
    Judge.assertHolds(dir, rowsWhere(row -> row.group() == 0 && row.window() < FIRST + 9));
    cluster.unreachable.clear();
    exportAll();
    Judge.assertHolds(dir, cluster.rows);
  }

  @Test
  void eventsThatAPartialResultLacksAreKeptAndNamed() throws Exception {
    cluster.publishedWithoutGroup1.add(FIRST + 2);
    exportAll();
    Judge.assertHolds(dir, cluster.rows);
    assertThat(contentsOf(0)).flatMap(Contents::notInResult).isEmpty();
    assertThat(contentsOf(1)).flatMap(Contents::notInResult).containsExactly(FIRST + 2);
    assertThat(faultsIn(dir)).isEmpty();
  }

  @Test
  void moreKeysThanColumnsLoseNoLabel() throws Exception {
    Event bare = new Event(LAYOUT.startOf(FIRST + 5), "m", "r", 1);
    cluster.save(
        0,
        FIRST + 5,
        IntStream.range(0, 200)
            .mapToObj(i -> bare.describedBy(Labels.of(Map.of("k" + i, "\"" + i)), null))
            .toList());
    exportAll();
    Judge.assertHolds(dir, cluster.rows);
    assertThat(faultsIn(dir)).isEmpty();
  }

  /** Many pages, the first without any label, and more texts than one row group takes. */
  @Test
  @Tag("slow")
  void aFloodOfLongNamesComesBackWhole() throws Exception {
    Labels labels = Labels.of(Map.of("version", "v1"));
    for (int batch = 0; batch < 20; batch++) {
      List<Event> events = new ArrayList<>();
      for (int i = 10_000 * batch; i < 10_000 * (batch + 1); i++) {
        String merchant = "m".repeat(120) + (i % 10 == 0 ? i / 10 : i);
        Event bare = new Event(LAYOUT.startOf(FIRST + 5) + i % 10_000, merchant, "r", i);
        events.add(i < 70_000 ? bare : bare.describedBy(labels, null));
      }
      cluster.save(0, FIRST + 5, events);
    }
    exportAll();
    Judge.assertHolds(dir, cluster.rows);
    assertThat(faultsIn(dir)).isEmpty();
  }

  @Test
  void oldDaysMayBeDeleted() throws Exception {
    export(new FolderStore(dir), EVERY_MS, FIRST + 8);
    for (Path file : Judge.filesIn(dir)) {
      if (dir.relativize(file).toString().contains("2027-01-08")) {
        Files.delete(file);
      }
    }
    exportAll();
    Judge.assertHolds(dir, rowsWhere(row -> row.window() >= FIRST + 5));
  }

  @Test
  void aStrayFileAmongTheManifestsStopsNothing() throws Exception {
    export(new FolderStore(dir), EVERY_MS, FIRST + 3);
    Files.writeString(dir.resolve("manifests/g0/Thumbs.db"), "");
    exportAll();
    assertThat(faultsIn(dir)).isEmpty();
  }

  @Test
  void theEmptyWindowsOfALongOutageAreSkippedQuickly() throws Exception {
    long end = LAST + 100_000;
    cluster.latest = end;
    cluster.save(1, end - 9, List.of(new Event(LAYOUT.startOf(end - 9), "m", "r", 1)));
    export(new FolderStore(dir), EVERY_MS, end);
    assertThat(cluster.replays.get()).isLessThan(200);
    assertThat(Judge.manifestsIn(dir)).hasSizeLessThan(20);
    Judge.assertHolds(dir, cluster.rows);
  }

  @Test
  void besideNodesThatStateNoReasonOnlyTheWindowsThatTheyRefuseAreGaps() throws Exception {
    cluster.isOld = true;
    cluster.oldestKept = FIRST + 2;
    cluster.lost.addAll(List.of(FIRST + 3, FIRST + 4));
    exportAll();
    assertThat(gapsOf(0)).map(Contents.Gap::to).containsExactly(FIRST + 1, FIRST + 4);
    Judge.assertHolds(dir, rowsWhere(row -> row.window() == FIRST + 2 || row.window() > FIRST + 4));
  }

  @ParameterizedTest
  @ValueSource(strings = {"batch", "memory", "manifest"})
  @Tag("slow")
  void oneBadGroupStopsNoOther(String fault) throws Exception {
    export(new FolderStore(dir), EVERY_MS, FIRST);
    Path manifest = Judge.filesIn(dir.resolve("manifests/g0")).get(0);
    byte[] sound = Files.readAllBytes(manifest);
    if (fault.equals("manifest")) {
      Files.writeString(manifest, "{");
    }
    cluster.onTheWay =
        saved -> {
          if (LAYOUT.rowStartOf(saved.batch().id().source()) == 1) {
            return saved;
          } else if (fault.equals("memory")) {
            throw new OutOfMemoryError();
          }
          throw new IllegalArgumentException("a batch cannot be read");
        };
    // So that the sound group still has work when the other has given up.
    cluster.latest = FIRST + 6;
    Archive archive = Archive.openOrBegin(new FolderStore(dir), "c1", LAYOUT, Beginning.at(FIRST));
    Exporter exporter = new Exporter(archive, cluster, List.of(0, 1), EVERY_MS, listener);

    assertThatThrownBy(
            () ->
                exporter.run(LAST, now -> cluster.latest = failures.size() < 5 ? FIRST + 6 : LAST))
        .isInstanceOf(ExecutionException.class);

    assertThat(failures).containsOnly("group 0");
    Files.write(manifest, sound);
    Judge.assertHolds(dir, rowsWhere(row -> row.group() == 1 || row.window() == FIRST));
  }

  private Beginning beginningWithRetentionOf(long windows) throws Exception {
    ClusterSettings settings =
        new ClusterSettings(LAYOUT, "auto", "auto", 0, 1, windows * LAYOUT.windowMs());
    return Beginning.of(cluster, settings, failures::add);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewArchiveBeginsWhereTheEventsDo(boolean isOld) throws Exception {
    cluster.isOld = isOld;
    cluster.first = LAST - 1000;
    cluster.oldestResult = LAST;
    // They are young, or older than the retention since the cluster was down.
    assertThat(beginningWithRetentionOf(1_000_000).window()).isEqualTo(cluster.first);
    assertThat(beginningWithRetentionOf(100).window()).isEqualTo(cluster.first);
    cluster.oldestKept = LAST - 200;
    assertThat(beginningWithRetentionOf(100).window()).isEqualTo(LAST - 200);
    assertThat(failures).isEmpty();

    cluster.oldestKept = LAST - 105;
    cluster.longerInGroup1 = 25;
    assertThat(beginningWithRetentionOf(100)).isEqualTo(Beginning.at(LAST - 90));
    assertThat(failures).singleElement().asString().contains((LAST - 130) + " to " + (LAST - 91));
    cluster.oldestKept = LAST - 5;
    cluster.longerInGroup1 = 0;
    assertThat(beginningWithRetentionOf(5).window()).isEqualTo(LAST - 4);
  }

  @Test
  void aRetentionThatWasRaisedMakesNoGap() throws Exception {
    cluster.oldestKept = FIRST + 3;
    assertThat(beginningWithRetentionOf(1_000_000)).isEqualTo(Beginning.at(FIRST + 3));
  }

  @Test
  void aGroupThatWasDownBeginsEarlierThanTheOthers() throws Exception {
    cluster.first = 0;
    cluster.oldestKept = LAST - 4;
    cluster.longerInGroup1 = 7;
    Archive.openOrBegin(new FolderStore(dir), "c1", LAYOUT, beginningWithRetentionOf(4));

    exportAll();

    Judge.assertHolds(dir, rowsWhere(row -> row.group() == 1 || row.window() >= LAST - 4));
    assertThat(gapsOf(0)).containsExactly(new Contents.Gap(FIRST, LAST - 5, "expired"));
    assertThat(faultsIn(dir)).isEmpty();
  }

  /** Both groups keep the same, or group 0 keeps less. Then group 1 loses two windows. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void eventsThatExpireAfterTheArchiveBeganAreAGap(int lessInGroup0) throws Exception {
    cluster.first = 0;
    cluster.oldestKept = FIRST + lessInGroup0;
    cluster.longerInGroup1 = lessInGroup0;
    Archive.openOrBegin(new FolderStore(dir), "c1", LAYOUT, beginningWithRetentionOf(4));
    cluster.longerInGroup1 = lessInGroup0 - 2L;

    exportAll();

    assertThat(gapsOf(1)).containsExactly(new Contents.Gap(FIRST, FIRST + 1, "expired"));
    assertThat(faultsIn(dir)).anyMatch(fault -> fault.startsWith("group 1 lacks"));
    assertThat(faultsIn(dir)).noneMatch(fault -> fault.startsWith("group 0 lacks"));
  }

  @Test
  void aLostWindowIsAGapEvenBeforeItsGroupsLateBeginning() throws Exception {
    Beginning late = new Beginning(FIRST, Map.of(0, FIRST + 5));
    Archive.openOrBegin(new FolderStore(dir), "c1", LAYOUT, late);
    cluster.lost.add(FIRST);

    exportAll();

    assertThat(faultsIn(dir)).contains("group 0 lacks window " + FIRST + ": an entry is lost");
  }

  @Test
  void aLostWindowDoesNotMoveTheBeginning() throws Exception {
    cluster.lost.add(FIRST);
    for (boolean isOld : List.of(false, true)) {
      cluster.isOld = isOld;
      assertThat(beginningWithRetentionOf(100).window()).isEqualTo(FIRST);
    }
  }

  @Test
  void aPlaceThatIsNotSafeIsRefused() throws Exception {
    exportAll();
    Store folder = new FolderStore(dir);
    assertThatThrownBy(() -> Archive.openOrBegin(folder, "c2", LAYOUT, Beginning.at(FIRST)))
        .hasMessageContaining("another cluster");
    Store overwriting =
        new WatchedStore(folder, step -> {}) {
          @Override
          public boolean putIfAbsent(String name, ByteSource bytes) {
            return true;
          }
        };
    assertThatThrownBy(() -> Archive.openOrBegin(overwriting, "c1", LAYOUT, Beginning.at(FIRST)))
        .hasMessageContaining("If-None-Match");
    Files.delete(dir.resolve("archive.json"));
    assertThatThrownBy(() -> Archive.openOrBegin(folder, "c1", LAYOUT, Beginning.at(FIRST + 1)))
        .hasMessageContaining("has events but no archive.json");
  }
}
