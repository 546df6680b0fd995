package dev.magpie.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.hash.Hashing;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.StoredSummary.Shape;
import dev.magpie.protocol.ViewDefinition;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.view.SummaryWithViews;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A backup: gzipped files of lines, and a manifest that lists each with its checksum. A file counts
 * only once the manifest lists it, and never changes while it does. So a backup that is interrupted
 * still has all that it had.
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
   * @param notes apart from the contents, whose checksum the last release computes from what it
   *     knows
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record Manifest(
      int format,
      String sha256,
      @Nullable Contents contents,
      @Nullable SortedMap<String, List<Windows>> gaps,
      @Nullable String gapsSha256,
      @Nullable Notes notes,
      @Nullable String notesSha256) {}

  /**
   * @param dropped no file that was ever unlisted ends later, or has a higher revision. A run that
   *     was paused may yet delete such a file, so no new one takes its name
   * @param former by objective, its {@link ViewDefinition#former} definitions
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record Notes(
      @Nullable Past past, @Nullable Dropped dropped, Map<String, List<String>> former) {}

  private record Dropped(long end, int revision) {}

  /** The files of each kind are disjoint, and have no revisions. */
  private static final int PLAIN_FORMAT = 1;

  private static final int REVISED_FORMAT = 2;

  /** It has a {@link Past}, which earlier releases would drop without a word. */
  private static final int FORMAT = 3;

  private static final int BUFFER_BYTES = 1 << 16;

  private final Place place;
  private final SortedMap<String, List<Windows>> gaps = new TreeMap<>();
  private final Map<Part, String> damage = new LinkedHashMap<>();
  private Contents contents;
  private Notes notes = new Notes(null, null, Map.of());
  private boolean barsEarlierReleases;
  private @Nullable Part openFile;
  private List<String> openLines = List.of();

  private BackupFolder(Place place, Contents contents) {
    this.place = place;
    this.contents = contents;
  }

  static BackupFolder create(Place place, @Nullable String clusterId, long windowMs)
      throws IOException {
    if (place.hasFolder("results")) {
      throw new IllegalArgumentException(
          "%s has results but no %s; put that file back, or choose a new folder"
              .formatted(place, Place.MANIFEST));
    }
    BackupFolder backup =
        new BackupFolder(place, new Contents(clusterId, windowMs, null, List.of(), false, null));
    backup.writeManifest();
    return backup;
  }

  static BackupFolder open(Place place) throws IOException {
    return find(place)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    place + " holds no backup: it has no " + Place.MANIFEST));
  }

  static Optional<BackupFolder> find(Place place) throws IOException {
    return place.readManifest().map(bytes -> parse(place, bytes));
  }

  private static BackupFolder parse(Place place, byte[] bytes) {
    String file = place.addressOf(Place.MANIFEST);
    String damaged = file + " is damaged, or is no manifest of a backup";
    Manifest manifest;
    try {
      manifest = Json.read(bytes, Manifest.class);
    } catch (UncheckedIOException e) {
      throw new IllegalArgumentException(damaged, e);
    }
    if (manifest != null && manifest.format() > FORMAT) {
      throw new IllegalArgumentException(place + " was written by a later release of Magpie");
    }
    if (manifest == null || manifest.contents() == null) {
      throw new IllegalArgumentException(damaged);
    }
    if (!digestOf(manifest.contents()).equals(manifest.sha256())
        || !Objects.equals(
            manifest.notes() == null ? null : digestOf(manifest.notes()), manifest.notesSha256())) {
      throw new IllegalArgumentException(file + " is damaged: its checksum does not match");
    }
    BackupFolder backup = new BackupFolder(place, manifest.contents());
    if (manifest.gaps() != null && digestOf(manifest.gaps()).equals(manifest.gapsSha256())) {
      backup.gaps.putAll(manifest.gaps());
    }
    backup.notes = Objects.requireNonNullElse(manifest.notes(), backup.notes);
    backup.barsEarlierReleases = manifest.format() == FORMAT;
    return backup;
  }

  static String digestOf(Object value) {
    return sha256Of(Json.toBytes(value));
  }

  Contents contents() {
    return contents;
  }

  Optional<Past> past() {
    return Optional.ofNullable(notes.past());
  }

  /** From its first file to the end of its last, damaged or not. */
  Range<Long> span() {
    long end = contents.parts().stream().mapToLong(part -> part.run().end()).max().orElse(0);
    long from = contents.parts().stream().mapToLong(part -> part.run().from()).min().orElse(0);
    return Range.closedOpen(from, end);
  }

  /** The first window that it or a forebear's backup had and has lost, or else {@code end}. */
  long lostFrom(long end) {
    long inherited = past().map(Past::lostFrom).orElse(end);
    return damage.keySet().stream()
        .mapToLong(file -> file.run().from())
        .reduce(Math.min(inherited, end), Math::min);
  }

  /** Finds out which files are damaged, and which windows the others cover. */
  void check() throws IOException {
    for (Part part : contents.parts()) {
      place.faultOf(nameOf(part), part.sha256()).ifPresent(fault -> damage.put(part, fault));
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
    if (sha256Of(pack(lines)).equals(part.sha256())) {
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
    Part part = store(run, bytes, lines.stream().mapToInt(String::length).max().orElseThrow());
    openFile = null;
    if (!linesOf(part).equals(lines)) {
      throw new IOException(
          place.addressOf(nameOf(part)) + " does not read back as it was written");
    }
    noteGapsOf(part);
    damage.remove(part);
    List<Part> parts = new ArrayList<>(contents.parts());
    parts.remove(part);
    parts.add(part);
    parts.sort(Comparator.comparingLong(each -> each.run().from()));
    update(contents.shape(), parts, contents.finished());
  }

  /** Under the name of a listed file that had just these bytes, or else under a new one. */
  private Part store(Run run, byte[] bytes, int longestLine) throws IOException {
    String sha256 = sha256Of(bytes);
    Dropped dropped = notes.dropped();
    int revision = dropped != null && run.end() <= dropped.end() ? dropped.revision() + 1 : 0;
    for (Part listed : contents.parts()) {
      if (listed.run().equals(run)) {
        if (listed.sha256().equals(sha256) && place.rewrite(nameOf(listed), bytes)) {
          return listed;
        }
        revision = Math.max(revision, listed.revision() + 1);
      }
    }
    while (!place.create(nameOf(new Part(run, longestLine, sha256, revision)), bytes)) {
      revision++;
    }
    return new Part(run, longestLine, sha256, revision);
  }

  void markFinished() throws IOException {
    update(contents.shape(), contents.parts(), true);
  }

  List<ViewDefinition> views() {
    return Objects.requireNonNullElse(contents.views(), List.<ViewDefinition>of()).stream()
        .map(
            one ->
                one.objective() == null
                    ? one
                    : one.withFormer(notes.former().getOrDefault(one.name(), List.of())))
        .toList();
  }

  void setViews(List<ViewDefinition> defined) throws IOException {
    Map<String, List<String>> former = new TreeMap<>();
    defined.stream()
        .filter(one -> !one.former().isEmpty())
        .forEach(one -> former.put(one.name(), one.former()));
    notes = new Notes(notes.past(), notes.dropped(), former);
    List<ViewDefinition> views = defined.stream().map(one -> one.withFormer(List.of())).toList();
    Contents old = contents;
    contents =
        new Contents(
            old.clusterId(), old.windowMs(), old.shape(), old.parts(), old.finished(), views);
    writeManifest();
  }

  /** Earlier releases are barred only once the cluster can no longer go back to them. */
  void setPast(Past past, boolean isFinalized) throws IOException {
    if (!past.equals(notes.past()) || (isFinalized && !barsEarlierReleases)) {
      notes = new Notes(past, notes.dropped(), notes.former());
      barsEarlierReleases |= isFinalized;
      writeManifest();
    }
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
    spare.forEach(this::noteDropped);
    update(contents.shape(), kept, contents.finished());
    for (Part part : spare) {
      damage.remove(part);
      place.delete(nameOf(part));
    }
  }

  private void noteDropped(Part part) {
    Dropped old = Objects.requireNonNullElse(notes.dropped(), new Dropped(0, 0));
    notes =
        new Notes(
            notes.past(),
            new Dropped(
                Math.max(old.end(), part.run().end()), Math.max(old.revision(), part.revision())),
            notes.former());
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

  JsonNode resultAt(Part part, long window) throws IOException {
    return Json.MAPPER.readTree(lineAt(part, window));
  }

  RangeSummary summaryAt(Part part, long window) throws IOException {
    return pieceAt(part, window).summary();
  }

  SummaryWithViews pieceAt(Part part, long window) throws IOException {
    return SummaryWithViews.fromBytes(Base64.getDecoder().decode(lineAt(part, window)));
  }

  private List<String> linesOf(Part part) throws IOException {
    if (!part.equals(openFile)) {
      byte[] bytes = place.read(nameOf(part));
      if (!sha256Of(bytes).equals(part.sha256())) {
        throw new IOException(
            place.addressOf(nameOf(part)) + " does not read back as it was written");
      }
      try (BufferedReader in =
          new BufferedReader(
              new InputStreamReader(
                  new GZIPInputStream(new ByteArrayInputStream(bytes), BUFFER_BYTES), UTF_8))) {
        openLines = in.lines().toList();
      }
      openFile = part;
    }
    return openLines;
  }

  private static String nameOf(Part part) {
    Run run = part.run();
    boolean results = run.kind() == Kind.RESULTS;
    return run.kind().name().toLowerCase(Locale.ROOT)
        + "/"
        + run.from()
        + "-"
        + (run.end() - 1)
        + (results ? "" : "-by-" + run.windows())
        + (part.revision() == 0 ? "" : "-rev-" + part.revision())
        + (results ? ".ndjson.gz" : ".txt.gz");
  }

  private void writeManifest() throws IOException {
    int format = barsEarlierReleases ? FORMAT : isPlain() ? PLAIN_FORMAT : REVISED_FORMAT;
    place.writeManifest(
        Json.toBytes(
            new Manifest(
                format,
                digestOf(contents),
                contents,
                gaps,
                digestOf(gaps),
                notes,
                digestOf(notes))));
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

  private static String sha256Of(byte[] bytes) {
    return Hashing.sha256().hashBytes(bytes).toString();
  }
}
