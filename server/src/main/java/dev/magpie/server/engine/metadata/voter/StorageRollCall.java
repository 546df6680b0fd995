package dev.magpie.server.engine.metadata.voter;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.metadata.voter.SuccessionGossip.Compare;
import dev.magpie.server.engine.metadata.voter.SuccessionGossip.Contact;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a cluster's first voter from serving alone with a disk from before it got other voters.
 *
 * <p>Nothing on that disk tells of them, so the other storage nodes remember it. One voter becomes
 * three only once every storage member has the three seats on its disk. A single voter that starts
 * again serves only once another storage member knows of just one seat. That member would have
 * noted a growth, so the voter serves the past only if both disks are bad. The wait costs no
 * receipt, since a receipt needs two storage machines.
 *
 * <p>The storage nodes call the voter, since it may not know them or their present addresses.
 */
final class StorageRollCall {
  /**
   * What a storage node that cannot reach the metadata tells the first voter, once a second.
   *
   * @param seats the most voters that it knows of, from any source
   * @param savedSeats how many are on its disk, or 0
   */
  @Peers.Named("voter.storage-report")
  record Report(@Nullable String clusterId, String node, String machine, int seats, int savedSeats)
      implements Peers.Request<Received> {}

  record Received() {}

  private final OtherVoters otherVoters;
  private final Peers peers;
  private final String machine;
  private final Map<String, Report> reports = new ConcurrentHashMap<>();

  StorageRollCall(OtherVoters otherVoters, Peers peers, String machine) {
    this.machine = machine;
    this.otherVoters = otherVoters;
    this.peers = peers;
  }

  CompletableFuture<Received> receive(Report report) {
    if (!OtherVoters.isStranger(otherVoters.clusterId(), report.clusterId())
        && !report.machine().equals(machine)) {
      reports.put(report.node(), report);
    }
    return completedFuture(new Received());
  }

  /**
   * Those of the members that store events, on other machines: one machine's disks go back
   * together.
   */
  List<Member> otherStorageNodes(List<Member> members) {
    return members.stream()
        .filter(member -> member.has(Role.STORAGE) && !member.machine().equals(machine))
        .toList();
  }

  /**
   * Whether one of these knows of no other voter. A new node cannot know of a growth, so it counts
   * only if there are no members yet.
   */
  boolean confirmsSingleVoter(List<Member> storing) {
    return reports.values().stream()
        .filter(
            report ->
                storing.isEmpty()
                    || storing.stream().anyMatch(member -> member.id().equals(report.node())))
        .anyMatch(report -> report.seats() == 1);
  }

  /** The ids of those that have not yet reported all of this voter's seats to be on their disks. */
  List<String> unawareOfGrowth(List<Member> storing) {
    int seats = otherVoters.seating().seats().size();
    return storing.stream()
        .map(Member::id)
        .filter(
            id -> Optional.ofNullable(reports.get(id)).map(Report::savedSeats).orElse(0) != seats)
        .sorted()
        .toList();
  }

  /** Asks these for their seats, since nodes of 0.5 send no reports. Returns at once. */
  void ask(List<Member> storing) {
    String clusterId = otherVoters.clusterId();
    if (clusterId == null) {
      return;
    }
    Seating seating = otherVoters.seating();
    for (Member member : storing) {
      Compare question =
          new Compare(clusterId, member.id(), Contact.of(seating.self()), seating.seats(), null);
      peers
          .ask(member.peerAddress(), question, Voter.ROUND_MS)
          .thenAccept(
              its -> {
                int seats = (its.later() == null ? its.seats() : its.later().seats()).size();
                reports.put(
                    member.id(), new Report(clusterId, member.id(), member.machine(), seats, 0));
              });
    }
  }
}
