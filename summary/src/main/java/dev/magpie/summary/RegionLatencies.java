package dev.magpie.summary;

import dev.magpie.summary.latency.LatencySettings;
import dev.magpie.summary.latency.LatencySettings.Parts;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** A latency summary for each region that has events. The map never changes. */
record RegionLatencies(SortedMap<String, LatencySummary> byName) {
  static RegionLatencies merge(List<RegionLatencies> parts, double slackSpent) {
    return mergeEach(parts, all -> LatencySummary.merge(all, slackSpent));
  }

  /** Compresses to an ε that is at least every part's. A region keeps ranks if all parts have. */
  static RegionLatencies mergeWithin(List<RegionLatencies> parts, double rankError) {
    return mergeEach(
        parts,
        all -> {
          boolean ranks = all.stream().allMatch(part -> part.settings().parts() == Parts.BOTH);
          LatencySettings looser =
              new LatencySettings(rankError, ranks ? Parts.BOTH : Parts.HISTOGRAM_ONLY);
          return LatencySummary.merge(all.stream().map(part -> part.relaxedTo(looser)).toList());
        });
  }

  private static RegionLatencies mergeEach(
      List<RegionLatencies> parts, Function<List<LatencySummary>, LatencySummary> merge) {
    Map<String, List<LatencySummary>> inputs = new TreeMap<>();
    for (RegionLatencies part : parts) {
      part.byName.forEach(
          (name, summary) ->
              inputs.computeIfAbsent(name, unused -> new ArrayList<>()).add(summary));
    }
    SortedMap<String, LatencySummary> merged = new TreeMap<>();
    // A region that only one part has gains nothing here, so it keeps its slack for later.
    inputs.forEach(
        (name, all) -> merged.put(name, all.size() == 1 ? all.get(0) : merge.apply(all)));
    return new RegionLatencies(merged);
  }

  RegionLatencies withoutRanks() {
    SortedMap<String, LatencySummary> histograms = new TreeMap<>(byName);
    histograms.replaceAll(
        (name, summary) -> summary.relaxedTo(summary.settings().with(Parts.HISTOGRAM_ONLY)));
    return new RegionLatencies(histograms);
  }

  long events() {
    return byName.values().stream().mapToLong(LatencySummary::count).reduce(0, Math::addExact);
  }

  List<Answer.Region> answer(double[] quantiles) {
    List<Answer.Region> regions = new ArrayList<>();
    byName.forEach(
        (name, summary) ->
            regions.add(
                new Answer.Region(
                    name,
                    summary.count(),
                    Arrays.stream(quantiles).mapToObj(summary::quantile).toList())));
    return List.copyOf(regions);
  }

  void writeTo(WireWriter out) {
    out.writeVarint(byName.size());
    byName.forEach(
        (name, summary) -> {
          out.writeString(name);
          summary.writeTo(out);
        });
  }

  static RegionLatencies readFrom(WireReader in, Predicate<LatencySettings> allowed) {
    SortedMap<String, LatencySummary> byName = new TreeMap<>();
    for (int left = in.readCount("the number of regions", 1); left > 0; left--) {
      String name = in.readString();
      WireReader.check(
          byName.isEmpty() || byName.lastKey().compareTo(name) < 0, "regions are out of order");
      LatencySummary summary = LatencySummary.readFrom(in);
      WireReader.check(summary.count() > 0, "a region has no events");
      WireReader.check(allowed.test(summary.settings()), "a region has other settings");
      byName.put(name, summary);
    }
    return new RegionLatencies(byName);
  }
}
