package dev.magpie.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.StoredSummary.Shape;
import dev.magpie.protocol.ViewDefinition;
import dev.magpie.server.engine.metadata.DurableFiles;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.view.SummaryWithViews;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A backup on disk: gzipped files of lines, and a manifest that lists each with its checksum. A
 * file counts only once the manifest lists it, and never changes while it does. So a backup that is
 * interrupted still has all that it had.
 */
final class BackupFolder {
  /**
   * Each line of the file is one piece of the run: a result, or a summary in Base64.
   *
   * @param revision tells files of the same run apart
   */
  record Part(
      Run run,
      int longestLine,
      String sha256,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int revision) {}

  /**
   * Clusters before 0.3.0 tell no id, and those before 0.4 give no summaries.
   *
   * @param finished whether any run of the backup has got all that it asked for
   * @param views the views and objectives that were defined at its last run
   */
  record Contents(
      @Nullable String clusterId,
      long windowMs,
      @Nullable Shape shape,
      List<Part> parts,
      boolean finished,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<ViewDefinition> views) {}

  /**
   * @param gaps by the checksum of a file of summaries, the windows that it names as missing. That
   *     is read from the file again if it is absent here, or does not match its own checksum
   */
  private record Manifest(
      int format,
      String sha256,
      @Nullable Contents contents,
      @Nullable SortedMap<String, List<Windows>> gaps,
      @Nullable String gapsSha256) {}

  /** The files of each kind are disjoint, and have no revisions. */
  private static final int PLAIN_FORMAT = 1;

  private static final int FORMAT = 2;
  private static final String MANIFEST = "backup.json";
  private static final int BUFFER_BYTES = 1 << 16;

