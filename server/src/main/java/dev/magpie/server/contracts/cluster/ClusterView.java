package dev.magpie.server.contracts.cluster;

import java.util.Collections;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a node last heard from the metadata store. It may be stale: it guides work, and nothing
 * relies on it for being right.
 *
 * @param members every node that has joined, by id, whether it is up or not
 * @param present the ids of those with a session, which outlives a dead node by some seconds
 * @param owners by the log's name; a log that was never claimed is absent
 */
public record ClusterView(
    SortedMap<String, Member> members,
    Set<String> present,
    SortedMap<String, Ownership> owners,
    Guidance guidance) {
  public ClusterView {
    members = Collections.unmodifiableSortedMap(new TreeMap<>(members));
    present = Set.copyOf(present);
    owners = Collections.unmodifiableSortedMap(new TreeMap<>(owners));
  }

  /** Whether the node is neither shutting down nor being drained, and so may be given more work. */
  public boolean stays(Member node) {
    return !node.leaving() && !guidance.isDraining(node.id());
  }

  public boolean hasMemberAt(String peerAddress) {
    return members.values().stream().anyMatch(member -> member.peerAddress().equals(peerAddress));
  }

  public @Nullable Member ownerOf(String log) {
    Ownership ownership = owners.get(log);
    return ownership == null ? null : members.get(ownership.owner());
  }

  public long epochOf(String log) {
    Ownership ownership = owners.get(log);
    return ownership == null ? 0 : ownership.epoch();
  }
}
