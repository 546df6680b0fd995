package dev.magpie.server.engine.metadata.voter;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.metadata.voter.SuccessionGossip.Compare;
import dev.magpie.server.engine.metadata.voter.SuccessionGossip.Contact;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.zookeeper.common.Time;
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
 *
 * <p>A voter that is resumed with its memory does not start again, and no clock tells it so. So it
 * also asks before each transaction, as the leader of several voters asks its followers.
 */
final class StorageRollCall {
  /**
   * What a storage node that cannot reach the metadata tells the first voter, once a second.
   *
   * @param seats the most voters that it knows of, from any source
   * @param savedSeats how many are on its disk, or 0
   */
  @Peers.Named("voter.storage-report")
  record Report(
      @Nullable String clusterId,
      String node,
      String machine,
      String address,
      int seats,
      int savedSeats)
      implements Peers.Request<Received> {}

  record Received() {}

  /** A node answers this also before it has joined. */
  @Peers.Named("voter.storage-question")
  record Question() implements Peers.Request<Report> {}

  /** Then all members are asked, and not only the last that confirmed. */
  private static final long ASK_ALL_AFTER_MS = 20;

  private static final long GIVE_UP_MS = 2000;

  private final OtherVoters otherVoters;
  private final Peers peers;
  private final String machine;
  private final Map<String, Report> reports = new ConcurrentHashMap<>();
  // Of the last confirmation: who gave it, and when it was asked for, by ZooKeeper's clock.
  private volatile String confirmer = "";
  private volatile long askedMs = Long.MIN_VALUE;

  StorageRollCall(OtherVoters otherVoters, Peers peers, String machine) {
    this.machine = machine;
    this.otherVoters = otherVoters;
    this.peers = peers;
  }

  CompletableFuture<Received> receive(Report report) {
    if (isOfAFellow(report)) {
      reports.put(report.node(), report);
    }
    return completedFuture(new Received());
  }

  private boolean isOfAFellow(Report report) {
    return !OtherVoters.isStranger(otherVoters.clusterId(), report.clusterId())
        && !report.machine().equals(machine);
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
    storing.forEach(member -> ask(member, this::receive));
  }

  /** A member that has moved can register its address only once it has confirmed this voter. */
  private void ask(Member member, Consumer<Report> answered) {
    reportOf(member, member.peerAddress()).thenAccept(answered);
    Report last = reports.get(member.id());
    if (last != null && !last.address().equals(member.peerAddress())) {
      reportOf(member, last.address()).thenAccept(answered);
    }
  }

  /**
   * Whether a request that came at this time may become a transaction. That takes the answer to a
   * later question, since a snapshot holds all earlier ones. Blocks.
   */
  boolean confirmsSince(long requestMs, Supplier<List<Member>> members) {
    if (requestMs < askedMs) {
      return true;
    }
    List<Member> storing = otherStorageNodes(members.get());
    if (storing.isEmpty()) {
      return true;
    }
    long nowMs = Time.currentElapsedTime();
    CompletableFuture<String> first = new CompletableFuture<>();
    List<Member> last = storing.stream().filter(one -> one.id().equals(confirmer)).toList();
    if (confirmsWithin(last.isEmpty() ? 0 : ASK_ALL_AFTER_MS, last, first)
        || confirmsWithin(GIVE_UP_MS, storing, first)) {
      confirmer = first.join();
      askedMs = nowMs;
      return true;
    }
    reports.clear();
    return false;
  }

  private boolean confirmsWithin(long ms, List<Member> asked, CompletableFuture<String> first) {
    for (Member member : asked) {
      ask(
          member,
          its -> {
            if (its.seats() == 1 && its.node().equals(member.id()) && isOfAFellow(its)) {
              first.complete(its.node());
            }
          });
    }
    return first.thenApply(any -> true).completeOnTimeout(false, ms, MILLISECONDS).join();
  }

  /** A node of 0.5 only compares seats, and one that has not joined yet refuses that. */
  private CompletableFuture<Report> reportOf(Member member, String address) {
    String clusterId = Objects.requireNonNullElse(otherVoters.clusterId(), "");
    Seating seating = otherVoters.seating();
    Compare question =
        new Compare(clusterId, member.id(), Contact.of(seating.self()), seating.seats(), null);
    return peers
        .ask(address, question, GIVE_UP_MS)
        .thenApply(its -> (its.later() == null ? its.seats() : its.later().seats()).size())
        .thenApply(seats -> new Report(clusterId, member.id(), member.machine(), address, seats, 0))
        .exceptionallyCompose(refused -> peers.ask(address, new Question(), GIVE_UP_MS));
  }
}
