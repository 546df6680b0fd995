package dev.magpie.server.history.rollup;

import static dev.magpie.server.history.rollup.RangeLogWriter.NOT_STORED;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.server.result.publish.SideLog;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Follows the publisher on its node, folds published windows into blocks, drives the {@link
 * HistoryWriter}, and trims what has expired. Blocks only save readers work, so nothing waits for
 * them. Belongs to the term's loop.
 *
 * <p>Invariant: entry {@code i} of the blocks log is {@code Block.at(i)}, or is empty if that block
 * had expired or was too large.
 */
final class Archivist {
  private static final long TICK_MS = 500;
  private static final long FIRST_TRIM_MS = 5000;

  private final Context context;
  private final OwnerTerm term;
  private final ResultFeed feed;
  private final Archive archive;
  private final Loop archiveLoop;
  private final SideLog log;
  private final RangeLogWriter blocks;
  private final HistoryWriter history;

  Archivist(
      Context context,
      OwnerTerm term,
      ResultFeed feed,
      Archive archive,
      Loop archiveLoop,
      PeriodSummaries periods) {
    this.context = context;
    this.term = term;
    this.feed = feed;
    this.archive = archive;
    this.archiveLoop = archiveLoop;
    // A block has a fixed index, and may be made again.
    this.log = new SideLog(context, term, Context.BLOCKS_LOG, lost -> lost + 1);
    this.blocks = new RangeLogWriter(context, term, log);
    this.history = new HistoryWriter(context, term, feed, archive, periods);
  }

  void start() {
    term.repeat(TICK_MS, this::advance);
    term.schedule(FIRST_TRIM_MS, () -> term.repeat(feed.expiryPauseMs(), this::trim));
  }

  private void advance() {
    archive.noteDurable(log.end());
    Block block = Block.at(log.end());
    long last = context.firstWindow() + block.end() - 1;
    if (last <= feed.latest() && blocks.isIdle() && log.isReady()) {
      blocks.await(
          completedFuture(block).thenComposeAsync(this::entryOf, archiveLoop),
          entry ->
              blocks.append(
                  block,
                  entry.length <= LargeSummaries.maxBytes(context.heap()) ? entry : NOT_STORED,
                  this::advance));
    }
    history.advance(last);
  }

  private CompletableFuture<byte[]> entryOf(Block block) {
    if (context.firstWindow() + block.start() < archive.oldestKept()) {
      return completedFuture(NOT_STORED);
    }
    return archive
        .borrowing(
            context.heap().rangeFold() + LogStore.MAX_ENTRY_BYTES,
            loan -> fold(block, block.children(), archive.newMerger(), loan))
        .exceptionallyCompose(
            failure ->
                LargeSummaries.isBeyondHeap(failure)
                    ? completedFuture(NOT_STORED)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<byte[]> fold(
      Block block, List<? extends FixedRange> unread, RangeMerger merger, Loans.Loan loan) {
    int count = Math.min(unread.size(), archive.readsAtOnce());
    return loan.guard(archive.find(unread.subList(0, count)))
        .thenCompose(
            found -> {
              if (found.stream().anyMatch(Optional::isEmpty)) {
                return completedFuture(NOT_STORED);
              }
              try {
                found.forEach(child -> merger.add(child.orElseThrow()));
                if (count == unread.size()) {
                  return completedFuture(archive.make(block, merger).toBytes());
                }
              } catch (Refusal tooLarge) {
                return completedFuture(NOT_STORED);
              }
              return fold(block, unread.subList(count, unread.size()), merger, loan);
            });
  }

  /** If it fails, the next one makes up for it. */
  private void trim() {
    history.trim();
    long oldest = feed.summariesTrimmableBelow();
    if (oldest > context.firstWindow()) {
      blocks.trim(Block.countWithin(oldest - context.firstWindow()));
      feed.summaryOf(oldest)
          .thenCompose(ref -> context.logs().trim(Context.SUMMARIES_LOG, ref.index()));
    }
  }
}
