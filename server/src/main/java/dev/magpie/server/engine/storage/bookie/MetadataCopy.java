package dev.magpie.server.engine.storage.bookie;

import dev.magpie.protocol.Json;
import dev.magpie.server.engine.metadata.DurableFiles;
import dev.magpie.server.engine.storage.manifest.History;
import dev.magpie.server.engine.storage.manifest.Manifest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * What a storage node keeps of the metadata on its own disk: its history, and the manifests that it
 * has seen last. A file that is damaged counts as none, like that of an older disk. Not
 * thread-safe.
 */
final class MetadataCopy {
  private static final String HEAD = "history";

  /**
   * The file that is written last.
   *
   * @param logs in the order of their numbers
   */
  record Head(History history, List<String> logs) {}

  private final Path folder;
  private final Map<String, Manifest> saved = new HashMap<>();

  MetadataCopy(Path folder) {
    this.folder = folder;
  }

  Head head() {
    return read(HEAD, Head.class).orElse(new Head(History.NONE, List.of()));
  }

  Optional<Manifest> manifest(String log) {
    return read(fileOf(log), Manifest.class);
  }

  void save(Head head, Map<String, Manifest> manifests) throws IOException {
    for (Map.Entry<String, Manifest> log : manifests.entrySet()) {
      if (log.getValue().open() != null && !isSaved(log.getKey(), log.getValue())) {
        write(fileOf(log.getKey()), log.getValue());
        saved.put(log.getKey(), log.getValue());
      }
    }
    write(HEAD, head);
    DurableFiles.sync(folder);
  }

  private boolean isSaved(String log, Manifest manifest) {
    return manifest.equals(saved.get(log)) && Files.exists(folder.resolve(fileOf(log)));
  }

  /** Gzip's checksum shows damage. */
  private void write(String name, Object value) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(Json.toBytes(value));
    }
    DurableFiles.replaceLazily(
        folder.resolve(name), draft -> Files.write(draft, bytes.toByteArray()));
  }

  private <T> Optional<T> read(String name, Class<T> type) {
    try (InputStream file = Files.newInputStream(folder.resolve(name));
        InputStream in = new GZIPInputStream(file)) {
      return Optional.of(Json.read(in.readAllBytes(), type));
    } catch (IOException missingOrDamaged) {
      return Optional.empty();
    }
  }

  private static String fileOf(String log) {
    return log + ".manifest";
  }
}
