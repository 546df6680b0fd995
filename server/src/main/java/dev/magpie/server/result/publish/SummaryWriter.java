package dev.magpie.server.result.publish;

import dev.magpie.protocol.Durations;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.window.WindowCounts;
import dev.magpie.summary.Blame;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.suspect.RangeLimits;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Stores each window's summary ahead of its result. Summaries have a log of their own, since they
 * are large and are kept for a day where results are kept for a month. But no result waits long for
 * that log: if it is slow or away, the summary goes into the result's own entry. Only a summary
 * that is too large for that is waited for.
 */
public final class SummaryWriter {
  /** An hour more than a day, so that a link to the last 24 hours stays good for a while. */
  public static final long RETENTION_MS = Durations.parseMs("25h");

  /** With room to spare in a log's entry. A larger summary is stored in chunks. */
  public static final int MAX_BYTES = 3 << 20;

  /** For a summary and the baseline in a result's entry. Only thousands of regions exceed it. */
  private static final int MAX_SHARED_BYTES = LogStore.MAX_ENTRY_BYTES - (64 << 10);

  /** A larger summary keeps only its histograms. It takes some 100 busy regions to get here. */
  private static final int MAX_BYTES_WITH_RANKS = 1 << 20;

  /** So small a summary, such as an empty window's, is not worth a write of its own. */
  private static final int TINY_BYTES = 128;

  private static final long PATIENCE_MS = 50;

  private final OwnerTerm term;
  private final SideLog log;
  private final LargeSummaries large;

  SummaryWriter(Context context, OwnerTerm term) {
    this.term = term;
    this.log = new SideLog(context, term, Context.SUMMARIES_LOG, SideLog.PAST_ANY_SEGMENT);
    this.large = new LargeSummaries(context, term, Context.SUMMARIES_LOG);
  }

  /** A tuple takes about two bytes, so it is often plain that {@link #fit} would drop them. */
  public static RangeSummary summaryOf(Contribution root, WindowCounts counts) {
    long most = LargeSummaries.MAX_BYTES;
    if (root.heapBytes() > most && root.histogramBytes() > most) {
      // No node could fold it.
      return RangeSummary.unknown(root.settings(), root.window());
    }
    if (2 * root.tuples() <= MAX_BYTES_WITH_RANKS) {
      RangeSummary whole = exactly(root, counts);
      if (whole.heapBytes() <= MAX_BYTES_WITH_RANKS) {
        return whole;
      }
    }
    // The root drops them without being unpacked again.
    return exactly(root.withoutRanks(), counts);
  }

  private static RangeSummary exactly(Contribution root, WindowCounts counts) {
    return RangeSummary.of(root, counts.redated())
        .withFlagged(counts.sampled(), counts.failures(), counts.doubts().withBehind(Blame.NONE));
  }

  static RangeLimits limitsIn(WindowResult result) {
    SortedMap<String, RangeLimits.Use> uses = new TreeMap<>();
    for (WindowResult.Region region : result.regions()) {
      if (region.slowUs() != null) {
        uses.put(region.region(), new RangeLimits.Use(region.slowUs(), region.events()));
      }
    }
    return new RangeLimits(uses);
  }

  /** The form in which a summary is stored. It depends on nothing but the summary. */
  public static RangeSummary fit(RangeSummary summary) {
    return summary.heapBytes() > MAX_BYTES_WITH_RANKS ? summary.withoutRanks() : summary;
  }

  /** Thread-safe. The future never fails, and completes unless the term ends. */
  CompletableFuture<SummaryRef> put(RangeSummary summary, int baselineBytes) {
    // One that needs chunks was made without ranks, and is not copied again.
    byte[] bytes = (summary.heapBytes() > MAX_BYTES ? summary : fit(summary)).toBytes();
    long window = summary.from();
    CompletableFuture<SummaryRef> ref = new CompletableFuture<>();
    term.schedule(0, () -> store(window, bytes, baselineBytes, ref));
    return ref;
  }

  private void store(
      long window, byte[] bytes, int baselineBytes, CompletableFuture<SummaryRef> ref) {
    SummaryRef here = new SummaryRef(SummaryRef.Place.HERE, log.end(), bytes);
    if (bytes.length <= TINY_BYTES) {
      ref.complete(here);
    } else if (!term.hasRoom() || bytes.length > LargeSummaries.MAX_BYTES) {
      ref.complete(SummaryRef.nowhere(log.end()));
    } else if (bytes.length > MAX_BYTES) {
      large.store(window, bytes, pointer -> appendUntilDurable(pointer, ref));
    } else if (bytes.length + baselineBytes > MAX_SHARED_BYTES) {
      appendUntilDurable(bytes, ref);
    } else if (log.isReady()) {
      log.append(bytes, index -> ref.complete(SummaryRef.inLog(index)), () -> ref.complete(here));
      term.schedule(PATIENCE_MS, () -> ref.complete(here));
    } else {
      ref.complete(here);
    }
  }

  private void appendUntilDurable(byte[] entry, CompletableFuture<SummaryRef> ref) {
    Runnable again = () -> term.schedule(PATIENCE_MS, () -> appendUntilDurable(entry, ref));
    if (log.isOpen()) {
      log.append(entry, index -> ref.complete(SummaryRef.inLog(index)), again);
    } else {
      again.run();
    }
  }

  void trimChunksBelow(long window) {
    large.trim(window);
  }
}
