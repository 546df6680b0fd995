package dev.magpie.summary;

import dev.magpie.summary.counter.CountQueue;
import dev.magpie.summary.latency.LatencyRecorder;
import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.suspect.SuspectRecorder;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What one group notes of one window's events beside their merchants' counts: the latencies by
 * region, and the events that were slow, failed, sampled or doubtful. Not thread-safe.
 */
public final class RegionTallies {
  /** A region that has events, found once for all of a batch's. */
  public static final class Region {
    private final String name;
    private final LatencyRecorder latencies;
    private final long slowUs;
    private long failed;

    private Region(String name, LatencyRecorder latencies, long slowUs) {
      this.name = name;
      this.latencies = latencies;
      this.slowUs = slowUs;
    }

    public LatencyRecorder latencies() {
      return latencies;
    }

    /** An event is slow if it took longer. */
    public long slowUs() {
      return slowUs;
    }

    public void addFailure() {
      failed++;
    }
  }

  private final GroupFold fold;
  private final SuspectRecorder suspects;
  private final Doubts.Recorder doubts;
  private final CountQueue slowMerchants;
  private final CountQueue failedMerchants;
  private final Map<String, Region> regions = new HashMap<>();
  private long sampled;

  public RegionTallies(GroupFold fold, SuspectRecorder suspects, Doubts.Recorder doubts) {
    this.fold = fold;
    this.suspects = suspects;
    this.doubts = doubts;
    slowMerchants = suspects.newCountQueue(Kind.SLOW);
    failedMerchants = suspects.newCountQueue(Kind.FAILED);
  }

  /** The number of regions that have events. */
  public int size() {
    return regions.size();
  }

  /** Null if the region has no event yet. */
  public @Nullable Region known(String name) {
    return regions.get(name);
  }

  /** For an event that counts. The region's first one fixes its limit at what is then stated. */
  public Region region(String name, ToLongFunction<String> statedSlowUs) {
    Region region = regions.get(name);
    if (region == null) {
      region = new Region(name, fold.region(name), statedSlowUs.applyAsLong(name));
      suspects.setLimit(name, region.slowUs);
      regions.put(name, region);
    }
    return region;
  }

  /**
   * Takes the merchants of the events of this kind. They reach the suspects by {@link #release}.
   */
  public CountQueue merchants(Kind kind) {
    return kind == Kind.SLOW ? slowMerchants : failedMerchants;
  }

  public void addSampled() {
    sampled++;
  }

  /** For an event that may tell of the same request as another. */
  public void addDoubt(
      Region region, String merchant, String source, long latencyUs, boolean failed) {
    doubts.add(region.name, merchant, source);
    if (failed) {
      doubts.addBad(Kind.FAILED, region.name, merchant, source);
    }
    if (latencyUs > region.slowUs) {
      doubts.addBad(Kind.SLOW, region.name, merchant, source);
    }
  }

  /** Brings the suspects' tables up to date. */
  public void release() {
    slowMerchants.release();
    failedMerchants.release();
  }

  /** Gives up a region's latencies, as {@link GroupFold#forget} does, and its failures. */
  public void forget(String region) {
    regions.remove(region);
    fold.forget(region);
  }

  /**
   * Writes all its state, with that of the latencies, suspects and doubts that it was made with.
   * Recording goes on as if this had not been called.
   */
  public void writeTo(WireWriter out) {
    release();
    fold.writeTo(out);
    suspects.writeTo(out);
    doubts.writeTo(out);
    out.writeVarint(sampled);
    out.writeVarint(regions.size());
    for (Region region : regions.values()) {
      out.writeString(region.name);
      out.writeVarint(region.slowUs);
      out.writeVarint(region.failed);
    }
  }

  /** Makes empty tallies go on exactly as those would that wrote this. */
  public void load(WireReader in) {
    fold.load(in);
    suspects.load(in);
    doubts.load(in);
    sampled = in.readVarint();
    for (int left = in.readCount("the number of regions", 3); left > 0; left--) {
      Region region = region(in.readString(), name -> in.readVarint());
      region.failed = in.readVarint();
    }
  }

  public long sampled() {
    return sampled;
  }

  public Failures failures() {
    SortedMap<String, Long> failed = new TreeMap<>();
    for (Region region : regions.values()) {
      if (region.failed > 0) {
        failed.put(region.name, region.failed);
      }
    }
    return new Failures(failed);
  }
}
