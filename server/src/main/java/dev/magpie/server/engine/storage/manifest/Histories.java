package dev.magpie.server.engine.storage.manifest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Documents.Document;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The storage nodes' {@link History histories} in the metadata store, and their objections. */
public final class Histories {
  private static final String OBJECTIONS = "storage/objections";

  /** Why a storage node does not accept the metadata. */
  public enum Objection {
    /** The node's disk has all of its marks that the metadata has, and later ones. */
    METADATA_IS_OLDER,
    /** Each has marks that the other lacks, so the node has run here with another disk. */
    OTHER_BRANCH,
    /** The metadata is being restored from the disks, and this one may know more than the rest. */
    YET_TO_RESTORE,
    /**
     * The node was away when another branch's manifests were replaced. Its marks in the metadata
     * may still be that branch's, and so say nothing against the manifests. It disputes nothing.
     */
    MISSED_RESTORE
  }

  public record Versioned(History history, int version) {}

  record Objections(Map<String, Objection> byNode) {}

  private final Documents documents;

  public Histories(Documents documents) {
    this.documents = documents;
  }

  public CompletableFuture<Versioned> read(String node, boolean latest) {
    return (latest ? documents.readLatest(nameOf(node)) : documents.read(nameOf(node)))
        .thenApply(read -> new Versioned(read.parse(History.class, History.NONE), read.version()));
  }

  /** Compare-and-set. After a failure it may have taken effect. */
  public CompletableFuture<Boolean> replace(String node, Versioned old, History next) {
    History full = old.history();
    boolean turnsPage =
        next.forgotten() == full.forgotten() + 1 && full.forgotten() % History.RUNS_KEPT == 0;
    return (turnsPage ? writePage(node, full) : completedFuture(true))
        .thenCompose(
            written ->
                written
                    ? documents.write(nameOf(node), Json.toBytes(next), old.version())
                    : completedFuture(false));
  }

  /** Like {@link History#continues}, but it looks up a run that is no longer listed. */
  public CompletableFuture<Boolean> continues(String node, History recorded, History other) {
    long lastRun = other.forgotten() + other.runs().size() - 1;
    if (other.runs().isEmpty() || lastRun >= recorded.forgotten()) {
      return completedFuture(recorded.continues(other));
    }
    return documents
        .readLatest(pageOf(node, lastRun))
        .thenApply(page -> page.parse(History.class, recorded).continues(other));
  }

  /** Keeps a full list of runs, just before the first of them is dropped. */
  private CompletableFuture<Boolean> writePage(String node, History full) {
    String name = pageOf(node, full.forgotten());
    byte[] bytes = Json.toBytes(full.withProgress(Map.of()));
    return documents.read(name).thenCompose(old -> documents.write(name, bytes, old.version()));
  }

  /** By node. Even if not the latest, they are no older than what this node has read before. */
  public CompletableFuture<Map<String, Objection>> objections(boolean latest) {
    return (latest ? documents.readLatest(OBJECTIONS) : documents.readCached(OBJECTIONS))
        .thenApply(Histories::objectionsIn);
  }

  /** Gives them as they then are. It writes nothing if the change leaves them alone. */
  public CompletableFuture<Map<String, Objection>> amendObjections(
      Consumer<Map<String, Objection>> change) {
    return documents
        .readLatest(OBJECTIONS)
        .thenCompose(
            document -> {
              Map<String, Objection> old = objectionsIn(document);
              Map<String, Objection> next = new TreeMap<>(old);
              change.accept(next);
              if (next.equals(old)) {
                return completedFuture(next);
              }
              return documents
                  .write(OBJECTIONS, Json.toBytes(new Objections(next)), document.version())
                  .thenCompose(
                      written -> written ? completedFuture(next) : amendObjections(change));
            });
  }

  private static Map<String, Objection> objectionsIn(Document document) {
    return document.parse(Objections.class, new Objections(Map.of())).byNode();
  }

  private static String pageOf(String node, long run) {
    return "storage/runs-" + run / History.RUNS_KEPT + "-" + node;
  }

  private static String nameOf(String node) {
    return "storage/history-" + node;
  }
}
