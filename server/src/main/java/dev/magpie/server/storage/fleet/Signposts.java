package dev.magpie.server.storage.fleet;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.server.log.LogException;
import dev.magpie.server.runtime.Futures;
import dev.magpie.server.storage.fleet.Bookies.Added;
import dev.magpie.server.storage.fleet.Bookies.Answer;
import dev.magpie.server.storage.fleet.Bookies.Knows;
import dev.magpie.server.storage.manifest.Segment;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Behind the end of each closed ledger in an external BookKeeper, where no reader looks, lies a
 * tombstone that names the next segment. It is durable before any entry counts there. So if
 * BookKeeper's metadata and ours both go back to when the ledger was open, a takeover still learns
 * that the log has gone on, and where. Thread-safe.
 */
final class Signposts {
  // One member may have entries beyond the end, and the signpost must be the last of all.
  private static final int BEYOND_THE_END = 1 << 16;

  private final Bookies bookies;
  private final Function<String, CompletableFuture<Boolean>> isDecommissioned;

  Signposts(Bookies bookies, Function<String, CompletableFuture<Boolean>> isDecommissioned) {
    this.bookies = bookies;
    this.isDecommissioned = isDecommissioned;
  }

  /** The index at which a segment ends that this one has followed. */
  static long endOf(Segment closed, Segment next) {
    return Math.max(closed.first(), next.first() - next.lostBefore());
  }

  /**
   * Completes once a quorum has it, or all members do that still have the ledger.
   *
   * @param durable how many entries BookKeeper has closed the ledger with
   */
  CompletableFuture<Void> put(Segment closed, long durable, Segment next) {
    long id = Math.max(durable, closed.entryOf(endOf(closed, next))) + BEYOND_THE_END;
    // A recovery that starts from it must read one entry, to learn the ledger's length.
    LedgerEntry signpost =
        LedgerEntry.of(closed.ledger(), id, Math.max(-1, durable - 2), -1, Json.toBytes(next));
    List<CompletableFuture<Added>> sent = toAll(closed, node -> bookies.restore(node, signpost));
    // A recovery's write is fenced only by a bookie that has deleted the ledger, as after a trim.
    Predicate<Added> isMissing = added -> added != Added.SYNCED && added != Added.FENCED;
    return decided(closed, sent, quorumOf(closed), Added.SYNCED::equals, isMissing);
  }

  /** Fences the segment, and gives the one that came after it. Fails if that cannot be told yet. */
  CompletableFuture<Optional<Segment>> successorOf(
      Segment segment, Recovery.Credibility credibility) {
    List<CompletableFuture<Answer>> lasts =
        toAll(segment, node -> bookies.fenceAndRead(node, segment.ledger(), Bookies.LAST_ENTRY));
    List<CompletableFuture<Knows>> claims =
        toAll(
            segment,
            node ->
                lasts
                    .get(segment.members().indexOf(node))
                    .thenCompose(last -> credibility.weigh(node, claimOf(last))));
    int denials = segment.members().size() - quorumOf(segment) + 1;
    return decided(segment, claims, denials, Knows.NEVER_HAD_IT::equals, Knows.NO_ANSWER::equals)
        .handle(
            (done, failure) ->
                newestIn(lasts).isPresent()
                    ? Futures.all(lasts).thenApply(all -> newestIn(lasts))
                    : failure == null
                        ? completedFuture(Optional.<Segment>empty())
                        : CompletableFuture.<Optional<Segment>>failedFuture(failure))
        .thenCompose(Function.identity());
  }

  /**
   * Whether a quorum still has the ledger. What one member alone has may never have been part of
   * the log. Fails while silent members could make the difference.
   */
  CompletableFuture<Boolean> isHeld(Segment segment) {
    List<CompletableFuture<Knows>> markers =
        toAll(
            segment,
            node -> bookies.fenceAndRead(node, segment.ledger(), 0).thenApply(Answer::knows));
    return decided(
            segment, markers, quorumOf(segment), Knows.HAS_IT::equals, Knows.NO_ANSWER::equals)
        .thenApply(
            done ->
                markers.stream().filter(m -> m.getNow(Knows.NO_ANSWER) == Knows.HAS_IT).count()
                    >= quorumOf(segment));
  }

  private static Knows claimOf(Answer last) {
    return last.knows() == Knows.HAS_IT && nextIn(last).isEmpty()
        ? Knows.NEVER_HAD_IT
        : last.knows();
  }

  private static Optional<Segment> nextIn(Answer last) {
    return Optional.ofNullable(last.entry())
        .filter(entry -> entry.isTombstone() && entry.payload().length > 0)
        .map(signpost -> Json.read(signpost.payload(), Segment.class));
  }

  /** A signpost is written again if the segment that it names has stayed empty. */
  private static Optional<Segment> newestIn(List<CompletableFuture<Answer>> lasts) {
    return lasts.stream()
        .filter(CompletableFuture::isDone)
        .flatMap(last -> nextIn(last.join()).stream())
        .max(comparingLong(Segment::ledger));
  }

  /**
   * Completes as soon as enough answers count, or else when all are in. Then it fails if one is
   * missing from a member that has not been decommissioned.
   */
  private <T> CompletableFuture<Void> decided(
      Segment segment,
      List<CompletableFuture<T>> answers,
      int enough,
      Predicate<T> counts,
      Predicate<T> isMissing) {
    CompletableFuture<Void> decided = new CompletableFuture<>();
    AtomicInteger lacking = new AtomicInteger(enough);
    List<CompletableFuture<Void>> heard =
        IntStream.range(0, answers.size())
            .mapToObj(
                place ->
                    answers
                        .get(place)
                        .thenCompose(
                            answer -> {
                              if (counts.test(answer) && lacking.decrementAndGet() == 0) {
                                decided.complete(null);
                              }
                              return isMissing.test(answer)
                                  ? excuse(segment.members().get(place))
                                  : completedFuture(null);
                            }))
            .toList();
    Futures.all(heard).thenApply(decided::complete).exceptionally(decided::completeExceptionally);
    return decided;
  }

  private CompletableFuture<Void> excuse(String node) {
    return isDecommissioned
        .apply(node)
        .thenCompose(
            gone ->
                gone
                    ? completedFuture(null)
                    : LogException.failed(
                        "waiting for storage node %s, which may know how the log has gone on"
                            .formatted(node)));
  }

  private static int quorumOf(Segment segment) {
    return Segment.quorumOf(segment.members().size());
  }

  private static <T> List<T> toAll(Segment segment, Function<String, T> request) {
    return segment.members().stream().map(request).toList();
  }
}
