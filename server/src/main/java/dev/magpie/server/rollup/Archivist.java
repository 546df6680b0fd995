package dev.magpie.server.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.log.LogStore;
import dev.magpie.server.publish.ResultFeed;
import dev.magpie.server.publish.SideLog;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Retry;
import dev.magpie.server.takeover.Tenure;
import dev.magpie.summary.RangeSummary;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the publisher on its node, folds published windows into blocks, and trims what has
 * expired. Blocks only save readers work, so nothing waits for it. Belongs to the tenure's loop.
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
  private final Tenure tenure;
  private final ResultFeed feed;
  private final Archive archive;
  private final Loop archiveLoop;
  private final SideLog log;
  private boolean making;

  Archivist(Context context, Tenure tenure, ResultFeed feed, Archive archive, Loop archiveLoop) {
    this.context = context;
    this.tenure = tenure;
    this.feed = feed;
    this.archive = archive;
    this.archiveLoop = archiveLoop;
    // A block has a fixed index, and may be made again.
    this.log = new SideLog(context, tenure, Context.BLOCKS_LOG, lost -> lost + 1);
  }

  void start() {
    tenure.repeat(TICK_MS, this::advance);
    tenure.schedule(FIRST_TRIM_MS, () -> tenure.repeat(feed.expiryPauseMs(), this::trim));
  }

  private void advance() {
    archive.noteDurable(log.end());
    Block next = Block.at(log.end());
    if (making || context.firstWindow() + next.end() - 1 > feed.latest() || !log.isReady()) {
      return;
    }
    making = true;
    tenure
        .loop()
        .after(
            completedFuture(next).thenComposeAsync(this::entryOf, archiveLoop),
            entry -> {
              making = false;
              if (log.isReady() && log.end() == next.index()) {
                log.append(entry, index -> advance(), () -> {});
              }
            },
            failure -> {
              making = false;
              LOG.debug("Cannot fold {} for now: {}", next, Retry.reasonOf(failure));
            });
  }

  private CompletableFuture<byte[]> entryOf(Block block) {
    if (context.firstWindow() + block.start() < archive.oldestKept()) {
      return completedFuture(NOT_STORED);
    }
    return archive
        .find(block.children())
        .thenApply(
            found -> {
              List<RangeSummary> children = found.stream().flatMap(Optional::stream).toList();
              if (children.size() < found.size()) {
                return NOT_STORED;
              }
              try {
                return storedFormOf(archive.make(block, children));
              } catch (Refusal tooLarge) {
                return NOT_STORED;
              }
            });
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
    long oldest = feed.summariesTrimmableBelow();
    if (oldest > context.firstWindow()) {
      long expiredBlocks = Block.countWithin(oldest - context.firstWindow());
      context.logs().trim(Context.BLOCKS_LOG, Math.min(expiredBlocks, log.end()));
      feed.summaryOf(oldest)
          .thenCompose(ref -> context.logs().trim(Context.SUMMARIES_LOG, ref.index()));
    }
  }
}
