package dev.magpie.server.history.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Retry;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Learns from the publisher how far the views are stored. Thread-safe. */
final class ViewProgress {
  private static final long ASK_TIMEOUT_MS = 500;

  @Peers.Named("views.stored")
  record AskStored() implements Peers.Request<Stored> {}

  /** How far a lane has come from its first window. The entries below the ends are durable. */
  record Shelved(long from, Map<ViewShelf, Long> ends) {
    long windowsBelow() {
      return from + ends.getOrDefault(ViewShelf.WINDOWS, 0L);
    }

    boolean has(LoggedRange range) {
      return range.index() < ends.getOrDefault(ViewShelf.of(range), 0L);
    }
  }

  /**
   * How far the publisher has come.
   *
   * @param from the prompt lane's first window. Until views have begun, the next to be published
   * @param ends that lane's. Until views have begun there are none
   * @param declared the other lane, once it has begun
   * @param arrears with all debts of the windows that are stored. A node of 0.6 sends none
   */
  record Stored(long from, Map<ViewShelf, Long> ends, @Nullable Shelved declared, Arrears arrears) {
    Stored {
      arrears = Objects.requireNonNullElse(arrears, Arrears.NONE);
    }

    /** Until the declared lane has begun, the prompt one has its views. */
    Shelved of(ViewLane lane) {
      return lane == ViewLane.DECLARED && declared != null ? declared : prompt();
    }

    Shelved prompt() {
      return new Shelved(from, ends);
    }

    /** The first window whose views of this lane are not folded yet. */
    long unfoldedFrom(ViewLane lane) {
      return of(lane).windowsBelow();
    }
  }

  private record Wait(long endedMs, boolean wasInVain) {}

  private final Context context;
  private final Loop loop;
  private final Map<ViewLane, Wait> lastWaits = new ConcurrentHashMap<>();
  // The publisher's latest word, and on the publisher its own.
  private volatile Optional<Stored> heard = Optional.empty();
  volatile Supplier<Optional<Stored>> own = Optional::empty;

  ViewProgress(Context context, Loop loop) {
    this.context = context;
    this.loop = loop;
    context.peers().serve(AskStored.class, ask -> orNotYet(own.get()));
  }

  private static CompletableFuture<Stored> orNotYet(Optional<Stored> stored) {
    return stored.isPresent()
        ? completedFuture(stored.get())
        : failedFuture(Refusal.unavailable("the publisher has yet to store these views"));
  }

  /**
   * Waits a moment for the windows below this one. The points of a series come one by one, and do
   * not each ask or wait.
   */
  CompletableFuture<Stored> soFar(ViewLane lane, long below) {
    Optional<Stored> known = heard;
    Wait last = lastWaits.get(lane);
    if (known.isPresent()
        && last != null
        && loop.nowMs() < last.endedMs + Archive.PATIENCE_MS
        && (known.get().unfoldedFrom(lane) >= below || last.wasInVain)) {
      return completedFuture(known.get());
    }
    return await(lane, below)
        .whenComplete(
            (stored, failure) -> lastWaits.put(lane, new Wait(loop.nowMs(), failure != null)))
        .exceptionallyCompose(
            late -> heard.isPresent() ? completedFuture(heard.get()) : failedFuture(late));
  }

  /** Fails unless all windows below this one are stored in time. */
  CompletableFuture<Stored> await(ViewLane lane, long below) {
    return Retry.within(
        Archive.PATIENCE_MS,
        loop,
        () ->
            context
                .askOwner(Context.RESULTS_LOG, new AskStored(), ASK_TIMEOUT_MS)
                .whenComplete(
                    (stored, failure) -> heard = Optional.ofNullable(stored).or(() -> heard))
                .handle((stored, failure) -> heard.filter(it -> it.unfoldedFrom(lane) >= below))
                .thenCompose(ViewProgress::orNotYet));
  }
}
