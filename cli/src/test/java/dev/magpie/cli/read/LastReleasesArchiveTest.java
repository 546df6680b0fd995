package dev.magpie.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.archive.Archive;
import dev.magpie.archive.ArchiveCheck;
import dev.magpie.archive.Beginning;
import dev.magpie.archive.Exporter;
import dev.magpie.archive.Manifest;
import dev.magpie.archive.Source;
import dev.magpie.archive.store.FolderStore;
import dev.magpie.cli.backup.Folders;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Magpie 0.6.0 wrote the archive, and the backup that has its results. Never write them again. */
@SuppressWarnings("NullAway.Init")
class LastReleasesArchiveTest {
  private static final Path RESOURCES = Path.of("src/test/resources");
  private static final long FIRST = 1_799_606_210;
  private static final long LAST = 1_799_606_218;

  private final Source cluster = new LaterCluster();
  private final List<String> faults = new ArrayList<>();
  private String results;
  private Archive archive;
  private Layout layout;

  @BeforeEach
  void open(@TempDir Path dir) throws IOException {
    Path copy = Folders.copy(RESOURCES.resolve("archive-0.6.0"), dir.resolve("copy"));
    Archive.Origin origin =
        Json.read(Files.readAllBytes(copy.resolve("archive.json")), Archive.Origin.class);
    layout = origin.layout();
    archive =
        Archive.openOrBegin(new FolderStore(copy), origin.clusterId(), layout, Beginning.at(0));
    Path file = RESOURCES.resolve("backup-0.6.0/results/1799606204-1799606222.ndjson.gz");
    try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
      results = new String(in.readAllBytes(), UTF_8);
    }
  }

  private ArchiveCheck.Total checkTo(long last) throws Exception {
    return new ArchiveCheck(archive, cluster, result -> new RowJudge(layout, result), faults::add)
        .run(FIRST, last, at -> {});
  }

  @Test
  void itVerifiesAndGrows() throws Exception {
    assertThat(checkTo(LAST)).isEqualTo(new ArchiveCheck.Total(true, FIRST, LAST, 9, 420, 0, 0));

    Exporter.Listener listener =
        new Exporter.Listener() {
          @Override
          public void listed(Manifest manifest) {}

          @Override
          public void failed(String what, Throwable failure) {
            faults.add(what + ": " + failure);
          }
        };
    new Exporter(archive, cluster, List.of(0, 1), 60_000, listener).run(LAST + 1, now -> {});

    assertThat(checkTo(LAST + 1))
        .isEqualTo(new ArchiveCheck.Total(true, FIRST, LAST + 1, 10, 421, 1, 0));
    assertThat(faults).isEmpty();
  }

  @Test
  void rowsThatDoNotBearAResultOutFailThoughTheirNumberIsRight() throws Exception {
    results = results.replace("shop-1", "shop-9");

    assertThat(checkTo(LAST).ok()).isFalse();

    assertThat(faults).anyMatch(fault -> fault.endsWith("shop-9 is listed but has no events"));
  }

  /** The archived events have expired. The next window has one event, and its result is lost. */
  private final class LaterCluster implements Source {
    @Override
    public long first() {
      return FIRST;
    }

    @Override
    public long latest() {
      return LAST + 1;
    }

    @Override
    public Optional<WindowResult> result(long window) {
      return results
          .lines()
          .map(line -> Json.read(line.getBytes(UTF_8), WindowResult.class))
          .filter(result -> result.window() == window && window <= LAST)
          .findAny();
    }

    @Override
    public <T extends Consumer<SavedBatch>> T replay(
        int group, long from, long to, Supplier<T> sinks) throws Missing {
      if (from <= LAST) {
        throw new Missing(Gone.EXPIRED, "expired");
      }
      T sink = sinks.get();
      if (group == layout.groupOf(layout.shardOf("api", "shop"))) {
        Event event = new Event(layout.startOf(from), "shop", "r", 1);
        Batch batch = Batch.of(new BatchId("api", "s", 0), List.of(event));
        sink.accept(new SavedBatch(new OpenWindows(from, from), batch));
      }
      return sink;
    }

    @Override
    public Optional<Gone> gone(int group, long window) {
      return window <= LAST ? Optional.of(Gone.EXPIRED) : Optional.empty();
    }
  }
}
