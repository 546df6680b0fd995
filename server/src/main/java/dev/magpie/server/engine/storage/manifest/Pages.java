package dev.magpie.server.engine.storage.manifest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.runtime.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Keeps the older segments of long manifests in documents of their own, since one document holds a
 * megabyte at most. A manifest's own document names its pages and holds the newest segments, so one
 * compare-and-set still makes each change.
 *
 * <p>A page never changes. It is written before the manifest that first names it, and its name
 * begins with the version which that manifest will have. A manifest names only such new pages, and
 * those of the version before it. So a page that is no newer than some version of the manifest, and
 * is not named by it, will never be named again, and may be deleted. Thread-safe.
 */
final class Pages {
  // So many fit in a document even if every member has a name of its own, of the greatest length.
  static final int SEGMENTS_A_PAGE = 2000;

  /** Some closed segments or {@link Segment#withStubs stubs} in a row; never none. */
  record Page(String name, List<Segment> segments) {
    long lastLedger() {
      return segments.get(segments.size() - 1).ledger();
    }
  }

  /** What a page's document holds. */
  record Content(List<Segment> segments) {}

  private final Documents documents;

  Pages(Documents documents) {
    this.documents = documents;
  }

  /**
   * The pages with these names, or nothing if one has been deleted since.
   *
   * @param known need not be read again
   */
  CompletableFuture<Optional<List<Page>>> read(String log, List<String> names, List<Page> known) {
    Map<String, Page> byName = known.stream().collect(Collectors.toMap(Page::name, page -> page));
    List<CompletableFuture<Optional<Page>>> reads = new ArrayList<>();
    for (String name : names) {
      Page page = byName.get(name);
      reads.add(page == null ? read(log, name) : completedFuture(Optional.of(page)));
    }
    return Futures.valuesOf(reads)
        .thenApply(found -> found.stream().flatMap(Optional::stream).toList())
        .thenApply(pages -> pages.size() == names.size() ? Optional.of(pages) : Optional.empty());
  }

  /**
   * Gives pages that hold all but the newest of these segments, once they are stored.
   *
   * @param old those of the version before, which are kept where nothing has changed
   */
  CompletableFuture<List<Page>> write(
      String log, int version, List<Segment> segments, List<Page> old) {
    List<CompletableFuture<Page>> pages = new ArrayList<>();
    int from = 0;
    for (Page page : old) {
      int to = from;
      while (to < segments.size() - 1 && segments.get(to).ledger() <= page.lastLedger()) {
        to++;
      }
      List<Segment> now = segments.subList(from, to);
      if (!now.isEmpty()) {
        pages.add(now.equals(page.segments()) ? completedFuture(page) : write(log, version, now));
      }
      from = to;
    }
    for (; segments.size() - from > SEGMENTS_A_PAGE; from += SEGMENTS_A_PAGE) {
      pages.add(write(log, version, segments.subList(from, from + SEGMENTS_A_PAGE)));
    }
    return Futures.valuesOf(pages);
  }

  /** Deletes the pages that this version of the manifest has dropped, or that lost a race to it. */
  CompletableFuture<Void> sweep(String log, int version, List<Page> named) {
    Set<String> needed = named.stream().map(Page::name).collect(Collectors.toSet());
    return documents
        .list(folderOf(log))
        .thenCompose(
            names ->
                Futures.all(
                    names.stream()
                        .filter(name -> versionIn(name) <= version && !needed.contains(name))
                        .map(name -> documents.delete(folderOf(log) + name))
                        .toList()));
  }

  private CompletableFuture<Optional<Page>> read(String log, String name) {
    return documents
        .read(folderOf(log) + name)
        .thenApply(
            document ->
                document.exists()
                    ? Optional.of(new Page(name, parse(document.bytes())))
                    : Optional.empty());
  }

  private CompletableFuture<Page> write(String log, int version, List<Segment> segments) {
    byte[] bytes = Packed.toBytes(new Content(segments));
    // Named by its content, so that it is as good if a rival or an earlier try has written it.
    Page page = new Page(version + "-" + UUID.nameUUIDFromBytes(bytes), List.copyOf(segments));
    return documents
        .write(folderOf(log) + page.name(), bytes, Documents.ABSENT)
        .thenApply(wasAbsent -> page);
  }

  /** Segments with the same members share one list, which is most of their memory. */
  private static List<Segment> parse(byte[] bytes) {
    Map<List<String>, List<String>> lists = new HashMap<>();
    return Packed.read(bytes, Content.class).segments().stream()
        .map(s -> s.withMembers(lists.computeIfAbsent(s.members(), same -> same)))
        .toList();
  }

  private static int versionIn(String name) {
    return Integer.parseInt(name.substring(0, name.indexOf('-')));
  }

  private static String folderOf(String log) {
    return "pages/" + log + "/";
  }
}
