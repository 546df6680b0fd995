package dev.magpie.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.protocol.StoredSummary.Shape;
import dev.magpie.server.engine.metadata.DurableFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A backup on disk: gzipped files of lines, and a manifest that lists each with its checksum. A
 * file counts only once the manifest lists it, so a backup that is interrupted is still whole.
 */
final class BackupFolder {
  /** Each line of the file is one piece of the run: a result, or a summary in Base64. */
  record Part(Run run, int longestLine, String sha256) {}

  /**
   * Clusters before 0.3.0 tell no id, and those before 0.4 give no summaries.
   *
   * @param finished whether the last run that changed the backup came to its end
   */
  record Contents(
      @Nullable String clusterId,
      long windowMs,
      @Nullable Shape shape,
      List<Part> parts,
      boolean finished) {}

  private record Manifest(int format, String sha256, Contents contents) {}

  private static final int FORMAT = 1;
  private static final String MANIFEST = "backup.json";
  private static final int BUFFER_BYTES = 1 << 16;

  private final Path folder;
  private Contents contents;

  private BackupFolder(Path folder, Contents contents) {
    this.folder = folder;
    this.contents = contents;
  }

  static boolean existsIn(Path folder) {
    return Files.exists(folder.resolve(MANIFEST));
  }

  static BackupFolder create(Path folder, @Nullable String clusterId, long windowMs)
      throws IOException {
    if (Files.exists(folder.resolve("results"))) {
      throw new IllegalArgumentException(
          "%s has results but no %s; put that file back, or choose a new folder"
              .formatted(folder, MANIFEST));
    }
    BackupFolder backup =
        new BackupFolder(folder, new Contents(clusterId, windowMs, null, List.of(), false));
    backup.writeManifest();
    return backup;
  }

  static BackupFolder open(Path folder) throws IOException {
    Path file = folder.resolve(MANIFEST);
    if (!existsIn(folder)) {
      throw new IllegalArgumentException(folder + " holds no backup: it has no " + MANIFEST);
    }
    Manifest manifest;
    try {
      manifest = Json.read(Files.readAllBytes(file), Manifest.class);
    } catch (UncheckedIOException e) {
      throw new IllegalArgumentException(file + " is damaged, or is no manifest of a backup", e);
    }
    if (manifest.format() > FORMAT) {
      throw new IllegalArgumentException(folder + " was written by a later release of Magpie");
    }
    BackupFolder backup = new BackupFolder(folder, manifest.contents());
    if (!backup.digest().equals(manifest.sha256())) {
      throw new IllegalArgumentException(file + " is damaged: its checksum does not match");
    }
    return backup;
  }

  Contents contents() {
    return contents;
  }

  /** It covers every byte of the backup. */
  String digest() {
    return Hashing.sha256().hashBytes(Json.toBytes(contents)).toString();
  }

  /** In the order in which they were added. */
  List<Run> runsOf(Kind kind) {
    return contents.parts().stream().map(Part::run).filter(run -> run.kind() == kind).toList();
  }

  /** The first window after those of this kind, or 0. */
  long endOf(Kind kind) {
    return runsOf(kind).stream().mapToLong(Run::end).max().orElse(0);
  }

  /** Writes a damaged file again, and says whether it is now as the manifest lists it. */
  boolean mend(Part part, List<String> lines) throws IOException {
    Path file = fileOf(part.run());
    Path mended = file.resolveSibling("mended." + file.getFileName());
    write(mended, lines);
    boolean matches = sha256Of(mended).equals(part.sha256());
    Files.delete(mended);
    if (matches) {
      write(file, lines);
    }
    return matches;
  }

  private static void write(Path file, List<String> lines) throws IOException {
    DurableFiles.replace(
        file,
        draft -> {
          try (Writer out =
              new OutputStreamWriter(
                  new GZIPOutputStream(Files.newOutputStream(draft), BUFFER_BYTES), UTF_8)) {
            for (String line : lines) {
              out.write(line + "\n");
            }
          }
        });
  }

  void add(Run run, List<String> lines) throws IOException {
    Path file = fileOf(run);
    write(file, lines);
    if (!linesOf(run).equals(lines)) {
      throw new IOException(file + " does not read back as it was written");
    }
    List<Part> parts = new ArrayList<>(contents.parts());
    int longestLine = lines.stream().mapToInt(String::length).max().orElseThrow();
    parts.add(new Part(run, longestLine, sha256Of(file)));
    update(contents.shape(), parts);
  }

  void markFinished() throws IOException {
    contents =
        new Contents(
            contents.clusterId(), contents.windowMs(), contents.shape(), contents.parts(), true);
    writeManifest();
  }

  void setShape(Shape shape) throws IOException {
    update(shape, contents.parts());
  }

  void removeIf(Predicate<Run> outdated) throws IOException {
    List<Part> before = contents.parts();
    update(contents.shape(), before.stream().filter(part -> !outdated.test(part.run())).toList());
    for (Part part : before) {
      if (outdated.test(part.run())) {
        Files.delete(fileOf(part.run()));
      }
    }
  }

  private void update(@Nullable Shape shape, List<Part> parts) throws IOException {
    contents = new Contents(contents.clusterId(), contents.windowMs(), shape, parts, false);
    writeManifest();
  }

  List<String> linesOf(Run run) throws IOException {
    try (BufferedReader in =
        new BufferedReader(
            new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(fileOf(run)), BUFFER_BYTES), UTF_8))) {
      return in.lines().toList();
    }
  }

  /** What is wrong with each file that is not as it was written. */
  Map<Part, String> damage() throws IOException {
    Map<Part, String> damage = new LinkedHashMap<>();
    for (Part part : contents.parts()) {
      Path file = fileOf(part.run());
      if (!Files.exists(file)) {
        damage.put(part, file + " is missing");
      } else if (!sha256Of(file).equals(part.sha256())) {
        damage.put(part, file + " is damaged");
      }
    }
    return damage;
  }

  private Path fileOf(Run run) {
    String kind = run.kind().name().toLowerCase(Locale.ROOT);
    String each = run.kind() == Kind.RESULTS ? ".ndjson.gz" : "-by-" + run.windows() + ".txt.gz";
    return folder.resolve(kind).resolve(run.from() + "-" + (run.end() - 1) + each);
  }

  private void writeManifest() throws IOException {
    byte[] json = Json.toBytes(new Manifest(FORMAT, digest(), contents));
    DurableFiles.replace(folder.resolve(MANIFEST), draft -> Files.write(draft, json));
  }

  private static String sha256Of(Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
  }
}
