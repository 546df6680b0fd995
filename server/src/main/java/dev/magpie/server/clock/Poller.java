package dev.magpie.server.clock;

import dev.magpie.server.clock.ClusterClock.Keeper;
import dev.magpie.server.clock.ClusterClock.TimeQuery;
import dev.magpie.server.clock.ClusterClock.Voter;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks other nodes what time it is, and keeps the voters' last answers. Thread-safe. */
final class Poller {
  static final long MAX_ROUND_TRIP_MS = 500;

  private final Loop loop;
  private final Peers peers;
  private final InstantSource wall;
  private final Member self;
  private final Supplier<List<Voter>> voters;
  private final KeptTime time;
  private volatile @Nullable Directory directory;
  private volatile Poll lastPoll = Poll.NONE;
  private volatile double pace;

  Poller(
      Loop loop,
      Peers peers,
      InstantSource wall,
      Member self,
      Supplier<List<Voter>> voters,
      KeptTime time) {
    this.loop = loop;
    this.peers = peers;
    this.wall = wall;
    this.self = self;
    this.voters = voters;
    this.time = time;
  }

  void joined(Directory directory) {
    this.directory = directory;
  }

  /** Notes a poll of the voters that is acted on. */
  void accepted(Poll poll) {
    pace = poll.paceSince(lastPoll);
    lastPoll = poll;
  }

  Poll last() {
    return lastPoll;
  }

  double pace() {
    return pace;
  }

  boolean isOfMembers(Poll poll) {
    Directory joined = directory;
    return joined != null
        && poll.replies().stream()
            .allMatch(
                reply -> {
                  Member member = joined.view().members().get(reply.times().node());
                  return member != null && member.peerAddress().equals(reply.address());
                });
  }

  CompletableFuture<Poll> pollVoters() {
    List<Voter> asked = voters.get();
    CompletableFuture<Poll> ofVoters = poll(addressesOf(asked)).thenApply(poll -> poll.from(asked));
    List<Voter> other = lastPoll.isTied() ? tieBreaker() : List.of();
    return other.isEmpty()
        ? ofVoters
        : ofVoters.thenCombine(pollClocks(other), Poll::withTieBreaker);
  }

  /** Never fails. */
  CompletableFuture<Poll> poll(List<String> addresses) {
    TimeQuery query =
        new TimeQuery(
            time.state() == KeptTime.State.CONFIRMED
                ? new Keeper(self.peerAddress(), time.timeMs())
                : null,
            voters.get().stream().anyMatch(voter -> voter.id().equals(self.id()))
                ? wall.millis()
                : null);
    return poll(addresses, query);
  }

  /** Tells them nothing. */
  CompletableFuture<Poll> pollClocks(List<Voter> asked) {
    return poll(addressesOf(asked), new TimeQuery(null, null)).thenApply(poll -> poll.from(asked));
  }

  /** The first member that is up on a machine without a voter, if there is one. */
  private List<Voter> tieBreaker() {
    Directory joined = directory;
    if (joined == null) {
      return List.of();
    }
    ClusterView view = joined.view();
    return onOtherMachines(view.members().values())
        .filter(one -> view.present().contains(one.id()))
        .limit(1)
        .map(one -> new Voter(one.id(), one.peerAddress()))
        .toList();
  }

  /** One member each from so many machines that have no voter. */
  List<Voter> withoutAVoter(List<Member> members, int most) {
    Map<String, Voter> byMachine = new TreeMap<>();
    onOtherMachines(members)
        .forEach(one -> byMachine.put(one.machine(), new Voter(one.id(), one.peerAddress())));
    return byMachine.values().stream().limit(most).toList();
  }

  private Stream<Member> onOtherMachines(Collection<Member> members) {
    List<String> ids = voters.get().stream().map(Voter::id).toList();
    List<String> machines =
        members.stream().filter(one -> ids.contains(one.id())).map(Member::machine).toList();
    return members.stream().filter(one -> !machines.contains(one.machine()));
  }

  private static List<String> addressesOf(List<Voter> nodes) {
    return nodes.stream().map(Voter::address).toList();
  }

  private CompletableFuture<Poll> poll(List<String> addresses, TimeQuery query) {
    return Futures.valuesOf(addresses.stream().map(address -> ask(address, query)).toList())
        .thenApply(all -> new Poll(all.stream().flatMap(Optional::stream).toList(), all.size()));
  }

  private CompletableFuture<Optional<Poll.Reply>> ask(String address, TimeQuery query) {
    long sentMs = loop.nowMs();
    return peers
        .ask(address, query, MAX_ROUND_TRIP_MS)
        .thenApply(times -> Optional.of(new Poll.Reply(address, times, sentMs, loop.nowMs())))
        .exceptionally(silent -> Optional.empty())
        .thenApply(reply -> reply.filter(one -> one.receivedMs() - sentMs <= MAX_ROUND_TRIP_MS));
  }
}
