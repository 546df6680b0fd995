package dev.magpie.cli.lab;

import dev.magpie.client.MagpieClient;
import dev.magpie.lab.load.LoadPlan;
import dev.magpie.lab.load.Part;
import dev.magpie.lab.load.Punctuality;
import dev.magpie.lab.load.Surges;
import dev.magpie.lab.traffic.Incident;
import dev.magpie.lab.traffic.Mix;
import dev.magpie.protocol.Durations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape generated load. Their defaults are the reference load. */
final class TrafficOptions {
  private long defaultSeed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(names = "--rate", paramLabel = "R", description = "Events a second (3M).")
  private String rate = "3M";

  @Option(
      names = "--sources",
      paramLabel = "N",
      description = "Senders of uneven size, each with its own connection (6000).")
  private int sources = Mix.REFERENCE.sources();

  @Option(names = "--regions", paramLabel = "N", description = "Regions of uneven size (16).")
  private int regions = Mix.REFERENCE.regions();

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Chooses the merchants, sources and events (1 for load, else a new one).")
  private @Nullable Long seed;

  @Option(
      names = "--merchants",
      paramLabel = "N",
      description = "Merchants that follow Zipf's law (1000000).")
  private int merchants = Mix.REFERENCE.merchants();

  @Option(names = "--zipf", paramLabel = "X", description = "Its exponent; 0 is flat (1.1).")
  private double exponent = Mix.REFERENCE.exponent();

  @Option(
      names = "--hot-share",
      paramLabel = "X",
      description = "The share of events for one further merchant (0.2).")
  private double hotShare = Mix.REFERENCE.hotShare();

  @Option(
      names = "--new-key-share",
      paramLabel = "X",
      description = "The share of events for merchants that are seen only once (0).")
  private double newKeyShare = Mix.REFERENCE.newKeyShare();

  @Option(
      names = "--latencies",
      paramLabel = "KIND",
      description =
          "reference (the default); narrow, 100 to 101 ms; or cliff, where 1%% take 10 s.")
  private Mix.Latency latency = Mix.Latency.REFERENCE;

  @Option(
      names = "--labels",
      paramLabel = "N",
      description = "Gives events three labels, in so many combinations by Zipf's law (0: none).")
  private int labels;

  @Option(
      names = "--amount-share",
      paramLabel = "X",
      description = "The share of events with an amount (0).")
  private double amountShare;

  @Option(
      names = "--surge-every",
      paramLabel = "D",
      description =
          "For a quarter of each such time, triples the rate, and gives 60%% to a new merchant.")
  private @Nullable String surgeEvery;

  @Option(
      names = "--incident",
      paramLabel = "KIND=NAME@D+D",
      description =
          "Plants one for Magpie to find, as in slow-server=api-17@60s+90s. May be repeated.")
  private List<String> incidents = new ArrayList<>();

  @Option(
      names = "--batch-interval",
      paramLabel = "D",
      description = "How often each source sends a batch (500ms, as the Java client does).")
  private @Nullable String batchInterval;

  @Option(
      names = "--clock-error",
      paramLabel = "D",
      description = "Each sender's clock is fast or slow by up to this much (0ms).")
  private String clockError = "0ms";

  @Option(
      names = "--stall-one-in",
      paramLabel = "N",
      description = "One sender in so many stalls across each window's end (none).")
  private int stallOneIn;

  @Option(names = "--stall", paramLabel = "D", description = "For how long it stalls (300ms).")
  private String stall = "300ms";

  LoadPlan plan(Part part) {
    Surges surges = surgeEvery == null ? Surges.NONE : new Surges(Durations.parseMs(surgeEvery));
    Mix mix =
        new Mix(sources, regions, merchants, exponent, hotShare, newKeyShare, latency)
            .withLabels(labels, amountShare);
    Duration interval =
        batchInterval == null
            ? MagpieClient.DEFAULT_BATCH_INTERVAL
            : Duration.ofMillis(Durations.parseMs(batchInterval));
    return new LoadPlan(
        LoadPlan.parseRate(rate),
        mix,
        seed == null ? defaultSeed : seed,
        part,
        surges,
        interval,
        new Punctuality(Durations.parseMs(clockError), stallOneIn, Durations.parseMs(stall)),
        incidents.stream().map(Incident::parse).toList());
  }

  /**
   * For a cluster that outlives the run. Other merchants and latencies in the next run would all be
   * changes, and would bury a planted incident.
   */
  void keepDefaultSeed() {
    defaultSeed = 1;
  }

  void demandSeedFor(Part part) {
    if (part.count() > 1 && seed == null) {
      throw new IllegalArgumentException("--part needs --seed, the same on every machine");
    }
  }
}
