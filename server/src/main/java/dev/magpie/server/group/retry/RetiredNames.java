package dev.magpie.server.group.retry;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Ints;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.server.group.entry.Checkpoint;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A hash of the name of each session that was retired to make room, for as long as its batches are
 * recent. A bound on their times would also refuse the senders that have been waiting for that
 * room. Not thread-safe.
 */
final class RetiredNames {
  private static final int RUN_NAMES = 1024;

  // Both include the copy in a checkpoint.
  private static final int RUN_BYTES = 220;
  private static final int NAME_BYTES = 2 * Integer.BYTES;

  /** Sessions of one source, none of whose batches was made after {@code newestMs}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Run(long source, long newestMs, int[] names) {
    long bytes() {
      return RUN_BYTES + (long) NAME_BYTES * names.length;
    }
  }

  private final ListMultimap<Long, Run> bySource = ArrayListMultimap.create();
  private final long runMs;
  private long bytes;

  /** The names of about so long a time are kept and dropped together. */
  RetiredNames(long runMs) {
    this.runMs = runMs;
  }

  long bytes() {
    return bytes;
  }

  /** A retired session of this name may have saved batches that were made before this time. */
  long forgottenBelowMs(BatchId id) {
    if (bytes == 0) {
      return 0;
    }
    int name = (int) Tombstones.hashOf(id.source(), id.session());
    long belowMs = 0;
    for (Run run : bySource.get(ForgottenTimes.hashOf(id.source()))) {
      belowMs = Ints.contains(run.names, name) ? Math.max(belowMs, run.newestMs + 1) : belowMs;
    }
    return belowMs;
  }

  /** The batches of all these sessions were made before this. */
  long allBelowMs() {
    return bySource.values().stream().mapToLong(run -> run.newestMs + 1).max().orElse(0);
  }

  /** All sources get an eighth of the budget, and each three times what it leaves of that. */
  boolean tryAdd(String sourceName, String session, long newestMs, long budgetBytes) {
    long source = ForgottenTimes.hashOf(sourceName);
    List<Run> runs = bySource.get(source);
    if (runs.stream().mapToLong(Run::bytes).sum() >= 3 * (budgetBytes / 8 - bytes)) {
      return false;
    }
    int[] name = {(int) Tombstones.hashOf(sourceName, session)};
    Run last = Iterables.getLast(runs, null);
    if (last == null
        || last.names.length >= RUN_NAMES
        || last.newestMs / runMs < newestMs / runMs) {
      add(new Run(source, newestMs, name));
    } else {
      bytes -= runs.remove(runs.size() - 1).bytes();
      add(new Run(source, Math.max(newestMs, last.newestMs), Ints.concat(last.names, name)));
    }
    return true;
  }

  private void add(Run run) {
    bySource.put(run.source, run);
    bytes += run.bytes();
  }

  /** Those whose batches were all made before this time leave only their source and time. */
  void expire(long horizonMs, BiConsumer<Long, Long> forget) {
    for (Iterator<Run> runs = bySource.values().iterator(); runs.hasNext(); ) {
      Run run = runs.next();
      if (run.newestMs < horizonMs) {
        forget.accept(run.source, run.newestMs);
        bytes -= run.bytes();
        runs.remove();
      }
    }
  }

  void writeTo(Checkpoint checkpoint, Checkpoint.Item item) {
    for (Run run : bySource.values()) {
      ByteSink out = checkpoint.begin(item);
      out.signed(run.source).unsigned(run.newestMs).unsigned(run.names.length);
      for (int name : run.names) {
        out.fixed(name);
      }
    }
  }

  void load(ByteSource in) {
    Run run = new Run(in.signed(), in.unsigned(), new int[in.count()]);
    for (int i = 0; i < run.names.length; i++) {
      run.names[i] = in.fixed();
    }
    add(run);
  }
}
