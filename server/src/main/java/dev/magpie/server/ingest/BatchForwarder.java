package dev.magpie.server.ingest;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Crowd;
import dev.magpie.server.contracts.cluster.FlushSchedule;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Refused;
import dev.magpie.server.contracts.runtime.Retry;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Carries pieces to one group's owner, many to a message. It holds on to them through a takeover
 * and sends them again the moment there is a new owner, so that they still reach their own window.
 * Sending twice is harmless: the group recognises retries.
 */
final class BatchForwarder {
  static final long PATIENCE_MS = 3000;

  private static final long TICK_MS = 5;
  private static final long RETRY_PAUSE_MS = 50;
  private static final int MESSAGE_BYTES = 1 << 20;

  /** For so long after the owner's last answer, more pieces are expected. */
  private static final long BUSY_MS = 2 * FlushSchedule.PERIOD_MS;

  /** For so long after a window's end, its result may be waiting for any piece. */
  private static final long CLOSING_MS = 200;

  /** An owner that is well answers sooner. After that, the link to it may be bad. */
  private static final long USUAL_TRIP_MS = 100;

  private record Parcel(Batch batch, long deadlineMs, CompletableFuture<OpenWindows> answer) {}

  /** One message. It is settled by its reply or by a change of owner, whichever is first. */
  private static final class Trip {
    final long epoch;
    final List<Parcel> parcels;
    long announceMs;

    Trip(long epoch, List<Parcel> parcels, long nowMs) {
      this.announceMs = nowMs + USUAL_TRIP_MS;
      this.epoch = epoch;
      this.parcels = parcels;
    }
  }

  private final Context context;
  private final OwnerRoutes routes;
  private final HeldBatches held;
  private final Loop loop;
  private final int group;
  private final String log;
  private final Queue<Parcel> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean ticking = new AtomicBoolean();
  // These belong to the loop.
  private final Set<Trip> trips = new LinkedHashSet<>();
  private long failedEpoch = -1;
  private long pauseEndMs;
  private volatile long busyUntilMs = Long.MIN_VALUE;

  BatchForwarder(Context context, OwnerRoutes routes, HeldBatches held, Loop loop, int group) {
    this.held = held;
    this.context = context;
    this.routes = routes;
    this.loop = loop;
    this.group = group;
    this.log = Context.groupLog(group);
  }

  /** Thread-safe. The caller bounds how much is under way. */
  CompletableFuture<OpenWindows> deliver(Batch piece) {
    Parcel parcel = new Parcel(piece, loop.nowMs() + PATIENCE_MS, new CompletableFuture<>());
    waiting.add(parcel);
    wake();
    return parcel.answer();
  }

  private void wake() {
    if (!ticking.get() && ticking.compareAndSet(false, true)) {
      loop.schedule(holdMs(), this::tick);
    }
  }

  /**
   * A busy owner keeps pieces until its next flush anyway, so they leave together just ahead of it.
   * That is not worth the delay for a lone piece, while a window closes or while the owner fails,
   * except in a large cluster, where each owner hears from many nodes.
   */
  private long holdMs() {
    long timeMs = context.timeMs();
    long holdMs = FlushSchedule.untilLastCallMs(timeMs);
    if (context.directory().view().members().size() > Crowd.LARGE) {
      return holdMs;
    }
    long windowMs = context.layout().windowMs();
    long intoWindowMs = Math.floorMod(timeMs, windowMs);
    return loop.nowMs() < busyUntilMs && intoWindowMs >= CLOSING_MS
        ? Math.min(holdMs, windowMs - intoWindowMs)
        : 0;
  }

  private void tick() {

    long epoch = context.directory().view().epochOf(log);
    for (Trip trip : List.copyOf(trips)) {
      if (trip.epoch != epoch) {
        fail(trip, log + " is changing hands");
      } else if (loop.nowMs() >= trip.announceMs) {
        trip.announceMs = Long.MAX_VALUE;
        trip.parcels.forEach(parcel -> held.watchPiece(parcel.batch(), parcel.answer()));
      }
    }
    if (epoch != failedEpoch || loop.nowMs() >= pauseEndMs) {
      for (List<Parcel> parcels = takeMessage(); !parcels.isEmpty(); parcels = takeMessage()) {
        send(new Trip(epoch, parcels, loop.nowMs()));
        // Nothing else makes a window wait for a new session if the link has just fallen silent.
        parcels.stream()
            .filter(parcel -> parcel.batch().id().sequence() == 0)
            .forEach(parcel -> held.watchPiece(parcel.batch(), parcel.answer()));
      }
    }
    if (!trips.isEmpty() || !waiting.isEmpty()) {
      loop.schedule(Math.max(TICK_MS, holdMs()), this::tick);
      return;
    }
    ticking.set(false);
    if (!waiting.isEmpty()) {
      wake();
    }
  }

  private List<Parcel> takeMessage() {
    List<Parcel> parcels = new ArrayList<>();
    for (int bytes = 0; bytes < MESSAGE_BYTES; ) {
      Parcel parcel = waiting.poll();
      if (parcel == null) {
        break;
      }
      parcels.add(parcel);
      // The owner parses a whole message before it can charge for any of it.
      bytes += parcel.batch().heapBytes();
    }
    return parcels;
  }

  private void send(Trip trip) {
    trips.add(trip);
    Forward forward = Forward.of(group, trip.parcels.stream().map(Parcel::batch).toList());
    loop.after(
        routes.ask(forward, PATIENCE_MS),
        outcomes -> settle(trip, outcomes),
        failure ->
            fail(trip, "the owner of " + log + " does not answer: " + Retry.reasonOf(failure)));
  }

  private void settle(Trip trip, Forward.Outcomes outcomes) {
    if (!trips.remove(trip)) {
      return;
    }
    busyUntilMs = loop.nowMs() + BUSY_MS;
    for (int i = 0; i < trip.parcels.size(); i++) {
      Parcel parcel = trip.parcels.get(i);
      Refused refused = outcomes.refused().get(i);
      if (refused == null) {
        parcel.answer().complete(outcomes.redated().getOrDefault(i, OpenWindows.ALL));
      } else if (refused.status() == Refusal.MOVED) {
        sendAgain(parcel, trip, refused.detail());
      } else {
        parcel.answer().completeExceptionally(refused.toRefusal());
      }
    }
  }

  private void fail(Trip trip, String reason) {
    if (trips.remove(trip)) {
      trip.parcels.forEach(parcel -> sendAgain(parcel, trip, reason));
    }
  }

  private void sendAgain(Parcel parcel, Trip failed, String reason) {
    failedEpoch = failed.epoch;
    busyUntilMs = Long.MIN_VALUE;
    pauseEndMs = loop.nowMs() + RETRY_PAUSE_MS;
    if (loop.nowMs() < parcel.deadlineMs()) {
      waiting.add(parcel);
    } else {
      parcel.answer().completeExceptionally(Refusal.unavailable(reason));
    }
  }
}
