package dev.magpie.server.history.rollup;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.server.result.publish.SideLog;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the blocks log or the history log, in which each range has a fixed index. It takes one
 * step at a time, and its user repeats a step that failed. Belongs to the term's loop.
 */
final class RangeLogWriter {
  private static final Logger LOG = LoggerFactory.getLogger(RangeLogWriter.class);

  /** The entry of a range that readers must fold from its children. */
  static final byte[] NOT_STORED = {};

  private final Context context;
  private final OwnerTerm term;
  private final SideLog log;
  private final LargeSummaries large;
  private boolean busy;

  RangeLogWriter(Context context, OwnerTerm term, SideLog log) {
    this.context = context;
    this.term = term;
    this.log = log;
    this.large = new LargeSummaries(context, term, log.name());
  }

  boolean isIdle() {
    return !busy && log.isOpen();
  }

  <T> void await(CompletableFuture<T> step, Consumer<T> then) {
    busy = true;
    term.loop()
        .after(
            step,
            value -> {
              busy = false;
              then.accept(value);
            },
            failure -> {
              busy = false;
              LOG.debug("Cannot add to {} for now: {}", log.name(), Retry.reasonOf(failure));
            });
  }

  void append(LoggedRange range, byte[] summary, Runnable whenDurable) {
    append(range.index(), summary, whenDurable);
  }

  /** It does nothing unless the log ends at this index. */
  void append(long at, byte[] summary, Runnable whenDurable) {
    if (summary.length > LogStore.MAX_ENTRY_BYTES) {
      storeChunks(summary, pointer -> append(at, pointer, whenDurable));
    } else if (log.isOpen() && log.end() == at) {
      log.append(summary, index -> whenDurable.run(), () -> {});
    }
  }

  /** They are kept for as long as the log's next entry, and so longer than all before it. */
  void storeChunks(byte[] summary, Consumer<byte[]> withPointer) {
    CompletableFuture<byte[]> pointer = new CompletableFuture<>();
    await(pointer, withPointer);
    large.store(log.end(), summary, pointer::complete);
  }

  /** If it fails, the next call makes up for it. */
  void trim(long before) {
    if (log.end() > 0) {
      context.logs().trim(log.name(), Math.min(before, log.end()));
      if (!large.isEmpty()) {
        // An entry can outlast the call to trim it, and its chunks must too.
        term.loop().after(context.logs().firstIndex(log.name()), large::trim, failure -> {});
      }
    }
  }
}
