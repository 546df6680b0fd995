package dev.magpie.server.history.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.hash.Hashing;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Run;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Folds periods for the history, and reads stored hours back. An hour that is too large for this
 * node's heap is left to another node, and so is any period for which it has no memory just now.
 * Its methods are thread-safe, and the rest belongs to the archive's loop.
 */
final class PeriodSummaries {
  /**
   * For the period that begins with this hour. With {@code stored}, the reply tells of the
   * history's entry, and has no bytes.
   */
  @Peers.Named("rollup.hour")
  record AskForHour(long hour, int level, boolean stored, long durablePeriods, int offset)
      implements Peers.BulkyRequest<Slice> {}

  @SuppressWarnings("ArrayRecordComponent")
  record Slice(List<Run> absent, int total, int checksum, byte[] bytes) {}

  /** A summary that is never decoded here, and the windows that it lacks whole. */
  @SuppressWarnings("ArrayRecordComponent")
  record Encoded(List<Run> absent, byte[] bytes) {
    static final Encoded NONE = new Encoded(List.of(), new byte[0]);

    static Encoded of(RangeSummary summary, byte[] bytes) {
      return new Encoded(absentFrom(summary), bytes);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(PeriodSummaries.class);
  static final int SLICE_BYTES = 512 << 10;
  private static final long TIMEOUT_MS = 60_000;

  private final Context context;
  private final Archive archive;
  private final Loop loop;
  // The hour that another node is fetching.
  private Encoded lent = Encoded.NONE;
  private int lentChecksum;
  private int turn;

  PeriodSummaries(Context context, Archive archive, Loop loop) {
    this.context = context;
    this.archive = archive;
    this.loop = loop;
    context
        .peers()
        .serve(
            AskForHour.class, asked -> completedFuture(asked).thenComposeAsync(this::slice, loop));
  }

  static List<Run> absentFrom(RangeSummary summary) {
    return summary.gaps().stream()
        .filter(RangeSummary.Gap::whole)
        .map(gap -> new Run(gap.from(), gap.to()))
        .toList();
  }

  static RangeSet<Long> windowsOf(List<Run> runs) {
    RangeSet<Long> windows = TreeRangeSet.create();
    runs.forEach(run -> windows.add(Range.closedOpen(run.from(), run.to() + 1)));
    return windows;
  }

  /** Empty if it is too large. */
  CompletableFuture<Optional<Encoded>> fold(Period period) {
    return hereOrElsewhere(period, false);
  }

  /** The windows that the history lacks of an hour that is durable. */
  CompletableFuture<List<Run>> absentFromStored(Period hour) {
    return hereOrElsewhere(hour, true).thenApply(stored -> stored.orElseThrow().absent);
  }

  private CompletableFuture<Optional<Encoded>> here(Period period, boolean stored) {
    return archive.borrowing(
        LargeSummaries.foldBytes(context.heap()),
        loan ->
            stored
                ? loan.guard(archive.history().storedHour(period))
                    .thenApply(hour -> Optional.of(Encoded.of(hour, new byte[0])))
                : completedFuture(period)
                    .thenComposeAsync(same -> PeriodFold.of(period, context, archive, loan), loop)
                    .thenApply(
                        made -> made.map(summary -> Encoded.of(summary, summary.toBytes()))));
  }

  private CompletableFuture<Optional<Encoded>> hereOrElsewhere(Period period, boolean stored) {
    return LargeSummaries.unlessBeyondHeap(here(period, stored))
        .thenApply(made -> made.flatMap(any -> any))
        .thenCompose(
            made ->
                made.isPresent() || period.level() > 0
                    ? completedFuture(made)
                    : elsewhere(period, stored))
        .exceptionallyCompose(
            failure ->
                Loans.isShortage(failure)
                    // A shortage passes, so it is no reason to leave a period out.
                    ? elsewhere(period, stored)
                        .thenCompose(
                            made ->
                                made.isPresent() ? completedFuture(made) : failedFuture(failure))
                    : failedFuture(failure));
  }

  private CompletableFuture<Optional<Encoded>> elsewhere(Period period, boolean stored) {
    long durable = archive.history().durable();
    return completedFuture(new AskForHour(period.firstHour(), period.level(), stored, durable, 0))
        .thenComposeAsync(this::elsewhere, loop);
  }

  private CompletableFuture<Optional<Encoded>> elsewhere(AskForHour asked) {
    List<String> others = LargerNodes.around(context);
    if (others.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    String address = others.get(Math.floorMod(turn++, others.size()));
    return context
        .peers()
        .ask(address, asked, TIMEOUT_MS)
        .thenCompose(
            first ->
                archive.borrowing(
                    first.total,
                    loan -> collect(address, asked, first, new byte[first.total], loan)))
        .exceptionally(
            failure -> {
              LOG.warn("{} has not given an hour: {}", address, Retry.reasonOf(failure));
              return Optional.empty();
            });
  }

  private CompletableFuture<Optional<Encoded>> collect(
      String address, AskForHour asked, Slice slice, byte[] whole, Loans.Loan loan) {
    System.arraycopy(slice.bytes, 0, whole, asked.offset, slice.bytes.length);
    AskForHour next =
        new AskForHour(
            asked.hour,
            asked.level,
            asked.stored,
            asked.durablePeriods,
            asked.offset + slice.bytes.length);
    if (next.offset == slice.total) {
      // A deposed publisher may have had another hour folded meanwhile.
      return completedFuture(
          Optional.of(new Encoded(slice.absent, whole))
              .filter(all -> checksumOf(asked, whole) == slice.checksum));
    }
    return loan.guard(context.peers().ask(address, next, TIMEOUT_MS))
        .thenCompose(more -> collect(address, next, more, whole, loan));
  }

  private CompletableFuture<Slice> slice(AskForHour asked) {
    if (asked.offset > 0) {
      return completedFuture(sliceOfLent(asked.offset));
    }
    Period hour = new Period(Hours.of(context), asked.hour, asked.level);
    archive.history().noteDurable(asked.durablePeriods);
    return archive
        .lookOutFor(hour.children())
        .thenCompose(known -> here(hour, asked.stored))
        .thenApplyAsync(
            made -> {
              lent =
                  made.orElseThrow(
                      () -> Refusal.unavailable("this node has too little memory too"));
              lentChecksum = checksumOf(asked, lent.bytes);
              return sliceOfLent(0);
            },
            loop);
  }

  private static int checksumOf(AskForHour asked, byte[] bytes) {
    return Hashing.crc32c()
        .newHasher()
        .putLong(asked.hour)
        .putInt(asked.level)
        .putBytes(bytes)
        .hash()
        .asInt();
  }

  private Slice sliceOfLent(int offset) {
    int total = lent.bytes.length;
    int end = Math.min(total, offset + SLICE_BYTES);
    Slice slice =
        new Slice(lent.absent, total, lentChecksum, Arrays.copyOfRange(lent.bytes, offset, end));
    lent = end == total ? Encoded.NONE : lent;
    return slice;
  }
}
