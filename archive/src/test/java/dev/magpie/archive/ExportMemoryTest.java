package dev.magpie.archive;

import static dev.magpie.archive.MadeUpCluster.FIRST;
import static dev.magpie.archive.MadeUpCluster.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.archive.store.FolderStore;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Senders choose the labels, so they must not decide how much heap an exporter needs. */
class ExportMemoryTest {
  private static final int BATCHES = 300;
  private static final int EVENTS_EACH = 1000;

  @Test
  @Tag("slow")
  void aWindowWhoseFileAloneExceedsTheHeapIsExported(@TempDir Path dir) throws Exception {
    Path log = dir.resolve("log");
    Process export =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx120m",
                "-cp",
                System.getProperty("java.class.path"),
                Flood.class.getName(),
                dir.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();

    int status = export.waitFor();

    assertThat(status).as(Files.readString(log)).isZero();
    Manifest manifest = Judge.manifestsIn(dir).get(0);
    assertThat(manifest.contents().events()).isEqualTo(BATCHES * EVENTS_EACH);
    assertThat(Files.size(dir.resolve(manifest.file()))).isGreaterThan(120 << 20);
  }

  /** Each event has eight long labels that are new, and one of their keys is new too. */
  static final class Flood implements Source {
    private final SplittableRandom dice = new SplittableRandom(1);

    public static void main(String[] arguments) throws Exception {
      FolderStore store = new FolderStore(Path.of(arguments[0]));
      Archive archive = Archive.openOrBegin(store, "c1", LAYOUT, Beginning.at(FIRST));
      new GroupExport(archive, new Flood(), 0, 60_000).step(FIRST, FIRST);
    }

    private String noise(int bytes) {
      byte[] random = new byte[bytes];
      dice.nextBytes(random);
      return HexFormat.of().formatHex(random);
    }

    @Override
    public <T extends Consumer<SavedBatch>> T replay(
        int group, long from, long to, Supplier<T> sinks) {
      T sink = sinks.get();
      for (int batch = 0; batch < BATCHES; batch++) {
        List<Event> events = new ArrayList<>();
        for (int i = 0; i < EVENTS_EACH; i++) {
          Map<String, String> labels = new HashMap<>();
          for (int key = 0; key < Labels.MAX_COUNT; key++) {
            labels.put("k" + (key == 0 ? noise(8) : key), noise(60));
          }
          events.add(
              new Event(LAYOUT.startOf(from), "m", "r", 1).describedBy(Labels.of(labels), null));
        }
        Batch saved = Batch.of(new BatchId("api", "s", batch), events);
        sink.accept(new SavedBatch(new OpenWindows(from, from), saved));
      }
      return sink;
    }

    @Override
    public long first() {
      return FIRST;
    }

    @Override
    public long latest() {
      return FIRST;
    }

    @Override
    public Optional<WindowResult> result(long window) {
      return Optional.empty();
    }

    @Override
    public Optional<Gone> gone(int group, long window) {
      return Optional.empty();
    }
  }
}
