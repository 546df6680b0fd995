package dev.magpie.server.engine.metadata.voter;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator's word that this voter's disk may be trusted, as {@code give-up} gives it. */
final class Overrule {
  private static final Logger LOG = LoggerFactory.getLogger(Overrule.class);

  private final String self;
  private final Seating.Place place;
  private final OtherVoters otherVoters;
  private final Peers peers;
  private volatile boolean vouchesForDisk;
  // The ids of the voters that it named; empty once no heir needs it.
  private volatile Set<String> named = Set.of();
  private volatile long givenMs;

  Overrule(String self, Seating.Place place, OtherVoters otherVoters, Peers peers) {
    this.self = self;
    this.place = place;
    this.otherVoters = otherVoters;
    this.peers = peers;
  }

  /** Returns whether it is meant for this voter. One that is proven has no need to keep it. */
  boolean accept(Standing.Vouch vouch, boolean proven) {
    if (!vouch.isFor(self, otherVoters.seating().holders())) {
      LOG.warn("Ignored an operator who vouches for {} of {}", vouch.voter(), vouch.voters());
      return false;
    }
    if (!otherVoters.grown().isEmpty()) {
      LOG.warn("Ignored an operator who vouches for this voter, since it counts too few seats");
      return false;
    }
    if (!proven) {
      LOG.warn("An operator vouches for this voter's disk");
      vouchesForDisk = true;
      givenMs = otherVoters.witness().nowMs();
      named = vouch.voters().stream().map(Endpoint::id).collect(toUnmodifiableSet());
    }
    return true;
  }

  /** It lasts through restarts of the server, until that has served. */
  boolean vouchesForDisk() {
    return vouchesForDisk;
  }

  void hasServed() {
    vouchesForDisk = false;
  }

  /**
   * Vouches for the heir of a handover that was under way at the overrule and ended after it, since
   * the heir would wait for the same absent voter.
   *
   * <p>That is safe while the other seats that have been active since the overrule, the heir's
   * included, are too few for a quorum. Every commit since then has needed this voter, which
   * therefore has all that the operator accepted and all that followed. Once they are enough for a
   * quorum the argument fails, and the overrule is never passed on.
   */
  void passOnToHeirs(GuardedPeer running) {
    Set<String> known = named;
    // Only one that named a voter for every seat shows that a seat has another holder now.
    if (known.size() != place.seats()) {
      return;
    }
    Predicate<Endpoint> isHeir = voter -> !known.contains(voter.id());
    Seating seating = otherVoters.seating();
    if (activeSeats(isHeir) >= otherVoters.quorum()) {
      named = Set.of();
    } else if (!running.serving()
        && running.guard().proven()
        && seating.recordedHandover() >= Seating.lastHandover(seating.seats())) {
      VoterRequests.vouchFor(isHeir, seating.holders(), peers)
          .thenAccept(
              reached -> {
                if (!reached.isEmpty()) {
                  named = Set.of();
                }
              });
    }
  }

  private int activeSeats(Predicate<Endpoint> isHeir) {
    Set<Long> active = new HashSet<>(otherVoters.witness().activeSince(givenMs));
    otherVoters
        .bySeat()
        .forEach(
            (seat, holder) -> {
              if (isHeir.test(holder)) {
                active.add(seat);
              }
            });
    active.remove(place.number());
    return active.size();
  }
}
