package dev.magpie.server.result.baseline;

import com.google.common.collect.Maps;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Change;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Version;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Region;
import dev.magpie.protocol.WindowResult.Suspect;
import dev.magpie.server.group.window.SlowLimits;
import dev.magpie.server.group.window.SlowLimits.Step;
import dev.magpie.server.result.baseline.ChangeList.Listed;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.Doubts;
import dev.magpie.summary.suspect.SuspectSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the traffic is usually like, and how it differs now. It is a function of the windows that it
 * was given, in order, and its bytes hold all of its state. Not thread-safe.
 *
 * <p>A figure learns nothing from a window in which it has changed, so an incident does not become
 * the baseline. Nothing is learnt from a window that may lack events or has a large backlog. Such a
 * window begins and ends only those changes that the lack or the backlog could not explain.
 */
public final class Baseline {
  /** As many as can be registered at once. Those that have been silent the longest make room. */
  private static final int MAX_REGIONS = 4096;

  private static final int VERSION = 1;
  private static final long NONE_SKIPPED = -1;

  /** A sender that is always too late marks every window, and must not hide changes for ever. */
  private static final int MARKS_ARE_USUAL_AFTER = 90;

  private final Layout layout;
  private final Map<String, Long> fixedMs;
  private final NavigableMap<String, RegionBaseline> regions = new TreeMap<>();
  private final MerchantBaseline merchants = new MerchantBaseline();
  private final SourceBaseline sources = new SourceBaseline();
  private final RedatedBacklog backlog = new RedatedBacklog();
  private final LabelBaseline labels;
  private SlowLimits limits = SlowLimits.NONE;
  private List<Listed> changes = List.of();
  // The windows from this one on taught nothing.
  private OptionalLong skippedFrom = OptionalLong.empty();
  // How many windows with events in a row were cut short, up to MARKS_ARE_USUAL_AFTER.
  private int marked;
  // It is needed only once a window has taught something, and is not stored.
  private long nextWindow;

  /** One that has seen no window. {@code fixedMs} is as {@link ClusterSettings#slowMs}. */
  public Baseline(Layout layout, Map<String, Long> fixedMs) {
    this.layout = layout;
    this.fixedMs = fixedMs;
    this.labels = new LabelBaseline(layout.windowMs());
  }

  /** Another thread may give it the views of the windows that were assessed here. */
  public LabelBaseline labels() {
    return labels;
  }

  /** For the windows after the last one that it was given. */
  public SlowLimits limits() {
    return limits;
  }

  /** Gives the next window's result its limits, suspects and changes, and learns from it. */
  public WindowResult assess(WindowResult result, Contribution root, SuspectSummary summary) {
    return assess(result, root, summary, Doubts.NONE, 0);
  }

  /**
   * The same for a result that may have doubtful events.
   *
   * @param justLate so many of the redated events are known to be of the window before. They are no
   *     backlog: they can at most double a count, and a surge takes three times the usual
   */
  public WindowResult assess(
      WindowResult result,
      Contribution root,
      SuspectSummary summary,
      Doubts doubts,
      long justLate) {
    List<Suspect> suspects =
        Suspects.of(result, root, summary, doubts, limits.orFixed(fixedMs), layout);
    WindowQuality quality = qualityOf(result, result.redatedEvents() - justLate);
    if (quality.teaches()) {
      skippedFrom.ifPresent(from -> skip(from, result.window()));
    } else {
      noteSkipped(result);
    }
    observe(result, root, doubts, quality);
    labels.expect(result.window(), result.events(), quality);
    forgetSurplusRegions();
    planLimits(result, root, quality.teaches());
    nextWindow = result.window() + 1;
    return result.with(
        result.regions().stream().map(region -> withLimit(region, summary)).toList(),
        suspects,
        changesIn(result.window()));
  }

  /** The same for a result that has no shards. */
  public WindowResult assessWithoutShards(WindowResult result) {
    noteSkipped(result);
    changes = changes.stream().map(listed -> listed.repeatedIn(result.window())).toList();
    return result.with(List.of(), List.of(), changesIn(result.window()));
  }

