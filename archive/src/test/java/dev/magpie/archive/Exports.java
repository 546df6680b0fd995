package dev.magpie.archive;

import static dev.magpie.archive.MadeUpCluster.FIRST;
import static dev.magpie.archive.MadeUpCluster.LAST;
import static dev.magpie.archive.MadeUpCluster.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.archive.store.FolderStore;
import dev.magpie.archive.store.Store;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

/** For tests that export a made-up cluster to a folder. */
@SuppressWarnings("NullAway.Init")
abstract class Exports {
  static final long EVERY_MS = 60_000;

  /** With it, files end at other windows than with the usual period. */
  static final long OTHER_EVERY_MS = 20_000;

  final MadeUpCluster cluster = new MadeUpCluster();
  @TempDir Path dir;

  /** One run of an exporter, a group after the other. */
  void export(Store store, long everyMs, long last) throws IOException {
    Archive archive = Archive.openOrBegin(store, "c1", LAYOUT, Beginning.at(FIRST));
    for (int group = 0; group < LAYOUT.groups(); group++) {
      GroupExport export = new GroupExport(archive, cluster, group, everyMs);
      export.resume();
      try {
        while (export.next() <= last) {
          assertThat(export.step(cluster.latest, last)).isPresent();
        }
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }
  }

  void exportAll() throws IOException {
    export(new FolderStore(dir), EVERY_MS, LAST);
  }

  List<String> faultsIn(Path folder) throws Exception {
    return faultsIn(new FolderStore(folder));
  }

  List<String> faultsIn(Store store) throws Exception {
    List<String> faults = new ArrayList<>();
    Archive archive = Archive.open(store, "c1", LAYOUT).orElseThrow();
    ArchiveCheck check = new ArchiveCheck(archive, cluster, Counter::new, faults::add);
    assertThat(check.run(FIRST, LAST, at -> {}).ok()).isEqualTo(faults.isEmpty());
    return faults;
  }

  /** The made-up results claim only a count. */
  static final class Counter implements ArchiveCheck.Judge {
    private long lacking;

    Counter(WindowResult result) {
      lacking = result.events();
    }

    @Override
    public void accept(Row row) {
      lacking--;
    }

    @Override
    public List<String> violations() {
      return lacking == 0 ? List.of() : List.of(lacking + " are lacking");
    }
  }
}
