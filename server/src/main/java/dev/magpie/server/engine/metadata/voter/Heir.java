package dev.magpie.server.engine.metadata.voter;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Seat;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.metadata.Metadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes another voter's seat for this node, once enough of the rest are seen to be current. */
final class Heir {
  private static final long CATCH_UP_PAUSE_MS = 50;
  private static final int CATCH_UP_TRIES = 20;

  private final NodeConfig config;
  private final Seating seating;
  private final VoterSearch search;

  Heir(NodeConfig config, Seating seating, VoterSearch search) {
    this.config = config;
    this.seating = seating;
    this.search = search;
  }

  /** May be repeated. A handover is one compare-and-set, and all else follows from that. */
  CompletableFuture<List<Seat>> takeSeatOf(String leaver, @Nullable Metadata member) {
    if (member == null) {
      return CompletableFuture.failedFuture(
          Refusal.unavailable(config.id() + " has not joined yet"));
    }
    Directory directory = member.directory();
    // A voter that has moved, but has not joined since, would seem to be down at every try.
    search.locate(seating.holders());
    return currentSeats(member)
        .thenCompose(
            current ->
                directory.amend(
                    old ->
                        Handover.of(
                            leaver,
                            config,
                            seating.seatsWith(old),
                            current::contains,
                            directory.view(),
                            old)))
        .thenApply(seating::seatsWith);
  }

  /** Those whose holders log a write that we make now. A proven voter may lag by any amount. */
  private CompletableFuture<List<Seat>> currentSeats(Metadata member) {
    List<Seat> seats = seating.seats();
    List<CompletableFuture<Long>> positions = seats.stream().map(this::committedBy).toList();
    return Futures.all(positions)
        // A read of the latest value begins with a write. If that fails, nobody seems current.
        .thenCompose(asked -> member.documents().readLatest("handover").handle((ok, no) -> true))
        .thenCompose(
            written -> {
              long before = positions.stream().mapToLong(CompletableFuture::join).max().orElse(0);
              Map<Seat, CompletableFuture<Boolean>> passed = new HashMap<>();
              seats.forEach(seat -> passed.put(seat, passes(seat, before, CATCH_UP_TRIES)));
              return Futures.all(passed.values())
                  .thenApply(
                      all ->
                          seats.stream()
                              .filter(seat -> requireNonNull(passed.get(seat)).join())
                              .toList());
            });
  }

  private CompletableFuture<Boolean> passes(Seat seat, long position, int tries) {
    return committedBy(seat)
        .thenComposeAsync(
            reached ->
                reached > position || reached == 0 || tries == 1
                    ? completedFuture(reached > position)
                    : passes(seat, position, tries - 1),
            CompletableFuture.delayedExecutor(CATCH_UP_PAUSE_MS, MILLISECONDS));
  }

  /** 0 unless the holder answers and is proven. */
  private CompletableFuture<Long> committedBy(Seat seat) {
    return search
        .ask(Endpoint.of(seat).peerAddress())
        .thenApply(
            answer ->
                answer.filter(Standing::proven).map(its -> its.history().committed()).orElse(0L));
  }
}