  private List<Change> changesIn(long window) {
    return Stream.concat(
            changes.stream().map(listed -> listed.shownIn(window)), labels.findings().stream())
        .toList();
  }

  private WindowQuality qualityOf(WindowResult result, long redated) {
    boolean isUsualMark = marked == MARKS_ARE_USUAL_AFTER && result.events() > 0;
    boolean mayLackEvents = !result.complete() || (result.cutShort() && !isUsualMark);
    if (result.complete() && result.events() > 0) {
      marked = result.cutShort() ? Math.min(marked + 1, MARKS_ARE_USUAL_AFTER) : 0;
    }
    if (!merchants.isSettled()) {
      backlog.takeAsUsual(redated);
    }
    WindowQuality quality =
        WindowQuality.of(mayLackEvents, backlog.among(redated), result.events());
    if (!mayLackEvents && result.events() > 0) {
      backlog.observe(redated);
    }
    return quality;
  }

  private void noteSkipped(WindowResult result) {
    skippedFrom = OptionalLong.of(skippedFrom.orElse(result.window()));
  }

  /** Nothing becomes the new normal in windows that teach nothing, such as those of a stop. */
  private void skip(long from, long end) {
    regions.values().forEach(region -> region.skip(from, end));
    changes = changes.stream().map(listed -> listed.skipping(from, end)).toList();
    skippedFrom = OptionalLong.empty();
  }

  /** An operator who retires a silent region has said that it is meant to be silent. */
  public void forgetSilentRegionsUnless(Predicate<String> isRegistered) {
    List<Change> retired =
        changes.stream()
            .map(Listed::change)
            .filter(
                change ->
                    change.kind().equals(Change.REGION_SILENT) && !isRegistered.test(change.name()))
            .toList();
    retired.forEach(change -> regions.remove(change.name()));
    changes =
        changes.stream()
            .filter(
                listed ->
                    !listed.change().kind().equals(Change.REGION_SILENT)
                        || regions.containsKey(listed.change().name()))
            .toList();
  }

  private void observe(
      WindowResult result, Contribution root, Doubts doubts, WindowQuality quality) {
    ChangeList found = new ChangeList(result.window(), layout.windowMs(), quality, changes);
    Set<String> absent = new TreeSet<>(regions.keySet());
    for (Region region : result.regions()) {
      baselineOf(region).observe(region, root, doubts, quality, found);
      absent.remove(region.region());
    }
    for (String name : absent) {
      RegionBaseline region = Objects.requireNonNull(regions.get(name));
      long silentMs = (result.window() - region.lastSeen()) * layout.windowMs();
      if (quality.mayLackEvents()) {
        found.repeat(name, Change.REGION_FAILING, Change.REGION_SILENT, Change.REGION_SLOW);
      } else if (quality.teaches() && silentMs > ChangeList.ACCEPTED_AFTER_MS) {
        regions.remove(name);
      } else {
        region.observeSilence(name, quality.teaches() && result.events() > 0, found);
      }
    }
    long reporting = Objects.requireNonNull(result.sources()).reporting();
    sources.observe((double) reporting, (double) result.events(), quality, found);
    merchants.observe(result, root, doubts, layout, quality, found);
    changes =
        found.toList().stream()
            .map(listed -> found.isRepeated(listed) ? listed.repeatedIn(result.window()) : listed)
            .toList();
  }

  private RegionBaseline baselineOf(Region region) {
    return regions.computeIfAbsent(region.region(), name -> new RegionBaseline());
  }

