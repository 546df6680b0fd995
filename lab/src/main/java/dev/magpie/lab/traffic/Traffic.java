package dev.magpie.lab.traffic;

import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A world of sources, regions and merchants, which a seed fixes. It is immutable; each thread draws
 * its events from a {@link Generator} of its own.
 *
 * <p>Sources have log-normal sizes. Each has a home region, and serves one request in ten for a
 * region drawn afresh. The n-th region's size is proportional to n^-0.8. Latency is log-normal
 * around a median of 8 to 40 ms that depends on the region, and its slowest 2% follow Pareto's law.
 * One request in 500 fails, whatever its source, merchant, region or latency.
 *
 * <p>Labels and amounts, if the mix has them, depend on nothing else, and leave the other fields as
 * they would be without. An amount is log-normal around 4,000, in the unit of its region.
 */
public final class Traffic {
  public static final long NO_AMOUNT = -1;

  private static final List<String> AREAS =
      List.of(
          "us-east",
          "eu-west",
          "us-west",
          "ap-south",
          "eu-north",
          "ap-east",
          "sa-east",
          "af-south");
  // By area.
  private static final List<String> UNITS =
      List.of("USD", "EUR", "USD", "INR", "EUR", "JPY", "BRL", "ZAR");
  private static final double MEDIAN_AMOUNT = 4_000;
  private static final double SOURCE_SIGMA = 0.75;
  private static final double REGION_EXPONENT = 0.8;
  private static final double ROAMING_SHARE = 0.1;
  private static final int FAILURE_ONE_IN = 500;
  private static final double LATENCY_SIGMA = 0.5;
  // A normal variable exceeds this with a probability of 2%.
  private static final double TAIL_START_SIGMAS = 2.0537;
  private static final double TAIL_ALPHA = 1.5;

  private final Mix mix;
  private final long generatorSeed;
  private final Merchants merchants;
  private final String[] sourceNames;
  private final double[] sourceShares;
  private final int[] homeRegions;
  private final AliasTable sources;
  private final String[] regionNames;
  private final double[] medianLatenciesUs;
  private final AliasTable regions;
  private final @Nullable Combinations combinations;

  public Traffic(Mix mix, long seed) {
    this.mix = mix;
    SplittableRandom random = new SplittableRandom(seed);
    generatorSeed = random.nextLong();
    merchants = new Merchants(mix, random.nextLong());

    regionNames = new String[mix.regions()];
    Arrays.setAll(regionNames, i -> AREAS.get(i % AREAS.size()) + "-" + (i / AREAS.size() + 1));
    medianLatenciesUs = random.doubles(mix.regions(), 8_000, 40_000).toArray();
    regions =
        new AliasTable(
            IntStream.rangeClosed(1, mix.regions())
                .mapToDouble(n -> StrictMath.pow(n, -REGION_EXPONENT))
                .toArray());

    sourceNames = new String[mix.sources()];
    homeRegions = new int[mix.sources()];
    sourceShares = new double[mix.sources()];
    for (int i = 0; i < mix.sources(); i++) {
      sourceNames[i] = "api-" + i;
      homeRegions[i] = regions.pick(random.nextLong());
      sourceShares[i] = StrictMath.exp(SOURCE_SIGMA * random.nextGaussian());
    }
    double total = Arrays.stream(sourceShares).sum();
    Arrays.setAll(sourceShares, i -> sourceShares[i] / total);
    sources = new AliasTable(sourceShares);
    combinations = mix.labels() == 0 ? null : new Combinations(mix.labels());
  }

  public Mix mix() {
    return mix;
  }

  public String sourceName(int source) {
    return sourceNames[source];
  }

  /** The source's share of all events. */
  public double sourceShare(int source) {
    return sourceShares[source];
  }

  /** Rank 0 is the hot merchant, and 1 the largest of those that follow Zipf's law. */
  public String merchantName(int rank) {
    return merchants.name(rank);
  }

  boolean hasEndpoint(String name) {
    return combinations != null && combinations.hasEndpoint(name);
  }

  List<String> regionNames() {
    return List.of(regionNames);
  }

  /** The same stream number gives the same events, and another gives independent ones. */
  public Generator generator(long stream) {
    SplittableRandom parent = new SplittableRandom(generatorSeed + stream);
    return new Generator(parent.split(), parent);
  }

  /** Draws one event at a time, and holds it until the next. Not thread-safe. */
  public final class Generator {
    private final SplittableRandom random;
    private final SplittableRandom labelRandom;
    private int source;
    private int region;
    private String merchant = "";
    private long latencyUs;
    private boolean failed;
    private Labels labels = Labels.NONE;
    private long amount = NO_AMOUNT;

    private Generator(SplittableRandom random, SplittableRandom labelRandom) {
      this.labelRandom = labelRandom;
      this.random = random;
    }

    /** Draws an event of a source that is picked by its size. */
    public Generator next() {
      return next(sources.pick(random.nextLong()));
    }

    /** Draws an event of this source. */
    public Generator next(int fromSource) {
      source = fromSource;
      merchant = merchants.draw(random);
      // One draw serves twice: its high bits say whether it roams, and its low ones whether it
      // fails.
      long bits = random.nextLong();
      boolean roams = (bits >>> 11) * 0x1p-53 < ROAMING_SHARE;
      failed = (bits & 0xFFFFFF) < (1 << 24) / FAILURE_ONE_IN;
      region = roams ? regions.pick(random.nextLong()) : homeRegions[source];
      double sigmas = random.nextGaussian();
      double logRatio =
          sigmas <= TAIL_START_SIGMAS
              ? LATENCY_SIGMA * sigmas
              : LATENCY_SIGMA * TAIL_START_SIGMAS + random.nextExponential() / TAIL_ALPHA;
      long drawnUs = (long) (medianLatenciesUs[region] * Math.exp(logRatio));
      latencyUs =
          switch (mix.latency()) {
            case REFERENCE -> Math.min(drawnUs, Event.LATENCY_LIMIT_US - 1);
            case NARROW -> 100_000 + drawnUs % 1000;
            case CLIFF ->
                random.nextInt(100) == 0
                    ? 10_000_000 + drawnUs % 1000
                    : Math.min(drawnUs, 10_000_000);
          };
      if (combinations != null) {
        labels = combinations.pick(labelRandom.nextLong());
      }
      if (mix.amountShare() > 0) {
        amount =
            labelRandom.nextDouble() < mix.amountShare()
                ? (long) (MEDIAN_AMOUNT * Math.exp(labelRandom.nextGaussian()))
                : NO_AMOUNT;
      }
      return this;
    }

    public int sourceIndex() {
      return source;
    }

    public String source() {
      return sourceNames[source];
    }

    public String merchant() {
      return merchant;
    }

    public int regionIndex() {
      return region;
    }

    public String region() {
      return regionNames[region];
    }

    String homeRegion() {
      return regionNames[homeRegions[source]];
    }

    public long latencyUs() {
      return latencyUs;
    }

    public boolean failed() {
      return failed;
    }

    public Labels labels() {
      return labels;
    }

    /** Or {@link #NO_AMOUNT}. */
    public long amount() {
      return amount;
    }

    /** Empty without an amount. */
    public String unit() {
      return amount == NO_AMOUNT ? "" : UNITS.get(region % UNITS.size());
    }

    public Event event(long timeMs) {
      return event(timeMs, merchant);
    }

    /** The same, but of another merchant. */
    public Event event(long timeMs, String of) {
      return new Event(
          timeMs,
          of,
          region(),
          latencyUs,
          failed,
          labels,
          amount == NO_AMOUNT ? null : amount,
          unit());
    }
  }
}
