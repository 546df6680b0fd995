package dev.magpie.server.group.spans;

import dev.magpie.protocol.SpanIds;
import dev.magpie.protocol.SpanIds.Use;
import dev.magpie.server.group.retry.ForgottenTimes;
import dev.magpie.server.legacy.PairedSpans;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Looks for one batch's spans in what its source has in the log. {@link SpanJudge#direct} names the
 * entries, and the caller brings each to {@link #scan}. The batch can be judged once none is
 * missing. Not thread-safe.
 */
public final class SpanSearch {
  /** Secret, so that no choice of spans can crowd the table. No outcome depends on it. */
  private static final long MULTIPLIER = new SecureRandom().nextLong() | 1;

  private final String sourceName;
  private final SpanIds spans;
  private final long source;
  // A hash set of 1 + the prefix of each key that is sought. Few other keys get past it.
  private final long[] sought;
  private final int shift;
  // Those of the keys, in order.
  private final long[] timesMs;
  // By the batch's records.
  private final BitSet found = new BitSet();
  // Each with the latest time that the source may have in it.
  private final NavigableMap<Long, Long> missing = new TreeMap<>();
  private long directedBelow;
  private boolean mayRepeatItself;
  private long lostBelowMs;
  private final PairedSpans paired;

  public SpanSearch(String sourceName, SpanIds spans) {
    this.sourceName = sourceName;
    this.spans = spans;
    this.source = ForgottenTimes.hashOf(sourceName);
    this.sought = new long[4 * Integer.highestOneBit(spans.records() + 1)];
    this.shift = Long.numberOfLeadingZeros(sought.length - 1);
    this.paired = new PairedSpans(spans);
    LongStream.Builder times = LongStream.builder();
    for (int record = 0; record < spans.records(); record++) {
      Use use = spans.useOf(record);
      if (use == null) {
        mayRepeatItself |= !seek(spans.prefixOf(record));
        times.add(spans.timeOf(record));
      }
    }
    this.timesMs = times.build().sorted().toArray();
  }

  /** False if it is sought already. */
  private boolean seek(long prefix) {
    int slot = slotOf(prefix);
    boolean isNew = sought[slot] == 0;
    sought[slot] = prefix + 1;
    return isNew;
  }

  private int slotOf(long prefix) {
    int slot = (int) ((prefix * MULTIPLIER) >>> shift);
    while (sought[slot] != 0 && sought[slot] != prefix + 1) {
      slot = (slot + 1) & (sought.length - 1);
    }
    return slot;
  }

  public String sourceName() {
    return sourceName;
  }

  public SpanIds spans() {
    return spans;
  }

  /** The entries that are yet to be scanned. It is a view. */
  public NavigableSet<Long> missing() {
    return missing.navigableKeySet();
  }

  /** The log ended here when the search was last directed, so only later entries can be added. */
  public void noteDirectedBelow(long entry) {
    directedBelow = entry;
  }

  /** Takes all that the batch's source has in a missing entry. */
  public void scan(long entry, List<SpanIds> logged) {
    finish(entry);
    FingerprintSet hits = new FingerprintSet();
    for (SpanIds some : logged) {
      for (int record = 0; record < some.records(); record++) {
        if (sought[slotOf(some.prefixOf(record))] != 0) {
          hits.add(some.keyOf(record), (byte) 0);
        }
      }
      paired.scan(some);
    }
    for (int record = 0; hits.size() > 0 && record < spans.records(); record++) {
      if (hits.contains(spans.keyOf(record))) {
        found.set(record);
      }
    }
  }

  /** The entry can never be read, so the spans that it may have held are too old to tell. */
  public void skipLost(long entry) {
    lostBelowMs = Math.max(lostBelowMs, finish(entry) + 1);
  }

  private long finish(long entry) {
    return Objects.requireNonNull(missing.remove(entry));
  }

  long source() {
    return source;
  }

  /** It has what was scanned so far. */
  PairedSpans paired() {
    return paired;
  }

  /** Whether a span ends in this range. One late span must not cost a read of all that followed. */
  boolean hasTimeIn(long fromMs, long toMs) {
    int at = Arrays.binarySearch(timesMs, fromMs);
    return at >= 0 || (~at < timesMs.length && timesMs[~at] <= toMs);
  }

  void require(long entry, long toMs) {
    if (entry >= directedBelow) {
      missing.merge(entry, toMs, Math::max);
    }
  }

  /** Whether the log has the span that this record of the batch names. */
  boolean hasFound(int record) {
    return found.get(record) || paired.hasCounted(record);
  }

  /** False proves that no span is in the batch twice. */
  boolean mayRepeatItself() {
    return mayRepeatItself;
  }

  long lostBelowMs() {
    return lostBelowMs;
  }
}
