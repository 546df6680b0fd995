package dev.magpie.server.engine.storage.manifest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.engine.storage.manifest.Pages.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The logs' manifests in the metadata store, and the newest seen of each. Thread-safe. */
public final class Manifests {
  /** A whole manifest as it is stored. */
  public static final class Versioned {
    private final Manifest manifest;
    private final int version;
    private final List<Page> pages;
    // Of its document. Metadata that has gone back in time may use the version again.
    private final int checksum;

    private Versioned(Manifest manifest, Document document, List<Page> pages) {
      this.manifest = manifest;
      this.version = document.version();
      this.pages = pages;
      this.checksum = Arrays.hashCode(document.bytes());
    }

    private boolean isStoredAs(Document document) {
      return document.version() == version && Arrays.hashCode(document.bytes()) == checksum;
    }

    public Manifest manifest() {
      return manifest;
    }

    public int version() {
      return version;
    }
  }

  /**
   * What a manifest's document holds beside the manifest's own fields.
   *
   * @param pages the names of those whose segments come before the ones in the document
   */
  record Paging(@Nullable List<String> pages) {}

  private static final Versioned ABSENT = new Versioned(Manifest.EMPTY, Document.NONE, List.of());

  private final Documents documents;
  private final Pages pages;
  private final Map<String, Versioned> newest = new ConcurrentHashMap<>();
  // Invariant: the newest manifest seen is right about where each index below this one lives.
  private final Map<String, Long> settledBelow = new ConcurrentHashMap<>();
  private final Set<String> refreshing = ConcurrentHashMap.newKeySet();

  public Manifests(Documents documents) {
    this.documents = documents;
    this.pages = new Pages(documents);
  }

  /** The newest that was seen here, however long ago. */
  public Manifest known(String log) {
    return newest.getOrDefault(log, ABSENT).manifest();
  }

  /** May be stale. */
  public CompletableFuture<Versioned> read(String log) {
    return read(log, documents::read);
  }

  private CompletableFuture<Versioned> read(
      String log, Function<String, CompletableFuture<Document>> reader) {
    Versioned before = newest.getOrDefault(log, ABSENT);
    return reader
        .apply(nameOf(log))
        .thenCompose(
            document -> mayFollow(document, before) ? learn(log, document) : readLatest(log));
  }

  /** See {@link Documents#readCached}. */
  public CompletableFuture<Versioned> readCached(String log) {
    return read(log, documents::readCached);
  }

  /** If the metadata has gone back in time, it forgets what it had seen of the log. */
  public CompletableFuture<Versioned> readLatest(String log) {
    Versioned before = newest.getOrDefault(log, ABSENT);
    return documents
        .readLatest(nameOf(log))
        .thenCompose(
            document -> {
              if (!mayFollow(document, before) && newest.remove(log, before)) {
                settledBelow.remove(log);
              }
              return learn(log, document);
            });
  }

  private static boolean mayFollow(Document document, Versioned earlier) {
    return document.version() > earlier.version || earlier.isStoredAs(document);
  }

  /**
   * A manifest that is right about the durable entries below this index. A stale one need not be:
   * its open ledger may have been closed since, and hold other bytes for an index beyond its end.
   */
  public CompletableFuture<Manifest> covering(String log, long end) {
    Manifest known = knownToCover(log, end);
    if (known != null) {
      return completedFuture(known);
    }
    return readLatest(log)
        .thenApply(
            latest -> {
              settle(log, end);
              return latest.manifest();
            });
  }

  /** The same without asking, or null. */
  public @Nullable Manifest knownToCover(String log, long end) {
    long settled = settledBelow.getOrDefault(log, 0L);
    Manifest known = known(log);
    Segment open = known.open();
    return open != null && end <= Math.max(settled, open.first()) ? known : null;
  }

  /** For a writer on this node, whose segments are known here without asking. */
  public void settle(String log, long end) {
    settledBelow.merge(log, end, Math::max);
  }

