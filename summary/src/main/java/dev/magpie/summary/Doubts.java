package dev.magpie.summary;

import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Counts the events that may tell of the same request as another one. Any of them may have to be
 * taken out, and every bound must hold then too. Immutable.
 */
public final class Doubts {
  public static final Doubts NONE = new Doubts();

  /** So many merchants and sources keep a count of their own. */
  private static final int NAMED = 128;

  /** Counts by name. A name's true count is at most its own plus {@code dropped}. */
  private static final class Counts {
    final SortedMap<String, Long> byName = new TreeMap<>();
    final long named;
    long dropped;

    Counts(long named) {
      this.named = named;
    }

    void add(String name, long count) {
      byName.merge(name, count, Math::addExact);
      if (byName.size() > 2 * named) {
        long bar = byName.values().stream().sorted(Comparator.reverseOrder()).toList().get(NAMED);
        byName.values().removeIf(each -> each <= bar);
        dropped += bar;
      }
    }

    long atMost(String name) {
      return byName.getOrDefault(name, 0L) + dropped;
    }
  }

  /** Not thread-safe. */
  public static final class Recorder {
    private Doubts soFar = new Doubts();

    public void add(String region, String merchant, String source) {
      soFar.add(region, merchant, source);
    }

    /** For a doubtful event that was added, and is also of this kind. */
    public void addBad(Kind kind, String region, String merchant, String source) {
      soFar.among(kind).add(region, merchant, source);
    }

    public Doubts summarize() {
      return sum(List.of(soFar));
    }

    void writeTo(WireWriter out) {
      out.writeFlag(soFar.total() > 0);
      soFar.writeTo(out);
    }

    void load(WireReader in) {
      soFar = in.readFlag() ? readFrom(in) : new Doubts();
    }
  }

  // These three of all events, then of the failed ones, and then of the slow ones.
  private final List<Counts> all;
  private final Counts regions;
  private final Counts merchants;
  private final Counts sources;

  private Doubts() {
    this(
        IntStream.range(0, 9)
            .mapToObj(i -> new Counts(i % 3 == 0 ? Integer.MAX_VALUE : NAMED))
            .toList());
  }

  private Doubts(List<Counts> all) {
    this.all = all;
    regions = all.get(0);
    merchants = all.get(1);
    sources = all.get(2);
  }

  private void add(String region, String merchant, String source) {
    regions.add(region, 1);
    merchants.add(merchant, 1);
    sources.add(source, 1);
  }

  /** A view of those that are of this kind, only to be asked. A query does not count them. */
  public Doubts among(Kind kind) {
    int from = kind == Kind.FAILED ? 3 : 6;
    return new Doubts(all.subList(from, from + 3));
  }

  /** The parts must have no event in common. */
  public static Doubts sum(List<Doubts> parts) {
    Doubts sum = new Doubts();
    for (Doubts part : parts) {
      for (int i = 0; i < sum.all.size(); i++) {
        part.all.get(i).byName.forEach(sum.all.get(i)::add);
        sum.all.get(i).dropped += part.all.get(i).dropped;
      }
    }
    return sum.total() == 0 ? NONE : sum;
  }

  /** Exact. */
  public long total() {
    return regions.byName.values().stream().reduce(0L, Math::addExact);
  }

  /** Exact. */
  public long inRegion(String region) {
    return regions.atMost(region);
  }

  /** At most so many are this merchant's. */
  public long mostOfMerchant(String merchant) {
    return merchants.atMost(merchant);
  }

  /** The fewest requests that a merchant can have, which has at least so many events. */
  public long leastOfMerchant(String merchant, long events) {
    return Math.max(0, events - merchants.atMost(merchant));
  }

  /** The same for a source. */
  public long leastOfSource(String source, long events) {
    return Math.max(0, events - sources.atMost(source));
  }

  public long heapBytes() {
    return all.stream()
        .flatMap(counts -> counts.byName.keySet().stream())
        .mapToLong(name -> 200 + 2L * name.length())
        .sum();
  }

  /** It must come last. Without a doubt it writes nothing, which is what format 9 has. */
  public void writeTo(WireWriter out) {
    for (Counts counts : total() == 0 ? List.<Counts>of() : all) {
      out.writeVarint(counts.dropped);
      out.writeVarint(counts.byName.size());
      counts.byName.forEach(
          (name, count) -> {
            out.writeString(name);
            out.writeVarint(count);
          });
    }
  }

  public static Doubts readFrom(WireReader in) {
    if (in.remaining() == 0) {
      return NONE;
    }
    Doubts doubts = new Doubts();
    for (Counts counts : doubts.all) {
      counts.dropped = in.readLong("the doubts of other names", 0, Long.MAX_VALUE);
      for (int left = in.readCount("the number of names in doubt", 2); left > 0; left--) {
        counts.add(in.readString(), in.readLong("the number of doubts", 1, Long.MAX_VALUE));
      }
    }
    return doubts;
  }
}
