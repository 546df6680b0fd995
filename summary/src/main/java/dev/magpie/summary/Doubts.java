package dev.magpie.summary;

import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Counts the events that may tell of the same request as another one. Any of them may have to be
 * taken out, and every bound must hold then too. It also says who is to {@link Blame} for the
 * doubts that no count bounds, and for the redated events. Immutable.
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

    public void addSampled(String source, long events) {
      soFar =
          soFar.blaming(
              soFar.sampled.plus(Blame.of(events, List.of(source))), Blame.NONE, soFar.redated);
    }

    public void addRedated(String source, long events) {
      soFar =
          soFar.blaming(
              soFar.sampled, Blame.NONE, soFar.redated.plus(Blame.of(events, List.of(source))));
    }

    public Doubts summarize() {
      return sum(List.of(soFar));
    }

    void writeTo(WireWriter out) {
      out.writeVarint(soFar.blamesAny() ? 2 : Long.signum(soFar.total()));
      soFar.writeTo(out);
    }

    void load(WireReader in) {
      int sections = in.readInt("the sections of the doubts", 0, 2);
      soFar = sections == 0 ? new Doubts() : readCounts(in);
      soFar = sections == 2 ? soFar.readBlame(in) : soFar;
    }
  }

  // These three of all events, then of the failed ones, and then of the slow ones.
  private final List<Counts> all;
  private final Counts regions;
  private final Counts merchants;
  private final Counts sources;
  private final Blame sampled;
  private final Blame behind;
  private final Blame redated;

  private Doubts() {
    this(
        IntStream.range(0, 9)
            .mapToObj(i -> new Counts(i % 3 == 0 ? Integer.MAX_VALUE : NAMED))
            .toList(),
        Blame.NONE,
        Blame.NONE,
        Blame.NONE);
  }

  private Doubts(List<Counts> all, Blame sampled, Blame behind, Blame redated) {
    this.redated = redated;
    this.sampled = sampled;
    this.behind = behind;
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
    return new Doubts(all.subList(from, from + 3), Blame.NONE, Blame.NONE, Blame.NONE);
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
    sum =
        sum.blaming(
            parts.stream().map(Doubts::sampled).reduce(Blame.NONE, Blame::plus),
            parts.stream().map(Doubts::behind).reduce(Blame.NONE, Blame::plus),
            parts.stream().map(Doubts::redated).reduce(Blame.NONE, Blame::plus));
    return sum.isNothing() ? NONE : sum;
  }

  /** For sampled spans. */
  public Blame sampled() {
    return sampled;
  }

  /**
   * In a window's part, for the events that are owed. In a range, for the windows that are cut
   * short.
   */
  public Blame behind() {
    return behind;
  }

  /** For the events that count in another window than their own. */
  public Blame redated() {
    return redated;
  }

  public Doubts withBehind(Blame other) {
    return other.equals(behind) ? this : blaming(sampled, other, redated);
  }

  private Doubts blaming(Blame forSampled, Blame forBehind, Blame forRedated) {
    return new Doubts(all, forSampled, forBehind, forRedated);
  }

  private boolean blamesAny() {
    return sampled.count() > 0 || behind.count() > 0 || redated.count() > 0;
  }

  private boolean isNothing() {
    return total() == 0 && !blamesAny();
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

  /** At most so many are of these sources. No source stands for all. */
  public long mostOfSources(Set<String> names) {
    return names.isEmpty()
        ? total()
        : Math.min(total(), names.stream().mapToLong(sources::atMost).sum());
  }

  public long heapBytes() {
    return sampled.heapBytes()
        + behind.heapBytes()
        + redated.heapBytes()
        + all.stream()
            .flatMap(counts -> counts.byName.keySet().stream())
            .mapToLong(name -> 200 + 2L * name.length())
            .sum();
  }

  /**
   * It must come last. Without a doubt it writes nothing, which is what format 9 has. Blame comes
   * only from format 12 on.
   */
  public void writeTo(WireWriter out) {
    for (Counts counts : isNothing() ? List.<Counts>of() : all) {
      out.writeVarint(counts.dropped);
      out.writeVarint(counts.byName.size());
      counts.byName.forEach(
          (name, count) -> {
            out.writeString(name);
            out.writeVarint(count);
          });
    }
    if (blamesAny()) {
      sampled.writeTo(out);
      behind.writeTo(out);
      redated.writeTo(out);
    }
  }

  public static Doubts readFrom(WireReader in) {
    if (in.remaining() == 0) {
      return NONE;
    }
    Doubts counts = readCounts(in);
    return in.remaining() == 0 ? counts : counts.readBlame(in);
  }

  private Doubts readBlame(WireReader in) {
    return blaming(Blame.readFrom(in), Blame.readFrom(in), Blame.readFrom(in));
  }

  private static Doubts readCounts(WireReader in) {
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
