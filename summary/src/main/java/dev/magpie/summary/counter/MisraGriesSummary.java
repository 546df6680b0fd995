package dev.magpie.summary.counter;

import dev.magpie.summary.wire.Envelope;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.List;

/**
 * A Misra-Gries table that merges as in Agarwal et al., "Mergeable Summaries" (2012). It has one
 * error for all keys and knows nothing of placement. Immutable.
 *
 * <p>Invariant: each key's true count lies in {@code [counter, counter + maxError()]}, where an
 * absent key's counter is 0, and {@code (capacity + 1) * maxError() <= total - sum of counters}.
 */
public final class MisraGriesSummary {
  private static final Envelope ENVELOPE = new Envelope('M', 1);

  private final int capacity;
  // One column, whose floor is the error and the width of every interval.
  private final CounterSummary counters;

  MisraGriesSummary(int capacity, CounterSummary counters) {
    this.capacity = capacity;
    this.counters = counters;
  }

  /**
   * Adds the counters of disjoint streams, then takes the largest that does not fit off them all.
   *
   * @throws IllegalArgumentException if there are no parts, or their capacities differ
   */
  public static MisraGriesSummary merge(List<MisraGriesSummary> parts) {
    CounterSummary sum =
        CounterSummary.merge(parts.stream().map(part -> part.counters).toList(), Integer.MAX_VALUE);
    int capacity = parts.get(0).capacity;
    if (parts.stream().anyMatch(part -> part.capacity != capacity)) {
      throw new IllegalArgumentException("cannot merge summaries of different capacities");
    }
    List<Entry> all = sum.entries();
    long taken = new Cut(all.stream().mapToLong(Entry::lower).toArray(), capacity).threshold();
    List<Entry> left =
        all.stream()
            .filter(entry -> entry.lower() > taken)
            .map(entry -> new Entry(entry.key(), 0, entry.lower() - taken, entry.upper()))
            .toList();
    return new MisraGriesSummary(
        capacity, CounterSummary.ofColumn(0, 1, sum.total(), sum.maxError() + taken, left));
  }

  /** The exact number of events. */
  public long total() {
    return counters.total();
  }

  /** The number of listed keys. */
  public int size() {
    return counters.size();
  }

  /** All that was taken off any one counter; the width of every interval. */
  public long maxError() {
    return counters.maxError();
  }

  /** The {@code k} keys with the largest counters, or all listed keys if there are fewer. */
  public TopKeys top(int k) {
    return counters.top(k);
  }

  /** Writes the capacity, then the counters in {@link CounterSummary}'s form. */
  public void writeTo(WireWriter out) {
    out.writeVarint(capacity);
    counters.writeTo(out);
  }

  /** Reads what {@link #writeTo} wrote, and checks every invariant that needs no events. */
  public static MisraGriesSummary readFrom(WireReader in) {
    int capacity = in.readInt("the capacity", 1, KeyStore.MAX_CAPACITY);
    CounterSummary counters = CounterSummary.readFrom(in);
    WireReader.check(counters.columns() == 1, "it has columns");
    WireReader.check(counters.size() <= capacity, "it has more keys than counters");
    long error = counters.maxError();
    long uncounted = counters.total();
    for (Entry entry : counters.entries()) {
      WireReader.check(entry.upper() - entry.lower() == error, "a width is not the error");
      uncounted -= entry.lower();
    }
    WireReader.check(error <= uncounted / (capacity + 1), "the error is too large");
    return new MisraGriesSummary(capacity, counters);
  }

  public byte[] toBytes() {
    return ENVELOPE.wrap(this::writeTo);
  }

  /**
   * Reads what {@link #toBytes} wrote.
   *
   * @throws dev.magpie.summary.wire.DamagedBytesException if the bytes are anything else
   */
  public static MisraGriesSummary fromBytes(byte[] bytes) {
    return ENVELOPE.unwrap(bytes, MisraGriesSummary::readFrom);
  }
}
