package dev.magpie.server.engine.metadata.voter;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.config.Endpoint;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides whom a voter answers, and notes the moves that a question reveals. Thread-safe. */
final class Reception {
  private final OtherVoters otherVoters;
  private final Executor disk;
  private final Supplier<@Nullable GuardedPeer> peer;
  private final Supplier<EpochHistory> history;
  private final BooleanSupplier serves;
  private final Set<Endpoint> callers = ConcurrentHashMap.newKeySet();

  Reception(
      OtherVoters otherVoters,
      Executor disk,
      Supplier<@Nullable GuardedPeer> peer,
      Supplier<EpochHistory> history,
      BooleanSupplier serves) {
    this.otherVoters = otherVoters;
    this.disk = disk;
    this.peer = peer;
    this.history = history;
    this.serves = serves;
  }

  /** Takes in what the asker knows. Fails if it is to get no answer. */
  CompletableFuture<Void> admit(Standing.Ask ask) {
    Standing.Introduction asker = ask.introduction();
    CompletableFuture<Void> admitted =
        asker != null && isFromOutside(ask)
            ? CompletableFuture.runAsync(() -> refuseUnlessListedNow(asker), disk)
            : CompletableFuture.completedFuture(null);
    return admitted
        .thenCompose(ok -> otherVoters.learn(ask))
        .thenAccept(
            sameSeats -> {
              if (sameSeats) {
                recordUnseenMove(ask);
                noteCallersAddress(ask);
              }
            });
  }

  /** When all voters get new ports, our own file tells of that. A drill leaves it alone. */
  private void refuseUnlessListedNow(Standing.Introduction asker) {
    if (!otherVoters.seating().isListedNow(asker)) {
      throw new Refusal(
          Refusal.FORBIDDEN,
          null,
          otherVoters.seating().self().id()
              + " knows neither this node nor any voter in its configuration");
    }
  }

  /**
   * If the other voters were told our new address by their configurations, none has seen us move. A
   * node that only has another name for our host reaches us as it lists us, without introduction.
   * One that searches for us sends no roster, whether it has a seat or not.
   */
  private void recordUnseenMove(Standing.Ask ask) {
    if (ask.roster().isEmpty() && ask.introduction() != null && serves.getAsBoolean()) {
      otherVoters.seating().claimAddress(ask.seats());
    }
  }

  /**
   * A voter that was down while all others moved can learn their addresses only from their
   * questions. The voter of a copy must not, and its configuration differs from its database.
   */
  private void noteCallersAddress(Standing.Ask ask) {
    GuardedPeer now = peer.get();
    Endpoint sought = otherVoters.bySeat().get(ask.number());
    if (now != null
        && !now.serving()
        && sought != null
        && ask.history().lastServedEpoch() > history.get().lastEpoch()
        && otherVoters.seating().isClaimedElsewhere(ask.number(), ask.seats())
        && otherVoters.witness().holderOf(ask.number()).isEmpty()
        && now.database().hasMember(sought.id(), sought.peerAddress())) {
      callers.add(Endpoint.of(ask.seats().get((int) ask.number() - 1)));
    }
  }

  /** Where silent voters have said that they are, since the last call. */
  List<Endpoint> takeCallers() {
    List<Endpoint> all = List.copyOf(callers);
    all.forEach(callers::remove);
    return all;
  }

  /**
   * The nodes of a copy of the cluster have our address on their disks. But they are at new
   * addresses, and list only each other. So may a real heir seem to us, if we missed its handover.
   */
  private boolean isFromOutside(Standing.Ask ask) {
    Standing.Introduction asker = ask.introduction();
    Seating seating = otherVoters.seating();
    GuardedPeer now = peer.get();
    return asker != null
        && !seating.sharesAVoterWith(asker)
        && ask.recordedHandover() <= Seating.lastHandover(seating.seats())
        && (now == null || !now.database().hasMember(asker.node(), asker.address()));
  }
}
