package dev.magpie.server.engine.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.server.contracts.cluster.Documents.Document;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Records after which of its starts each node was last removed. A missing entry among the members
 * proves no removal, since metadata that has gone back in time may lack it too.
 */
final class Removals {
  private static final String FOLDER = "removals";

  private Removals() {}

  /** Comes before the member's entry is deleted. */
  static CompletableFuture<Boolean> record(Store store, String node) {
    return store
        .makeFolder(FOLDER)
        .thenCompose(made -> store.readLatest(Presence.STARTS + "/" + node))
        .thenApply(starts -> Integer.toString(Math.max(0, starts.version())).getBytes(UTF_8))
        .thenCompose(start -> store.overwrite(FOLDER + "/" + node, start));
  }

  /** Whether the node was removed after this start of it, or after a later one. */
  static boolean cameAfter(Store store, String node, int start)
      throws ExecutionException, InterruptedException {
    Document removal = store.readLatest(FOLDER + "/" + node).get();
    return removal.exists() && Integer.parseInt(new String(removal.bytes(), UTF_8)) >= start;
  }
}