  private void forgetSurplusRegions() {
    regions.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.comparingLong(RegionBaseline::lastSeen)))
        .limit(Math.max(0, regions.size() - MAX_REGIONS))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(regions::remove);
  }

  private void planLimits(WindowResult result, Contribution root, boolean teaches) {
    Map<String, Region> seen = Maps.uniqueIndex(result.regions(), Region::region);
    long from = result.window() + SlowLimits.LEAD_WINDOWS;
    Map<String, Step> further = new HashMap<>();
    regions.forEach(
        (name, region) -> {
          Step last = limits.stepOf(name, from);
          Long fixedUs = SlowLimits.fixedUs(fixedMs, name);
          if (fixedUs == null) {
            further.compute(
                name, (same, none) -> region.nextLimit(last, from, seen.get(name), root, teaches));
          } else if (last == null || last.slowUs() != fixedUs) {
            further.put(name, new Step(from, fixedUs, 0));
          }
        });
    limits = limits.with(further, regions.keySet());
  }

  private static Region withLimit(Region region, SuspectSummary summary) {
    long slowUs = summary.limitsOf(region.region()).lowest();
    return new Region(
        region.region(),
        region.events(),
        region.failedEvents(),
        slowUs == SuspectSummary.NO_LIMIT ? null : slowUs,
        region.percentiles(),
        null,
        region.doubtfulEvents());
  }

  public byte[] toBytes() {
    return toBytes(Version.FORMAT);
  }

  public byte[] toBytes(int format) {
    ByteSink out = new ByteSink(1024).unsigned(VERSION).sized(limits.toBytes());
    out.unsigned(regions.size());
    regions.forEach((name, region) -> region.writeTo(out.text(name)));
    merchants.writeTo(out);
    sources.writeTo(out);
    out.unsigned(changes.size());
    changes.forEach(listed -> listed.writeTo(out));
    // 0.4 neither writes nor reads the rest.
    sources.writeLastTo(out);
    changes.forEach(listed -> out.unsigned(listed.skipped()));
    byte[] ofLabels = labels.bytes();
    boolean datesChanges = format >= Version.CHANGE_WINDOWS_SINCE && !changes.isEmpty();
    boolean hasMore = ofLabels.length > 0 || datesChanges;
    if (marked == 0 && backlog.isBlank() && !hasMore) {
      skippedFrom.ifPresent(out::signed);
    } else {
      // 0.5 reads this number and no more. To skip from the next window on is to skip none.
      long from = skippedFrom.orElse(datesChanges ? NONE_SKIPPED : nextWindow);
      backlog.writeTo(out.signed(from).unsigned(marked));
    }
    if (hasMore) {
      out.sized(ofLabels);
    }
    if (datesChanges) {
      changes.forEach(listed -> out.signed(listed.figuresOf()));
    }
    return out.toBytes();
  }

  public static Baseline fromBytes(byte[] bytes, Layout layout, Map<String, Long> fixedMs) {
    ByteSource in = new ByteSource(bytes);
    if (in.unsigned() != VERSION) {
      throw new IllegalStateException("the baseline was written by another version of Magpie");
    }
    Baseline baseline = new Baseline(layout, fixedMs);
    baseline.limits = SlowLimits.fromBytes(in.sized());
    for (int left = in.count(); left > 0; left--) {
      baseline.regions.put(in.text(), RegionBaseline.readFrom(in));
    }
    baseline.merchants.readFrom(in);
    baseline.sources.readFrom(in);
    List<Change> changes = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      changes.add(Listed.readChange(in));
    }
    boolean hasRest = in.hasMore();
    if (hasRest) {
      baseline.sources.readLastFrom(in);
    }
    long[] skipped = new long[changes.size()];
    Arrays.setAll(skipped, i -> hasRest ? in.unsigned() : 0);
    long from = in.hasMore() ? in.signed() : NONE_SKIPPED;
    baseline.skippedFrom = from == NONE_SKIPPED ? OptionalLong.empty() : OptionalLong.of(from);
    if (in.hasMore()) {
      baseline.marked = (int) in.unsigned();
      baseline.backlog.readFrom(in);
    }
    byte[] ofLabels = in.hasMore() ? in.sized() : new byte[0];
    if (ofLabels.length > 0) {
      baseline.labels.load(ofLabels);
    }
    List<Listed> listed = new ArrayList<>();
    for (int i = 0; i < skipped.length; i++) {
      long figuresOf = in.hasMore() ? in.signed() : Listed.UNKNOWN_WINDOW;
      listed.add(new Listed(changes.get(i), skipped[i], figuresOf));
    }
    baseline.changes = listed;
    return baseline;
  }
}
