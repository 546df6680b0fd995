package dev.magpie.archive;

import static dev.magpie.archive.MadeUpCluster.FIRST;
import static dev.magpie.archive.MadeUpCluster.LAST;
import static dev.magpie.archive.MadeUpCluster.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.archive.MadeUpCluster.Row;
import dev.magpie.archive.store.FolderStore;
import dev.magpie.archive.store.Store;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("NullAway.Init")
class ExporterTest {
  private static final long EVERY_MS = 60_000;

  /** With it, files end at other windows than with the usual period. */
  private static final long OTHER_EVERY_MS = 20_000;

  private final MadeUpCluster cluster = new MadeUpCluster();
  private final List<String> failures = new CopyOnWriteArrayList<>();
  private final Exporter.Listener listener =
      new Exporter.Listener() {
        @Override
        public void listed(Manifest manifest) {}

        @Override
        public void failed(String what, IOException failure) {
          failures.add(what);
        }
      };
  @TempDir Path dir;

  private interface Trial {
    void run(Path folder, int step) throws Exception;
  }

  /** One run of an exporter, a group after the other. */
  private void export(Store store, long everyMs, long last) throws IOException {
    Archive archive = Archive.openOrBegin(store, "c1", LAYOUT, FIRST);
    for (int group = 0; group < LAYOUT.groups(); group++) {
      GroupExport export = new GroupExport(archive, cluster, group, everyMs);
      try {
        while (export.next() <= last) {
          assertThat(export.step(cluster.latest, last)).isPresent();
        }
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }
  }

  private void exportAll() throws IOException {
    export(new FolderStore(dir), EVERY_MS, LAST);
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

  private List<String> faultsIn(Path folder) throws Exception {
    List<String> faults = new ArrayList<>();
    Archive archive = Archive.open(new FolderStore(folder), "c1", LAYOUT).orElseThrow();
    boolean ok = new ArchiveCheck(archive, cluster, faults::add).run(FIRST, LAST, at -> {}).ok();
    assertThat(ok).isEqualTo(faults.isEmpty());
    return faults;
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
    Archive.openOrBegin(new FolderStore(dir), "c1", LAYOUT, FIRST);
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
    Archive archive = Archive.openOrBegin(new FolderStore(dir), "c1", LAYOUT, FIRST);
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
    Archive.openOrBegin(new FolderStore(dir), "c1", LAYOUT, yearAgo);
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
  void theCheckFindsDamageAndWrongCounts() throws Exception {
    export(new FolderStore(dir), OTHER_EVERY_MS, LAST - 1);
    List<Path> files = Judge.filesIn(dir.resolve("events"));
    byte[] bytes = Files.readAllBytes(files.get(0));
    bytes[10] ^= 1;
    Files.write(files.get(0), bytes);
    Files.delete(files.get(1));
    Files.delete(dir.resolve("manifests/g1/2027-01-09/%012d.json".formatted(FIRST + 5)));
    cluster.save(0, FIRST, List.of(new Event(LAYOUT.startOf(FIRST), "m", "r", 1)));
    assertThat(String.join("\n", faultsIn(dir)))
        .contains(
            FIRST + "-g0.parquet is not as its manifest says",
            "lacks events/date=2027-01-08/hour=23/" + FIRST + "-g1.parquet",
            "no manifest of group 1 covers windows " + (FIRST + 5) + " to " + (FIRST + 6),
            "window " + FIRST + " has ",
            "not all groups are exported beyond window " + (LAST - 1));
  }

  @Test
  void aPlaceThatIsNotSafeIsRefused() throws Exception {
    exportAll();
    Store folder = new FolderStore(dir);
    assertThatThrownBy(() -> Archive.openOrBegin(folder, "c2", LAYOUT, FIRST))
        .hasMessageContaining("another cluster");
    Store overwriting =
        new WatchedStore(folder, step -> {}) {
          @Override
          public boolean putIfAbsent(String name, byte[] bytes) {
            return true;
          }
        };
    assertThatThrownBy(() -> Archive.openOrBegin(overwriting, "c1", LAYOUT, FIRST))
        .hasMessageContaining("If-None-Match");
    Files.delete(dir.resolve("archive.json"));
    assertThatThrownBy(() -> Archive.openOrBegin(folder, "c1", LAYOUT, FIRST + 1))
        .hasMessageContaining("has events but no archive.json");
  }
}