  /**
   * For a writer elsewhere. A manifest that ends with the writer's segment is right about all that
   * the writer has called durable. Any other is read again, in time for a later mark.
   */
  public void settleByWordOf(String log, DurableMark mark) {
    if (known(log).openLedger() == mark.segment()) {
      settle(log, mark.end());
    } else {
      refresh(log);
    }
  }

  /** Has the manifest read again, unless that is under way. */
  public void refresh(String log) {
    if (refreshing.add(log)) {
      read(log).whenComplete((now, failure) -> refreshing.remove(log));
    }
  }

  /** Compare-and-set. After a failure it may have taken effect. */
  private CompletableFuture<Boolean> replace(String log, Versioned old, Manifest next) {
    int version = old.version + 1;
    List<Segment> stored = Segment.withStubs(next.segments());
    return pages
        .write(log, version, stored, old.pages)
        .thenCompose(
            paged -> {
              Document document = new Document(documentOf(next, stored, paged), version);
              return replace(log, old, new Versioned(next, document, paged), document.bytes());
            });
  }

  private CompletableFuture<Boolean> replace(
      String log, Versioned old, Versioned next, byte[] bytes) {
    return documents
        .write(nameOf(log), bytes, old.version)
        .thenApply(
            written -> {
              if (written) {
                remember(log, next);
                if (!next.pages.equals(old.pages)) {
                  // What a failed sweep leaves is part of the next one.
                  pages.sweep(log, next.version, next.pages).exceptionally(failure -> null);
                }
              }
              return written;
            });
  }

  private static byte[] documentOf(Manifest manifest, List<Segment> all, List<Page> itsPages) {
    int paged = itsPages.stream().mapToInt(page -> page.segments().size()).sum();
    ObjectNode fields =
        Json.MAPPER.valueToTree(manifest.withSegments(all.subList(paged, all.size())));
    return Packed.toBytes(fields.putPOJO("pages", itsPages.stream().map(Page::name).toList()));
  }

  /** Applies the change until it wins or changes nothing, and gives the manifest as it then was. */
  public CompletableFuture<Manifest> update(String log, UnaryOperator<Manifest> change) {
    return read(log).thenCompose(old -> update(log, old, change));
  }

  /**
   * The same, beginning with one that the caller has read. Its age does no harm: any time may pass
   * between a read and a write, and the write fails if the manifest has changed.
   */
  public CompletableFuture<Manifest> update(
      String log, Versioned old, UnaryOperator<Manifest> change) {
    Manifest next = change.apply(old.manifest());
    if (next.equals(old.manifest())) {
      return completedFuture(next);
    }
    return replace(log, old, next)
        .thenCompose(written -> written ? completedFuture(next) : update(log, change));
  }

  private CompletableFuture<Versioned> learn(String log, Document document) {
    Versioned known = newest.getOrDefault(log, ABSENT);
    if (document.version() <= known.version) {
      return completedFuture(known);
    }
    List<String> names =
        Objects.requireNonNullElse(Packed.read(document.bytes(), Paging.class).pages(), List.of());
    return pages
        .read(log, names, known.pages)
        .thenCompose(
            found ->
                found.isPresent()
                    ? completedFuture(remember(log, wholeOf(document, found.get())))
                    : learnLater(log, document.version()));
  }

  /** A page of this version has been deleted, so there must be a later one. */
  private CompletableFuture<Versioned> learnLater(String log, int version) {
    return documents
        .readLatest(nameOf(log))
        .thenCompose(
            latest ->
                latest.version() > version
                    ? learn(log, latest)
                    : LogException.failed("a page of the manifest of " + log + " is missing"));
  }

  private static Versioned wholeOf(Document document, List<Page> itsPages) {
    Manifest rest = Packed.read(document.bytes(), Manifest.class);
    List<Segment> all = new ArrayList<>();
    itsPages.forEach(page -> all.addAll(page.segments()));
    all.addAll(rest.segments());
    return new Versioned(rest.withSegments(Segment.withoutStubs(all)), document, itsPages);
  }

  private Versioned remember(String log, Versioned seen) {
    return newest.merge(log, seen, (a, b) -> a.version() >= b.version() ? a : b);
  }

  private static String nameOf(String log) {
    return "logs/" + log;
  }
}
