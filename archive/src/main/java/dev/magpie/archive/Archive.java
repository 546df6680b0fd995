package dev.magpie.archive;

import dev.magpie.archive.store.Scratch;
import dev.magpie.archive.store.Store;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's events in a store. Thread-safe, and any number of processes may write at once.
 *
 * <p>Each group has a chain of files. The first begins at the {@link Origin}'s window, and each
 * further one right after the last has ended. A file is named by its group and its first window
 * only, and is written only if absent. So whoever writes first decides where it ends, all others
 * read that from its footer, and no two files ever share a window, listed or not. The manifest is
 * written last, by anyone, and always with the same bytes.
 */
public final class Archive {
  /**
   * Whose events these are, and from which window on. It is written first.
   *
   * @param lateGroups see {@link Beginning}. It is absent in an archive of 0.6
   */
  public record Origin(
      int format,
      String clusterId,
      Layout layout,
      long firstWindow,
      @Nullable Map<Integer, Long> lateGroups) {
    /** A file's gaps, but for those that had expired in its group when the archive began. */
    public List<Contents.Gap> gapsIn(Contents contents) {
      long keptFrom =
          lateGroups == null ? firstWindow : lateGroups.getOrDefault(contents.group(), firstWindow);
      return contents.missing().stream()
          .filter(gap -> gap.to() >= keptFrom || !gap.reason().equals(Contents.Gap.EXPIRED))
          .toList();
    }

    long missingWindowsIn(Contents contents) {
      return gapsIn(contents).stream().mapToLong(gap -> gap.to() - gap.from() + 1).sum();
    }
  }

  private static final int FORMAT = 1;
  private static final String ORIGIN = "archive.json";
  private static final Pattern FOLDER =
      Pattern.compile("events/date=\\d{4}-\\d\\d-\\d\\d(/hour=\\d\\d)?");
  private static final Pattern FILE = Pattern.compile("(\\d{1,14})-g(\\d{1,4})\\.parquet");

  private final Store store;
  private final Origin origin;

  private Archive(Store store, Origin origin) {
    this.store = store;
    this.origin = origin;
  }

  /** Empty if the store has no archive. One of another cluster is refused. */
  public static Optional<Archive> open(Store store, String clusterId, Layout layout)
      throws IOException {
    Optional<byte[]> bytes = store.get(ORIGIN);
    if (bytes.isEmpty()) {
      return Optional.empty();
    }
    Origin origin = parse(ORIGIN, bytes.get(), Origin.class);
    if (origin.format() != FORMAT) {
      throw new IllegalArgumentException(store + " holds no archive that this release can use");
    }
    if (!clusterId.equals(origin.clusterId()) || !layout.equals(origin.layout())) {
      throw new IllegalArgumentException(
          store + " holds the archive of another cluster; give this one a place of its own");
    }
    return Optional.of(new Archive(store, origin));
  }

  /** Opens it for writing. The beginning counts only if the archive is new. */
  public static Archive openOrBegin(
      Store store, String clusterId, Layout layout, Beginning beginning) throws IOException {
    if (open(store, clusterId, layout).isEmpty()) {
      // With another first window, new files could overlap those that are there.
      if (!store.list("events").isEmpty() && store.get(ORIGIN).isEmpty()) {
        throw new IllegalArgumentException(
            "%s has events but no %s; put that file back, or choose a new place"
                .formatted(store, ORIGIN));
      }
      store.putIfAbsent(
          ORIGIN,
          Json.toBytes(
              new Origin(FORMAT, clusterId, layout, beginning.window(), beginning.lateGroups())));
    }
    Archive archive = open(store, clusterId, layout).orElseThrow(() -> lacks(store, ORIGIN));
    // Some S3 servers ignore the condition without a word.
    if (store.putIfAbsent(ORIGIN, Json.toBytes(archive.origin))) {
      throw new IllegalArgumentException(
          store + " overwrites a file in spite of If-None-Match, so it cannot keep an archive");
    }
    return archive;
  }

  public Origin origin() {
    return origin;
  }

  /** The first window of this group that no manifest covers. */
  long resumeAt(int group) throws IOException {
    List<String> days = store.list(folderOf(group));
    for (int i = days.size() - 1; i >= 0; i--) {
      List<String> names = manifestsOf(group, days.get(i));
      if (!names.isEmpty()) {
        return manifest(names.get(names.size() - 1)).contents().to() + 1;
      }
    }
    return origin.firstWindow();
  }

  /**
   * Offers the next file of a group's chain, and lists whichever file got that place.
   *
   * @param from what {@link #resumeAt} gave, or the window after an earlier manifest's last
   */
  Manifest append(int group, long from, Scratch file) throws IOException {
    String name = fileName(group, from);
    if (!store.putIfAbsent(name, file) && !download(name, file)) {
      throw lacks(store, name);
    }
    Manifest manifest = Manifest.of(name, file);
    store.putIfAbsent(manifestName(group, from), Json.toBytes(manifest));
    return manifest;
  }