  private final Path folder;
  private final SortedMap<String, List<Windows>> gaps = new TreeMap<>();
  private final Map<Part, String> damage = new LinkedHashMap<>();
  private Contents contents;
  private @Nullable Part openFile;
  private List<String> openLines = List.of();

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
        new BackupFolder(folder, new Contents(clusterId, windowMs, null, List.of(), false, null));
    backup.writeManifest();
    return backup;
  }

  static BackupFolder open(Path folder) throws IOException {
    Path file = folder.resolve(MANIFEST);
    if (!existsIn(folder)) {
      throw new IllegalArgumentException(folder + " holds no backup: it has no " + MANIFEST);
    }
    String damaged = file + " is damaged, or is no manifest of a backup";
    Manifest manifest;
    try {
      manifest = Json.read(Files.readAllBytes(file), Manifest.class);
    } catch (UncheckedIOException e) {
      throw new IllegalArgumentException(damaged, e);
    }
    if (manifest != null && manifest.format() > FORMAT) {
      throw new IllegalArgumentException(folder + " was written by a later release of Magpie");
    }
    if (manifest == null || manifest.contents() == null) {
      throw new IllegalArgumentException(damaged);
    }
    if (!digestOf(manifest.contents()).equals(manifest.sha256())) {
      throw new IllegalArgumentException(file + " is damaged: its checksum does not match");
    }
    BackupFolder backup = new BackupFolder(folder, manifest.contents());
    if (manifest.gaps() != null && digestOf(manifest.gaps()).equals(manifest.gapsSha256())) {
      backup.gaps.putAll(manifest.gaps());
    }
    return backup;
  }

  static String digestOf(Object value) {
    return Hashing.sha256().hashBytes(Json.toBytes(value)).toString();
  }

  Contents contents() {
    return contents;
  }

  /** Finds out which files are damaged, and which windows the others cover. */
  void check() throws IOException {
    for (Part part : contents.parts()) {
      Path file = fileOf(part);
      try {
        if (!Files.exists(file)) {
          damage.put(part, file + " is missing");
        } else if (!sha256Of(file).equals(part.sha256())) {
          damage.put(part, file + " is damaged");
        }
      } catch (IOException e) {
        damage.put(part, file + " cannot be read: " + e.getMessage());
      }
      if (!damage.containsKey(part)) {
        noteGapsOf(part);
      }
    }
  }

  private void noteGapsOf(Part part) throws IOException {
    if (!hasUnknownGaps(part)) {
      return;
    }
    RangeSet<Long> missing = TreeRangeSet.create();
    for (Run line : part.run().eachPiece()) {
      summaryAt(part, line.from()).gaps().stream()
          .filter(RangeSummary.Gap::whole)
          .forEach(gap -> missing.add(Range.closedOpen(gap.from(), gap.to() + 1)));
    }
    gaps.put(part.sha256(), WindowSets.listOf(missing));
  }

  /** What is wrong with each file that {@link #check} did not find as it was written. */
  Map<Part, String> damage() {
    return Collections.unmodifiableMap(damage);
  }

  /** The windows that a file covers. All that it spans, if it was damaged before that was noted. */
  RangeSet<Long> coveredBy(Part part) {
    RangeSet<Long> covered = TreeRangeSet.create(List.of(WindowSets.spanOf(part.run())));
    gaps.getOrDefault(part.sha256(), List.of())
        .forEach(gap -> covered.remove(Range.closedOpen(gap.from(), gap.to() + 1)));
    return covered;
  }

  /** The files that are not damaged, each with the windows that it covers. */
  Map<Part, RangeSet<Long>> soundFiles() {
    Map<Part, RangeSet<Long>> files = new LinkedHashMap<>();
    contents.parts().stream()
        .filter(part -> !damage.containsKey(part))
        .forEach(part -> files.put(part, coveredBy(part)));
    return files;
  }

  Holdings holdings() {
    return new Holdings(soundFiles(), contents.windowMs());
  }

  /** Damaged files of summaries whose gaps are unknown, so that no other file can replace them. */
  List<Part> irreplaceable() {
    return damage.keySet().stream().filter(this::hasUnknownGaps).toList();
  }

  private boolean hasUnknownGaps(Part part) {
    return part.run().kind() != Kind.RESULTS && !gaps.containsKey(part.sha256());
  }

  /** Writes a damaged file again if it had just these lines. */
  void mend(Part part, List<String> lines) throws IOException {
    if (Hashing.sha256().hashBytes(pack(lines)).toString().equals(part.sha256())) {
      add(part.run(), lines);
    }
  }

  private static byte[] pack(List<String> lines) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (Writer out = new OutputStreamWriter(new GZIPOutputStream(packed, BUFFER_BYTES), UTF_8)) {
      for (String line : lines) {
        out.write(line + "\n");
      }
    }
    return packed.toByteArray();
  }

  void add(Run run, List<String> lines) throws IOException {
    byte[] bytes = pack(lines);
    String sha256 = Hashing.sha256().hashBytes(bytes).toString();
    int longestLine = lines.stream().mapToInt(String::length).max().orElseThrow();
    List<Part> namesakes =
        contents.parts().stream().filter(other -> other.run().equals(run)).toList();
    int revision = namesakes.stream().mapToInt(other -> other.revision() + 1).max().orElse(0);
    Part part =
        namesakes.stream()
            .filter(other -> other.sha256().equals(sha256) && !Files.isDirectory(fileOf(other)))
            .findFirst()
            .orElse(new Part(run, longestLine, sha256, revision));

    Path file = fileOf(part);
    write(file, bytes);
    if (!sha256Of(file).equals(sha256) || !linesOf(part).equals(lines)) {
      throw new IOException(file + " does not read back as it was written");
    }
    noteGapsOf(part);
    damage.remove(part);
    List<Part> parts = new ArrayList<>(contents.parts());
    parts.remove(part);
    parts.add(part);
    parts.sort(Comparator.comparingLong(each -> each.run().from()));
    update(contents.shape(), parts, contents.finished());
  }

  void markFinished() throws IOException {
    update(contents.shape(), contents.parts(), true);
  }

  void setViews(List<ViewDefinition> views) throws IOException {
    Contents old = contents;
    contents =
        new Contents(
            old.clusterId(), old.windowMs(), old.shape(), old.parts(), old.finished(), views);
    writeManifest();
  }

  void setShape(Shape shape) throws IOException {
    update(shape, contents.parts(), contents.finished());
  }

  /** The test is given each file, damaged or not, and the windows that it covers. */
  void removeIf(BiPredicate<Part, RangeSet<Long>> isSpare) throws IOException {
    List<Part> kept = new ArrayList<>();
    List<Part> spare = new ArrayList<>();
    contents
        .parts()
        .forEach(part -> (isSpare.test(part, coveredBy(part)) ? spare : kept).add(part));
    gaps.keySet().retainAll(kept.stream().map(Part::sha256).collect(Collectors.toSet()));
    update(contents.shape(), kept, contents.finished());
    for (Part part : spare) {
      damage.remove(part);
      if (!Files.isDirectory(fileOf(part))) {
        Files.deleteIfExists(fileOf(part));
      }
    }
  }

  private void update(@Nullable Shape shape, List<Part> parts, boolean finished)
      throws IOException {
    contents =
        new Contents(
            contents.clusterId(), contents.windowMs(), shape, parts, finished, contents.views());
    writeManifest();
  }

  /** The file's line that spans this window. The last file that was read stays in memory. */
  String lineAt(Part part, long window) throws IOException {
    return linesOf(part).get((int) ((window - part.run().from()) / part.run().windows()));
  }

  RangeSummary summaryAt(Part part, long window) throws IOException {
    return pieceAt(part, window).summary();
  }

  SummaryWithViews pieceAt(Part part, long window) throws IOException {
    return SummaryWithViews.fromBytes(Base64.getDecoder().decode(lineAt(part, window)));
  }

  private List<String> linesOf(Part part) throws IOException {
    if (!part.equals(openFile)) {
      try (BufferedReader in =
          new BufferedReader(
              new InputStreamReader(
                  new GZIPInputStream(Files.newInputStream(fileOf(part)), BUFFER_BYTES), UTF_8))) {
        openLines = in.lines().toList();
      }
      openFile = part;
    }
    return openLines;
  }

  private Path fileOf(Part part) {
    Run run = part.run();
    boolean results = run.kind() == Kind.RESULTS;
    return folder
        .resolve(run.kind().name().toLowerCase(Locale.ROOT))
        .resolve(
            run.from()
                + "-"
                + (run.end() - 1)
                + (results ? "" : "-by-" + run.windows())
                + (part.revision() == 0 ? "" : "-rev-" + part.revision())
                + (results ? ".ndjson.gz" : ".txt.gz"));
  }

  private void writeManifest() throws IOException {
    int format = isPlain() ? PLAIN_FORMAT : FORMAT;
    write(
        folder.resolve(MANIFEST),
        Json.toBytes(new Manifest(format, digestOf(contents), contents, gaps, digestOf(gaps))));
  }

  private boolean isPlain() {
    Map<Kind, Long> ends = new TreeMap<>();
    for (Part part : contents.parts()) {
      Long end = ends.put(part.run().kind(), part.run().end());
      if (part.revision() > 0 || (end != null && end > part.run().from())) {
        return false;
      }
    }
    return true;
  }

  private static void write(Path file, byte[] bytes) throws IOException {
    try {
      DurableFiles.replace(file, draft -> Files.write(draft, bytes));
    } catch (FileSystemException namesTheFile) {
      throw namesTheFile;
    } catch (IOException e) {
      throw new IOException("cannot write and sync " + file + ": " + e.getMessage(), e);
    }
  }

  private static String sha256Of(Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
  }
}
