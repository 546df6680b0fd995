package dev.magpie.server.engine.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Release;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.runtime.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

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
  static CompletableFuture<Integer> run(Store store, Presence presence) {
    return store
        .readLatest(Metadata.DEFINITION)
        .thenCompose(
            definition ->
                store
                    .children(StoredDirectory.MEMBERS)
                    .thenCompose(members -> raise(store, presence, definition, members)));
  }

  private static CompletableFuture<Integer> raise(
      Store store, Presence presence, Document definition, List<String> members) {
    return store
        .readAll(Presence.STARTS, members)
        .thenCompose(
            starts ->
                store
                    .readAll(StoredDirectory.PRESENT, members)
                    .thenCompose(runs -> releasesOf(runs, presence))
                    .thenCompose(
                        up -> raise(store, definition, agreedFormat(members, up), starts)));
  }

  /** By id, of the members that answer. An entry outlasts its process by some seconds. */
  private static CompletableFuture<Map<String, Release>> releasesOf(
      Map<String, Document> entries, Presence presence) {
    Map<String, Release> releases = new ConcurrentHashMap<>();
    List<CompletableFuture<?>> asked = new ArrayList<>();
    entries.forEach(
        (id, entry) -> {
          if (entry.exists()) {
            Presence.Run run = Json.read(entry.bytes(), Presence.Run.class);
            asked.add(
                presence
                    .answers(run, run.peerAddress())
                    .thenAccept(
                        up -> {
                          if (up) {
                            releases.put(id, run.release());
                          }
                        }));
          }
        });
    return Futures.all(asked).thenApply(done -> releases);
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

  private static int agreedFormat(List<String> members, Map<String, Release> releases) {
    refuseFor(
        members.stream().filter(id -> !releases.containsKey(id)).toList(),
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