  String fileName(int group, long from) {
    return "%s/%s-g%s.parquet".formatted(hourFolderOf(startOf(from)), from, group);
  }

  private static String hourFolderOf(OffsetDateTime time) {
    return String.format(
        Locale.ROOT, "events/date=%s/hour=%02d", time.toLocalDate(), time.getHour());
  }

  /**
   * What a query would read in the hours of these windows or in strange folders, but for the files
   * that rightly begin with an earlier or a later one.
   *
   * @param ends by group, the window from which on an exporter may be writing
   */
  List<String> filesAmong(long from, long to, long[] ends) throws IOException {
    List<String> files = new ArrayList<>();
    for (String day : foldersIn("events", from, to)) {
      for (String hour : foldersIn(day, from, to)) {
        for (String name : store.list(hour)) {
          Matcher parts = FILE.matcher(name);
          long first = parts.matches() ? Long.parseLong(parts.group(1)) : from;
          int group = parts.matches() ? Integer.parseInt(parts.group(2)) : ends.length;
          boolean isElsewhere =
              group < ends.length
                  && (first < from || first > to || first >= ends[group])
                  && (hour + "/" + name).equals(fileName(group, first));
          if (name.endsWith(".parquet") && !isElsewhere) {
            files.add(hour + "/" + name);
          }
        }
      }
    }
    return files;
  }

  /** Those of these windows' times, and any whose name has not the form of an exporter's. */
  private List<String> foldersIn(String parent, long from, long to) throws IOException {
    String first = hourFolderOf(startOf(from));
    String last = hourFolderOf(startOf(to));
    List<String> folders = new ArrayList<>();
    for (String name : store.list(parent)) {
      String folder = parent + "/" + name;
      if (!FOLDER.matcher(folder).matches()
          || first.startsWith(folder)
          || (first.compareTo(folder) < 0 && folder.compareTo(last) <= 0)) {
        folders.add(folder);
      }
    }
    return folders;
  }

  /** How many gaps these groups' manifests name among these windows. */
  public long gapsAmong(List<Integer> groups, long from, long to) throws IOException {
    long missing = 0;
    for (int group : groups) {
      for (Manifest manifest : manifests(group, from, to)) {
        missing += manifest.contents().missing().size();
      }
    }
    return missing;
  }

  /** The manifests of a group that cover any of these windows, in order. */
  List<Manifest> manifests(int group, long from, long to) throws IOException {
    String first = manifestName(group, from);
    String last = manifestName(group, to);
    List<Manifest> found = new ArrayList<>();
    List<String> days = store.list(folderOf(group));
    boolean reached = false;
    for (int day = days.size() - 1; day >= 0 && !reached; day--) {
      if ((folderOf(group) + "/" + days.get(day)).compareTo(last) > 0) {
        continue;
      }
      List<String> names = manifestsOf(group, days.get(day));
      for (int i = names.size() - 1; i >= 0 && !reached; i--) {
        if (names.get(i).compareTo(last) <= 0) {
          found.add(0, manifest(names.get(i)));
          reached = names.get(i).compareTo(first) <= 0;
        }
      }
    }
    found.removeIf(manifest -> manifest.contents().to() < from);
    return found;
  }

  /** False if the store has no such file. */
  boolean download(String name, Scratch into) throws IOException {
    return store.read(name, into::fillFrom).isPresent();
  }

  private Manifest manifest(String name) throws IOException {
    byte[] json = store.get(name).orElseThrow(() -> lacks(store, name));
    Manifest manifest = parse(name, json, Manifest.class);
    if (manifest.contents() == null) {
      throw new IOException(name + " is damaged");
    }
    return manifest;
  }

  private List<String> manifestsOf(int group, String day) throws IOException {
    String folder = folderOf(group) + "/" + day;
    return store.list(folder).stream()
        .filter(name -> name.matches("\\d+\\.json"))
        .map(name -> folder + "/" + name)
        .toList();
  }

  /** Names sort as their windows do. By day, so that finding the last takes two short lists. */
  private String manifestName(int group, long from) {
    return String.format(
        Locale.ROOT, "%s/%s/%012d.json", folderOf(group), startOf(from).toLocalDate(), from);
  }

  private static String folderOf(int group) {
    return "manifests/g" + group;
  }

  private OffsetDateTime startOf(long window) {
    return Instant.ofEpochMilli(origin.layout().startOf(window)).atOffset(ZoneOffset.UTC);
  }

  private static <T> T parse(String name, byte[] json, Class<T> type) throws IOException {
    try {
      return Optional.ofNullable(Json.read(json, type))
          .orElseThrow(() -> new IOException(name + " is damaged"));
    } catch (UncheckedIOException e) {
      throw new IOException(name + " is damaged", e);
    }
  }

  private static IOException lacks(Store store, String name) {
    return new IOException(store + " lacks " + name);
  }
}
