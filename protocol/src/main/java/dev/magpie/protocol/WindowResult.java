package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A window's published answer. All of it speaks of the shards that are not missing.
 *
 * @param cutShort whether it closed before its senders were shown to have sent all events. The
 *     results of 0.3 and before do not say
 * @param suspects worst first
 * @param changes what differs from the baseline, as of this window
 */
public record WindowResult(
    long window,
    long startMs,
    long endMs,
    String status,
    List<Integer> missingShards,
    boolean cutShort,
    long events,
    long redatedEvents,
    long sampledEvents,
    long failedEvents,
    @Nullable Sources sources,
    List<Merchant> topMerchants,
    long unlistedUpper,
    List<Region> regions,
    List<Suspect> suspects,
    List<Change> changes,
    Fold fold)
    implements Claims {
  public static final String COMPLETE = "complete";
  public static final String PARTIAL = "partial";
  public static final int TOP = 100;
  public static final List<Double> QUANTILES = List.of(0.5, 0.99, 0.999);

  public WindowResult {
    // The results of 0.3 and before lack both.
    suspects = Objects.requireNonNullElse(suspects, List.of());
    changes = Objects.requireNonNullElse(changes, List.of());
  }

  /** Without suspects or changes. */
  public WindowResult(
      long window,
      long startMs,
      long endMs,
      String status,
      List<Integer> missingShards,
      boolean cutShort,
      long events,
      long redatedEvents,
      long sampledEvents,
      long failedEvents,
      @Nullable Sources sources,
      List<Merchant> topMerchants,
      long unlistedUpper,
      List<Region> regions,
      Fold fold) {
    this(
        window,
        startMs,
        endMs,
        status,
        missingShards,
        cutShort,
        events,
        redatedEvents,
        sampledEvents,
        failedEvents,
        sources,
        topMerchants,
        unlistedUpper,
        regions,
        List.of(),
        List.of(),
        fold);
  }

  /** The same with these three lists. */
  public WindowResult with(List<Region> regions, List<Suspect> suspects, List<Change> changes) {
    return new WindowResult(
        window,
        startMs,
        endMs,
        status,
        missingShards,
        cutShort,
        events,
        redatedEvents,
        sampledEvents,
        failedEvents,
        sources,
        topMerchants,
        unlistedUpper,
        regions,
        suspects,
        changes,
        fold);
  }

  /**
   * Counts sources, however many sessions each has. The results of version 0.2 lack it.
   *
   * @param reporting how many sources have events in the window
   * @param behind how many were still awaited when it closed
   * @param behindNames the largest of those. The results of 0.3 name none
   */
  public record Sources(long reporting, long behind, List<String> behindNames) {
    public static final int NAMED = 10;

    public Sources {
      behindNames = Objects.requireNonNullElse(behindNames, List.of());
    }
  }

  public static @Nullable Sources sourcesIn(byte[] json) {
    return fieldIn(json, "sources", Sources.class);
  }

  /** What a result lacks, as a range of its one window would say it. */
  public static Lacks lacksIn(byte[] json) {
    Integer[] shards = Objects.requireNonNull(fieldIn(json, "missing_shards", Integer[].class));
    long window = Objects.requireNonNull(fieldIn(json, "window", Long.class));
    boolean cutShort = Objects.requireNonNullElse(fieldIn(json, "cut_short", Boolean.class), false);
    return new Lacks(
        shards.length == 0
            ? List.of()
            : List.of(new Rollup.Missing(window, window, Rollup.Missing.SHARDS, List.of(shards))),
        cutShort ? List.of(new Rollup.Windows(window, window)) : List.of(),
        List.of());
  }

  public static Changes changesIn(byte[] json) {
    Change[] changes = fieldIn(json, "changes", Change[].class);
    return new Changes(
        fieldIn(json, "window", Long.class), changes == null ? List.of() : List.of(changes));
  }

  /** Reads no further than that field, which must come before the long lists to be quick. */
  private static <T> @Nullable T fieldIn(byte[] json, String name, Class<T> type) {
    try (JsonParser in = Json.MAPPER.createParser(json)) {
      in.nextToken();
      while (in.nextValue() != JsonToken.END_OBJECT) {
        if (in.currentName().equals(name)) {
          return in.readValueAs(type);
        }
        in.skipChildren();
      }
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** {@code certain} proves that fewer than 100 other merchants have a larger true count. */
  public record Merchant(String merchant, long count, long lower, long upper, boolean certain) {}

  /**
   * A source or a merchant with far more than its share of slow or failed events.
   *
   * @param lower it has at least so many events of this kind, and at most {@code upper}
   * @param eventsUpper it has at most so many events in all
   * @param atLeastTimes its rate of this kind is at least so many times that of all events
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Suspect(
      @Nullable String source,
      @Nullable String merchant,
      String kind,
      long lower,
      long upper,
      long eventsUpper,
      long atLeastTimes) {
    public static final String SLOW = "slow";
    public static final String FAILED = "failed";

    /** The source's or the merchant's. It has exactly one of them. */
    public String name() {
      return source != null ? source : Objects.requireNonNull(merchant);
    }
  }

  /**
   * The events of one region.
   *
   * @param slowUs an event that took longer is slow. A new region has none, nor has a range in
   *     which it changed
   * @param doubtfulEvents those that may tell of the same request as another. Bounds allow for them
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Region(
      String region,
      long events,
      long failedEvents,
      @Nullable Long slowUs,
      List<Percentile> percentiles,
      @Nullable Under under,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long doubtfulEvents) {
    /** One that was not asked how many events were quick. */
    public Region(
        String region,
        long events,
        long failedEvents,
        @Nullable Long slowUs,
        List<Percentile> percentiles) {
      this(region, events, failedEvents, slowUs, percentiles, null, 0);
    }

    /** One without a limit for slow events. */
    public Region(String region, long events, long failedEvents, List<Percentile> percentiles) {
      this(region, events, failedEvents, null, percentiles);
    }

    /** One in which nothing failed. */
    public Region(String region, long events, List<Percentile> percentiles) {
      this(region, events, 0, percentiles);
    }
  }

  /** The number of events that took at most {@code under_us} lies in {@code [lower, upper]}. */
  public record Under(long lower, long upper) {}

  /** The ceil(q·n)-th smallest latency lies in {@code [lowerUs, upperUs]}. */
  public record Percentile(double q, long valueUs, long lowerUs, long upperUs) {}

  /**
   * How the result was made.
   *
   * @param secondRound whether one narrowed the counts. The trees tell of the first alone
   * @param rootBytes the summaries that the root was sent for it, by its own node too
   */
  public record Fold(Tree counters, Tree latency, boolean secondRound, long rootBytes) {
    public Fold(Tree counters, Tree latency) {
      this(counters, latency, false, 0);
    }
  }

  /** The levels run from the shards up. A result without shards has none. */
  public record Tree(String shape, int depth, List<Level> levels) {
    public Tree {
      // Results that were published before there were levels lack the field.
      levels = Objects.requireNonNullElse(levels, List.of());
    }

    public Tree(String shape, int depth) {
      this(shape, depth, List.of());
    }
  }

  /**
   * What the merges at one level of a stage did together; docs/reference/api.md explains each
   * figure.
   */
  public record Level(
      String stage,
      int merges,
      int inputs,
      int outputs,
      int fanIn,
      int depth,
      long sizeIn,
      long sizeOut,
      long errorAdded,
      double rankError) {}

  public boolean complete() {
    return status.equals(COMPLETE);
  }
}
