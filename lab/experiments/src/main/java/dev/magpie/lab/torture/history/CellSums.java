package dev.magpie.lab.torture.history;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.OpenWindows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Sums the events of one window into {@link Cell}s. Not thread-safe. */
public final class CellSums {
  private static final Hasher64 HASH = Hashing.komihash5_0();

  private record Key(String session, int group, @Nullable OpenWindows redatedBy) {}

  private static final class Sum {
    final LongStream.Builder sequences = LongStream.builder();
    long events;
    long fingerprint;
  }

  private final Map<Key, Sum> sums = new HashMap<>();

  public static long hashOf(byte[] bytes) {
    return HASH.hashBytesToLong(bytes);
  }

  /** Covers the batch's sequence and all of the event, but not its index, which a split changes. */
  public static long hashOf(Batch batch, Batch.Cursor event) {
    long merchant =
        HASH.hashBytesToLong(batch.bytes(), event.merchantOffset(), event.merchantLength());
    return HASH.hashLongLongLongToLong(
        HASH.hashLongLongLongToLong(merchant, event.timeMs(), event.latencyUs()),
        2L * event.region().hashCode() + (event.failed() ? 1 : 0),
        batch.id().sequence());
  }

  /** Adds what one batch has in this group and window. */
  public void add(
      BatchId id, int group, @Nullable OpenWindows redatedBy, long events, long fingerprint) {
    Sum sum = sums.computeIfAbsent(new Key(Cell.sessionOf(id), group, redatedBy), key -> new Sum());
    sum.sequences.add(id.sequence());
    sum.events += events;
    sum.fingerprint += fingerprint;
  }

  /** May be called once. */
  public List<Cell> finish() {
    List<Cell> cells = new ArrayList<>();
    sums.forEach(
        (key, sum) ->
            cells.add(
                new Cell(
                    key.session,
                    key.group,
                    key.redatedBy,
                    runsOf(sum.sequences.build().sorted().toArray()),
                    sum.events,
                    sum.fingerprint)));
    cells.sort(Comparator.comparing(Cell::session).thenComparing(Cell::group));
    return cells;
  }

  private static List<Long> runsOf(long[] sorted) {
    List<Long> runs = new ArrayList<>();
    int first = 0;
    for (int i = 1; i <= sorted.length; i++) {
      if (i == sorted.length || sorted[i] != sorted[i - 1] + 1) {
        runs.add(sorted[first]);
        runs.add((long) i - first);
        first = i;
      }
    }
    return runs;
  }
}
