package dev.magpie.server.pipeline.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.pipeline.publish.ResultFeed;
import dev.magpie.server.pipeline.publish.SideLog;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.ShardSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the publisher on its node, folds published windows into blocks and periods, and trims
 * what has expired. Blocks only save readers work, and an hour can be folded for a day after its
 * end, so nothing waits for it. Belongs to the term's loop.
 *
 * <p>Invariant: entry {@code i} of the blocks log is {@code Block.at(i)}, or is empty if that block
 * had expired or was too large.
 */
final class Archivist {
  private static final Logger LOG = LoggerFactory.getLogger(Archivist.class);

  private static final long TICK_MS = 500;
  private static final long FIRST_TRIM_MS = 5000;
  private static final byte[] NOT_STORED = {};

  private final Context context;
  private final OwnerTerm term;
  private final ResultFeed feed;
  private final Archive archive;
  private final Loop archiveLoop;
  private final SideLog log;
  private final Hours hours;
  private @Nullable SideLog historyLog;
  // The logs whose next entry is being made.
  private final Set<SideLog> making = new HashSet<>();

  Archivist(Context context, OwnerTerm term, ResultFeed feed, Archive archive, Loop archiveLoop) {
    this.context = context;
    this.term = term;
    this.feed = feed;
    this.hours = Hours.of(context);
    this.archive = archive;
    this.archiveLoop = archiveLoop;
    // A block has a fixed index, and may be made again.
    this.log = new SideLog(context, term, Context.BLOCKS_LOG, lost -> lost + 1);
  }

  void start() {
    term.repeat(TICK_MS, this::advance);
    term.schedule(FIRST_TRIM_MS, () -> term.repeat(feed.expiryPauseMs(), this::trim));
  }

  private void advance() {
    archive.noteDurable(log.end());
    Block block = Block.at(log.end());
    store(log, block, this::entryOf);

    long periods = historyLog == null ? 0 : historyLog.end();
    archive.history().noteDurable(periods);
    // An hour waits for its blocks, or it would be folded from single windows.
    long folded = Math.min(feed.latest() + 1, context.firstWindow() + block.end() - 1);
    if (periods < Period.countBefore(hours, hours.hourOf(folded)) && archive.history().isKept()) {
      if (historyLog == null) {
        historyLog = new SideLog(context, term, Context.HISTORY_LOG, lost -> lost + 1);
      }
      store(historyLog, Period.at(hours, periods), this::entryOf);
    }
  }

  private <R extends LoggedRange> void store(
      SideLog into, R next, Function<R, CompletableFuture<byte[]>> make) {
    if (context.firstWindow() + next.end() - 1 > feed.latest()
        || !into.isReady()
        || !making.add(into)) {
      return;
    }
    term.loop()
        .after(
            completedFuture(next).thenComposeAsync(make, archiveLoop),
            entry -> {
              making.remove(into);
              if (into.isReady() && into.end() == next.index()) {
                into.append(entry, index -> advance(), () -> {});
              }
            },
            failure -> {
              making.remove(into);
              LOG.debug("Cannot fold {} for now: {}", next, Retry.reasonOf(failure));
            });
  }

  private CompletableFuture<byte[]> entryOf(Block block) {
    if (context.firstWindow() + block.start() < archive.oldestKept()) {
      return completedFuture(NOT_STORED);
    }
    return foldChildren(block);
  }

  /** An hour has a gap for the windows that have expired, as after an upgrade from 0.3. */
  private CompletableFuture<byte[]> entryOf(Period period) {
    if (period.level() > 0) {
      return foldChildren(period);
    }
    long keptFrom = Math.max(period.from(), Math.min(archive.oldestKept(), period.to() + 1));
    List<RangeSummary> parts = new ArrayList<>();
    if (keptFrom > period.from()) {
      parts.add(
          RangeSummary.empty(
              context.foldSettings(),
              new RangeSummary.Gap(period.from(), keptFrom - 1, ShardSet.of())));
    }
    return new ArchiveWalk(archive, archiveLoop)
        .forEach(
            Block.cover(keptFrom - context.firstWindow(), period.end(), Block.MAX_LEVEL),
            parts::add)
        .thenApply(done -> fold(period, parts));
  }

  private CompletableFuture<byte[]> foldChildren(LoggedRange range) {
    return archive
        .find(range.children())
        .thenApply(
            found -> {
              List<RangeSummary> children = found.stream().flatMap(Optional::stream).toList();
              return children.size() < found.size() ? NOT_STORED : fold(range, children);
            });
  }

  private byte[] fold(LoggedRange range, List<RangeSummary> parts) {
    try {
      return storedFormOf(archive.make(range, parts));
    } catch (Refusal tooLarge) {
      return NOT_STORED;
    }
  }

  /**
   * Eight blocks that are too large for an entry are also too large for {@link RangeMerger}. With a
   * lower limit, a reader would have to make several levels anew, which takes longer than it may.
   */
  static byte[] storedFormOf(RangeSummary block) {
    byte[] bytes = block.toBytes();
    return bytes.length > LogStore.MAX_ENTRY_BYTES ? NOT_STORED : bytes;
  }

  /** If it fails, the next one makes up for it. */
  private void trim() {
    if (historyLog != null) {
      long hour = hours.hourOf(archive.history().oldestKept(feed.resultsTrimmableBelow()));
      if (hour > hours.first()) {
        context
            .logs()
            .trim(Context.HISTORY_LOG, Math.min(Period.countBefore(hours, hour), historyLog.end()));
      }
    }
    long oldest = feed.summariesTrimmableBelow();
    if (oldest > context.firstWindow()) {
      long expiredBlocks = Block.countWithin(oldest - context.firstWindow());
      context.logs().trim(Context.BLOCKS_LOG, Math.min(expiredBlocks, log.end()));
      feed.summaryOf(oldest)
          .thenCompose(ref -> context.logs().trim(Context.SUMMARIES_LOG, ref.index()));
    }
  }
}
