package dev.magpie.server.engine.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Release;
import dev.magpie.server.contracts.cluster.Documents.Document;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Raises the cluster's format to the newest that its members know, if all are up and agree on it.
 *
 * <p>A node may be going back to the earlier release at that very moment. So the definition changes
 * only if no member has started since it was asked, and a node reads the definition again after it
 * has recorded its start.
 */
final class Finalization {
  private Finalization() {}

  /** Gives the format that is then in force, or fails with a {@link Refusal}. */
  static CompletableFuture<Integer> run(Store store) {
    return store
        .readLatest(Metadata.DEFINITION)
        .thenCompose(
            definition ->
                store
                    .children(StoredDirectory.MEMBERS)
                    .thenCompose(members -> raise(store, definition, members)));
  }

  private static CompletableFuture<Integer> raise(
      Store store, Document definition, List<String> members) {
    return store
        .readAll(Presence.STARTS, members)
        .thenCompose(
            starts ->
                store
                    .readAll(StoredDirectory.PRESENT, members)
                    .thenCompose(runs -> raise(store, definition, agreedFormat(runs), starts)));
  }

  private static CompletableFuture<Integer> raise(
      Store store, Document definition, int format, Map<String, Document> starts) {
    int inForce = ClusterDefinition.formatOf(definition.bytes());
    if (format <= inForce) {
      return completedFuture(inForce);
    }
    Map<String, Integer> unchanged = new HashMap<>();
    starts.forEach((id, start) -> unchanged.put(Presence.STARTS + "/" + id, start.version()));
    return store
        .writeIf(
            unchanged,
            Metadata.DEFINITION,
            ClusterDefinition.inFormat(format, definition),
            definition.version())
        .thenApply(
            written -> {
              if (!written) {
                throw Refusal.unavailable("a node has just started or stopped; try again");
              }
              return format;
            });
  }

  private static int agreedFormat(Map<String, Document> runs) {
    SortedMap<String, Release> releases = new TreeMap<>();
    runs.forEach(
        (id, run) -> {
          if (run.exists()) {
            releases.put(id, Json.read(run.bytes(), Presence.Run.class).release());
          }
        });
    refuseFor(
        runs.keySet().stream().filter(id -> !releases.containsKey(id)).toList(),
        "these members are down, so start or remove them first");
    int newest = releases.values().stream().mapToInt(Release::newestFormat).max().orElseThrow();
    releases.values().removeIf(release -> release.knows(newest));
    refuseFor(
        List.copyOf(releases.keySet()),
        "these members do not know format " + newest + ", so upgrade them first");
    return newest;
  }

  private static void refuseFor(List<String> members, String reason) {
    if (!members.isEmpty()) {
      throw Refusal.conflict(reason + ": " + members.stream().sorted().collect(joining(", ")));
    }
  }
}
