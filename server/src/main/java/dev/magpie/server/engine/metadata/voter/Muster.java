package dev.magpie.server.engine.metadata.voter;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits until a voter hears enough others to take part. For that voter's own thread. */
final class Muster {
  interface Chore {
    void run() throws IOException;
  }

  private static final long LAST_VOTER_MS = 5000;

  private final Seating.Place place;
  private final OtherVoters otherVoters;
  private final Supplier<EpochHistory> history;
  private final WaitReason reason;
  private Map<String, Standing> lastHeard = Map.of();

  Muster(
      Seating.Place place,
      OtherVoters otherVoters,
      Supplier<EpochHistory> history,
      WaitReason reason) {
    this.place = place;
    this.otherVoters = otherVoters;
    this.history = history;
    this.reason = reason;
  }

  Collection<Standing> lastHeard() {
    return lastHeard.values();
  }

  void awaitEnough(GuardedPeer starting, Chore meanwhile) throws IOException, InterruptedException {
    while (!hearsEnough(starting)) {
      meanwhile.run();
      // Those that it waits for may have found their heirs, and left.
      otherVoters.askForHeirs(starting.database().memberAddresses(), (heir, handover) -> {});
    }
  }

  /** Those that suffice allow for one bad disk. With one more, they outlast two. */
  void awaitTheLastVoter(GuardedPeer starting) throws InterruptedException {
    Predicate<Map<String, Standing>> needless =
        heard ->
            heard.size() > otherVoters.cover()
                || starting.guard().proven()
                || heard.values().stream().filter(Standing::proven).count() >= otherVoters.cover();
    boolean founded =
        history.get().hasServed() || lastHeard.values().stream().anyMatch(Standing::hasHistory);
    if (otherVoters.hasSpare() && founded && !needless.test(lastHeard)) {
      reason.awaitsTheLastVoter(lastHeard);
      otherVoters.hear(LAST_VOTER_MS, needless);
    }
  }

  void awaitWordOnHeirs(GuardedPeer starting) throws InterruptedException {
    while (true) {
      Set<String> doubted = otherVoters.checkForHeirs(starting.database().memberAddresses());
      if (doubted.isEmpty() || starting.guard().proven()) {
        return;
      }
      reason.doubtsHandover(doubted);
      Thread.sleep(Voter.ROUND_MS);
    }
  }

  /** Whether enough voters are up for this one to take part. If not, notes which it waits for. */
  boolean hearsEnough(GuardedPeer running) throws InterruptedException {
    if (isSuperseded()) {
      reason.isSuperseded();
      Thread.sleep(Voter.ROUND_MS);
      return false;
    }
    boolean proven = running.guard().proven();
    int needed = proven ? otherVoters.quorum() - 1 : otherVoters.cover();
    Map<String, Standing> heard =
        otherVoters.hear(Voter.ROUND_MS, now -> otherVoters.count(now) >= needed);
    lastHeard = heard;
    if (otherVoters.count(heard) >= needed) {
      reason.hearsEnough(
          running.unreachedLeader(),
          running.missesAWrite(heard.values()),
          proven ? List.of() : running.votersAhead());
      return true;
    }
    reason.hearsTooFew(heard, needed, proven, running.guard().hasLapsed());
    return false;
  }

  /** Whether its disk is from before a change of voters that its quorum could go on without. */
  boolean isSuperseded() {
    Succession.Known latest = otherVoters.seating().succession().known();
    return latest.outgrows(place.seats())
        || (history.get().hasServed() && latest.supersedes(otherVoters.seating().seats()));
  }
}
