package dev.magpie.archive;

import static dev.magpie.archive.MadeUpCluster.FIRST;
import static dev.magpie.archive.MadeUpCluster.LAST;
import static dev.magpie.archive.MadeUpCluster.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.archive.store.FolderStore;
import dev.magpie.archive.store.Scratch;
import dev.magpie.archive.store.Store;
import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.SavedBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveCheckTest extends Exports {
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
    cluster.save(0, FIRST + 8, List.of(new Event(LAYOUT.startOf(FIRST + 8), "m", "r", 1)));
    assertThat(String.join("\n", faultsIn(dir)))
        .contains(
            FIRST + "-g0.parquet is not as its manifest says",
            "lacks events/date=2027-01-08/hour=23/" + FIRST + "-g1.parquet",
            "no manifest of group 1 covers windows " + (FIRST + 5) + " to " + (FIRST + 6),
            "window " + FIRST + " has ",
            "window " + (FIRST + 8) + " has rows that refute its result",
            "not all groups are exported beyond window " + (LAST - 1));
  }

  private void exportWith(UnaryOperator<Event> change) throws IOException {
    cluster.onTheWay =
        saved ->
            new SavedBatch(
                saved.open(),
                Batch.of(saved.batch().id(), saved.batch().events().stream().map(change).toList()));
    exportAll();
    cluster.onTheWay = saved -> saved;
  }

  @ParameterizedTest
  @ValueSource(strings = {"label", "amount", "latency"})
  void oneWrongFieldIsFoundThoughTheChecksumIsRight(String field) throws Exception {
    Event one = cluster.rows.get(100).event();
    Event wrong =
        switch (field) {
          case "label" -> one.describedBy(Labels.of(Map.of("endpoint", "other")), null);
          case "amount" -> one.describedBy(one.labels(), new Amount(1, "EUR"));
          default ->
              new Event(
                  one.timeMs(),
                  one.merchant(),
                  one.region(),
                  1,
                  one.failed(),
                  one.labels(),
                  one.amount(),
                  one.unit());
        };
    exportWith(event -> event.equals(one) ? wrong : event);

    assertThat(faultsIn(dir)).singleElement().asString().contains("that the cluster has");
  }

  @Test
  void aFooterThatCountsRowsWhichAreNotThereIsFoundOnceTheEventsHaveExpired() throws Exception {
    exportAll();
    cluster.oldestKept = LAST + 1;
    assertThat(faultsIn(dir)).isEmpty();
    Manifest manifest = Judge.manifestsIn(dir).get(0);
    try (Scratch hollow = new Scratch()) {
      new EventFile(LAYOUT, List.of(), hollow).finish(manifest.contents());
      Files.write(dir.resolve(manifest.file()), hollow.read());
      Files.write(
          Judge.filesIn(dir.resolve("manifests")).get(0),
          Json.toBytes(Manifest.of(manifest.file(), hollow)));
    }

    assertThat(faultsIn(dir)).singleElement().asString().contains("has wrong rows");
  }

  @Test
  void aCopyOfAFileThatAQueryWouldCountIsFound() throws Exception {
    exportAll();
    Path file = Judge.filesIn(dir.resolve("events")).get(0);
    Files.copy(file, file.resolveSibling("copy.parquet"));
    Files.copy(file, file.resolveSibling((FIRST + 2) + "-g0.parquet"));
    Path folder = Files.createDirectories(dir.resolve("events/date=2027-01-08 copy/hour=23"));
    Files.copy(file, folder.resolve(file.getFileName()));

    assertThat(faultsIn(dir)).hasSize(3).allMatch(fault -> fault.contains("no manifest lists"));
  }

  private List<String> faultsToTheEnd(long lagWindows) throws Exception {
    List<String> faults = new ArrayList<>();
    Archive archive = Archive.open(new FolderStore(dir), "c1", LAYOUT).orElseThrow();
    new ArchiveCheck(archive, cluster, Counter::new, faults::add)
        .runToTheEnd(FIRST, lagWindows, at -> {});
    return faults;
  }

  @Test
  void theFilesBeyondAGroupThatIsBehindAreCheckedToo() throws Exception {
    exportAll();
    // As if group 1's exporter had yet to list its last file, of one window.
    Files.delete(dir.resolve("manifests/g1/2027-01-09/%012d.json".formatted(LAST)));
    assertThat(faultsToTheEnd(1)).isEmpty();
    assertThat(faultsToTheEnd(0)).singleElement().asString().contains("group 1 ends there");

    Files.writeString(dir.resolve("events/date=2027-01-09/hour=00/" + LAST + "-g0.parquet"), "?");
    assertThat(faultsToTheEnd(1)).singleElement().asString().contains("not as its manifest says");
  }

  @Test
  void keptEventsStandInForAResultThatHasExpired() throws Exception {
    exportAll();
    cluster.oldestResult = FIRST + 5;
    assertThat(faultsIn(dir)).isEmpty();

    cluster.oldestKept = FIRST + 3;
    assertThat(faultsIn(dir))
        .singleElement()
        .asString()
        .endsWith("the rows of windows %s to %s".formatted(FIRST, FIRST + 2));
  }

  @Test
  void aReadThatFailsIsNoFaultOfTheArchive() throws Exception {
    exportAll();
    Store failing =
        new WatchedStore(new FolderStore(dir), step -> {}) {
          @Override
          public <T> Optional<T> read(String name, Reader<T> reader) throws IOException {
            if (name.startsWith("events/")) {
              throw new IOException("slow down");
            }
            return super.read(name, reader);
          }
        };

    assertThatThrownBy(() -> faultsIn(failing)).hasMessage("slow down");
  }
}
