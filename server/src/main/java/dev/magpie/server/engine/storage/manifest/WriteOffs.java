package dev.magpie.server.engine.storage.manifest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Documents.Document;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The operator's overrule: nodes whose copies are given up, so that nothing waits for them. */
public final class WriteOffs {
  private static final String NAME = "storage/write-offs";

  /**
   * The stored list.
   *
   * @param below by node: it is written off for the ledgers below this id, which has no limit until
   *     the node is heard from again
   */
  public record Listing(Map<String, Long> below) {
    public static final Listing NONE = new Listing(Map.of());

    public boolean covers(String node, long ledger) {
      return ledger < below.getOrDefault(node, 0L);
    }

    public boolean isGone(String node) {
      return below.getOrDefault(node, 0L) == Long.MAX_VALUE;
    }

    public Listing with(String node, long ledger) {
      Map<String, Long> nodes = new TreeMap<>(below);
      nodes.put(node, ledger);
      return new Listing(nodes);
    }
  }

  private final Documents documents;

  public WriteOffs(Documents documents) {
    this.documents = documents;
  }

  public CompletableFuture<Listing> read() {
    return documents.read(NAME).thenApply(WriteOffs::parse);
  }

  public CompletableFuture<Void> set(String node, long below) {
    return documents
        .read(NAME)
        .thenCompose(
            document ->
                documents.write(
                    NAME, Json.toBytes(parse(document).with(node, below)), document.version()))
        .thenCompose(written -> written ? completedFuture(null) : set(node, below));
  }

  private static Listing parse(Document document) {
    return document.parse(Listing.class, Listing.NONE);
  }
}
