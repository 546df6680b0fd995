package dev.magpie.server.engine.metadata.voter;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.cluster.Seat;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.metadata.voter.Succession.Known;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the {@link Succession} to nodes that go by superseded voters. Either side may be the only
 * one that knows the other's address. So every node calls the former voters, and every voter the
 * members.
 */
final class SuccessionGossip {
  record Contact(String node, String address) {
    static Contact of(Endpoint voter) {
      return new Contact(voter.id(), voter.peerAddress());
    }

    static Contact of(Member member) {
      return new Contact(member.id(), member.peerAddress());
    }
  }

  /**
   * @param node whom the asker means
   * @param seats those that the asker goes by
   * @param later sent only to a node whose seats it supersedes
   */
  @Peers.Named("voter.compare-seats")
  record Compare(
      String clusterId, String node, Contact asker, List<Seat> seats, @Nullable Known later)
      implements Peers.Request<Compared> {}

  record Compared(List<Seat> seats, @Nullable Known later, boolean knowsAsker) {}

  private static final long ASK_MS = 1000;

  private final Peers peers;
  private final Seating seating;
  private final Supplier<@Nullable String> clusterId;
  private final Supplier<EpochHistory> history;
  private final Supplier<List<Member>> members;
  // Not all that the disk names, since in a copy of the cluster those are the real voters.
  private final Set<Contact> usedVoters = ConcurrentHashMap.newKeySet();
  private boolean calledAll;
  private int turn;

  /** {@code history} and {@code members} are those of the metadata that this node goes by. */
  SuccessionGossip(
      Peers peers,
      Seating seating,
      Supplier<@Nullable String> clusterId,
      Supplier<EpochHistory> history,
      Supplier<List<Member>> members) {
    this.peers = peers;
    this.seating = seating;
    this.clusterId = clusterId;
    this.history = history;
    this.members = members;
    peers.serve(Compare.class, this::answer);
  }

  /** These are, or once were, voters whose metadata this node may use. */
  void remember(List<Endpoint> voters) {
    voters.forEach(voter -> usedVoters.add(Contact.of(voter)));
  }

  /**
   * The first voter is among them, since it may have been alone once.
   *
   * @param current whether the members are those of the latest voters. Earlier ones may be those of
   *     a copy's original
   */
  void tellFormerVoters(boolean current) {
    List<Seat> latest = seating.succession().known().seats();
    if (latest.size() > 1) {
      Stream.concat(
              usedVoters.stream(),
              members.get().stream()
                  .filter(member -> current && member.has(Role.VOTER))
                  .map(Contact::of))
          .distinct()
          .filter(voter -> Seating.indexOf(voter.node(), latest) <= 0)
          .forEach(voter -> tell(voter, any -> true));
    }
  }

  /** All at first, and then one at each call. For one thread only. */
  void callMembers() {
    List<Member> all = members.get();
    if (all.isEmpty()) {
      return;
    }
    if (calledAll) {
      turn = (turn + 1) % all.size();
      call(Contact.of(all.get(turn)));
    } else {
      calledAll = true;
      all.stream().map(Contact::of).forEach(this::call);
    }
  }

  /**
   * Tells those that share this node's voters, and know it at its address. A copy of the cluster
   * has the real nodes as members too.
   */
  CompletableFuture<Void> tellMembers() {
    long generation = Seating.lastHandover(seating.seats());
    Predicate<Compared> isFellow =
        its -> its.knowsAsker() && Seating.lastHandover(its.seats()) == generation;
    return Futures.all(
        members.get().stream().map(member -> tell(Contact.of(member), isFellow)).toList());
  }

  private CompletableFuture<?> tell(Contact other, Predicate<Compared> mayBeTold) {
    return ask(other, null)
        .thenCompose(
            its -> {
              Known news = newsTo(its.seats());
              return news == null || !mayBeTold.test(its) ? completedFuture(its) : ask(other, news);
            })
        .handle((its, silent) -> true);
  }

  private void call(Contact member) {
    ask(member, null)
        .thenAccept(
            its -> {
              Known later = its.later();
              // A copy of the cluster from before the change calls the real members too.
              if (later != null && (its.knowsAsker() || isTheOriginalOf(later))) {
                seating.succession().learn(later);
              }
            });
  }

  /** A copy has registered its own addresses only once it has become a branch. */
  private boolean isTheOriginalOf(Known later) {
    return isMember(Contact.of(seating.self())) && later.continues(history.get());
  }

  private CompletableFuture<Compared> ask(Contact other, @Nullable Known later) {
    String cluster = clusterId.get();
    return cluster == null
        ? CompletableFuture.failedFuture(Refusal.unavailable("this node has no cluster yet"))
        : peers.ask(
            other.address(),
            new Compare(cluster, other.node(), Contact.of(seating.self()), seating.seats(), later),
            ASK_MS);
  }

  private CompletableFuture<Compared> answer(Compare request) {
    if (!request.clusterId().equals(clusterId.get())
        || !request.node().equals(seating.self().id())) {
      return CompletableFuture.failedFuture(Refusal.conflict("another node is at this address"));
    }
    Known later = request.later();
    if (later != null && later.supersedes(seating.seats())) {
      seating.succession().learn(later);
    }
    boolean knowsAsker = usedVoters.contains(request.asker()) || isMember(request.asker());
    return completedFuture(new Compared(seating.seats(), newsTo(request.seats()), knowsAsker));
  }

  private boolean isMember(Contact node) {
    return members.get().stream().map(Contact::of).anyMatch(node::equals);
  }

  private @Nullable Known newsTo(List<Seat> seats) {
    Known known = seating.succession().known();
    return known.supersedes(seats) ? known : null;
  }
}
