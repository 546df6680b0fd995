package dev.magpie.summary;

import dev.magpie.summary.latency.LatencySettings;
import dev.magpie.summary.latency.LatencySettings.Parts;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.tree.MergePlan;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A latency summary for each region that has events. Immutable once it has been handed out.
 *
 * <p>As objects, summaries take five to ten times the room of their bytes. So only the first {@link
 * Contribution#MAX_UNPACKED_BYTES} are held as objects, which is all of them in an ordinary window,
 * and a fold works through one region at a time.
 */
final class RegionLatencies {
  /** What is measured of one node of a merge tree, over all its regions. */
  record Size(long tuples, double rankError) {
    static final Size NONE = new Size(0, 0);

    Size plus(LatencySummary summary) {
      // A histogram alone has no ranks, and so spends none.
      double spent = Double.isFinite(summary.rankError()) ? summary.rankError() : 0;
      return new Size(tuples + summary.tuples(), Math.max(rankError, spent));
    }

    Size plus(Size other) {
      return new Size(tuples + other.tuples, Math.max(rankError, other.rankError));
    }
  }

  /** {@code sizes} has the plan's leaves, and then the outputs of its steps. */
  record Fold(RegionLatencies root, List<Size> sizes) {}

  private record Node(int number, Supplier<Optional<LatencySummary>> summary) {}

  /** Exactly one of the two is there. */
  private record Held(@Nullable LatencySummary summary, byte @Nullable [] packed) {
    LatencySummary get() {
      return packed == null
          ? Objects.requireNonNull(summary)
          : LatencySummary.reread(new WireReader(packed));
    }
  }

  /** The map's entry and the objects around a region's arrays. */
  private static final int REGION_BYTES = 300;

  private static final int REGIONS_PER_SLICE = 128;
  private static final int BYTES_PER_SLICE = 2 << 20;
  private static final int MAX_SLICES = 8;

  private final SortedMap<String, Held> byName = new TreeMap<>();
  private long events;
  private long unpackedBytes;
  private long packedBytes;
  private long heapBytes;

  RegionLatencies() {}

  RegionLatencies(SortedMap<String, LatencySummary> summaries) {
    summaries.forEach(this::put);
  }

  static Fold fold(
      List<RegionLatencies> parts,
      MergePlan plan,
      MergePlan.Merge<LatencySummary> merge,
      long maxUnpackedBytes) {
    return fold(parts, plan, merge, maxUnpackedBytes, Runnable::run);
  }

  /**
   * Runs the plan for each region. Many or large regions are cut into slices, which the helpers may
   * take. This thread folds all that they have not begun, so it never waits for one to be free.
   */
  static Fold fold(
      List<RegionLatencies> parts,
      MergePlan plan,
      MergePlan.Merge<LatencySummary> merge,
      long maxUnpackedBytes,
      Executor helpers) {
    SortedSet<String> sorted = new TreeSet<>();
    parts.forEach(part -> sorted.addAll(part.byName.keySet()));
    List<String> names = List.copyOf(sorted);
    long bytes = parts.stream().mapToLong(RegionLatencies::heapBytes).sum();
    long worthwhile = 1 + Math.max(names.size() / REGIONS_PER_SLICE, bytes / BYTES_PER_SLICE);
    int count = (int) Math.min(worthwhile, Math.min(MAX_SLICES, Math.max(1, names.size())));
    List<FutureTask<Fold>> slices = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      List<String> slice = names.subList(i * names.size() / count, (i + 1) * names.size() / count);
      slices.add(
          new FutureTask<>(() -> foldSlice(slice, parts, plan, merge, maxUnpackedBytes / count)));
    }
    slices.subList(1, count).forEach(helpers::execute);
    slices.forEach(FutureTask::run);
    RegionLatencies root = new RegionLatencies();
    Size[] sizes = noSizes(plan);
    for (FutureTask<Fold> slice : slices) {
      Fold folded = outcomeOf(slice);
      root.putAll(folded.root);
      Arrays.setAll(sizes, node -> sizes[node].plus(folded.sizes.get(node)));
    }
    return new Fold(root, List.of(sizes));
  }

  static <T> T outcomeOf(FutureTask<T> slice) {
    try {
      return slice.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException own ? own : new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("a fold was interrupted", e);
    }
  }

  /** The two must have no region in common. */
  private void putAll(RegionLatencies other) {
    byName.putAll(other.byName);
    events = Math.addExact(events, other.events);
    unpackedBytes += other.unpackedBytes;
    packedBytes += other.packedBytes;
    heapBytes += other.heapBytes;
  }

  private static Fold foldSlice(
      List<String> names,
      List<RegionLatencies> parts,
      MergePlan plan,
      MergePlan.Merge<LatencySummary> merge,
      long maxUnpackedBytes) {
    Size[] sizes = noSizes(plan);
    RegionLatencies root = new RegionLatencies();
    for (String name : names) {
      LatencySummary summary =
          foldRegion(leaf -> parts.get(leaf).summaryOf(name), plan, merge, sizes).orElseThrow();
      sizes[plan.nodes() - 1] = sizes[plan.nodes() - 1].plus(summary);
      root.put(name, summary, maxUnpackedBytes);
    }
    return new Fold(root, List.of(sizes));
  }

  static Size[] noSizes(MergePlan plan) {
    return Collections.nCopies(plan.nodes(), Size.NONE).toArray(Size[]::new);
  }

  /**
   * A leaf is made only for its step, so a chain holds two summaries however long it is. Measures
   * every node but the root.
   */
  static Optional<LatencySummary> foldRegion(
      IntFunction<Optional<LatencySummary>> leaf,
      MergePlan plan,
      MergePlan.Merge<LatencySummary> merge,
      Size[] sizes) {
    List<Node> leaves = new ArrayList<>();
    for (int i = 0; i < plan.leaves(); i++) {
      int number = i;
      leaves.add(new Node(number, () -> leaf.apply(number)));
    }
    int[] next = {plan.leaves()};
    return plan.execute(
            leaves,
            (inputs, share) -> {
              List<LatencySummary> present = new ArrayList<>(inputs.size());
              for (Node input : inputs) {
                Optional<LatencySummary> summary = input.summary.get();
                if (summary.isPresent()) {
                  present.add(summary.get());
                  sizes[input.number] = sizes[input.number].plus(summary.get());
                }
              }
              // A region that only one input has gains nothing here, and keeps its slack for later.
              Optional<LatencySummary> merged =
                  present.isEmpty()
                      ? Optional.empty()
                      : Optional.of(
                          present.size() == 1 ? present.get(0) : merge.apply(present, share));
              return new Node(next[0]++, () -> merged);
            })
        .summary
        .get();
  }

  /** Compresses to an ε that is at least every part's. A region keeps ranks if all parts have. */
  static LatencySummary mergeWithin(List<LatencySummary> parts, double rankError) {
    boolean ranks = parts.stream().allMatch(part -> part.settings().parts() == Parts.BOTH);
    LatencySettings looser =
        new LatencySettings(rankError, ranks ? Parts.BOTH : Parts.HISTOGRAM_ONLY);
    return LatencySummary.merge(parts.stream().map(part -> part.relaxedTo(looser)).toList());
  }

  Optional<LatencySummary> summaryOf(String region) {
    return Optional.ofNullable(byName.get(region)).map(Held::get);
  }

  RegionLatencies withoutRanks() {
    RegionLatencies histograms = new RegionLatencies();
    byName.forEach(
        (name, held) -> {
          LatencySummary summary = held.get();
          byte[] packed = held.packed();
          if (packed != null && summary.settings().parts() == Parts.HISTOGRAM_ONLY) {
            histograms.put(name, summary, 0, () -> packed);
          } else {
            histograms.put(name, summary.withoutRanks());
          }
        });
    return histograms;
  }

  /** Holds every region as bytes. If need be, those above an equal part lose their ranks. */
  RegionLatencies shrunkTo(long bytes) {
    RegionLatencies packed = packedWithin(Long.MAX_VALUE);
    return packed.heapBytes <= bytes || byName.isEmpty()
        ? packed
        : packed.packedWithin(bytes / byName.size());
  }

  private RegionLatencies packedWithin(long bytesEach) {
    RegionLatencies smaller = new RegionLatencies();
    byName.forEach(
        (name, held) -> {
          LatencySummary summary = held.get();
          byte[] whole = held.packed() == null ? pack(summary) : held.packed();
          boolean fits = overheadOf(name) + whole.length <= bytesEach;
          smaller.put(name, summary, 0, () -> fits ? whole : pack(summary.withoutRanks()));
        });
    return smaller;
  }

  boolean allHaveRanks() {
    return byName.values().stream().allMatch(held -> held.get().settings().parts() == Parts.BOTH);
  }

  long histogramBytes() {
    return byName.values().stream().mapToLong(held -> pack(held.get().withoutRanks()).length).sum();
  }

  long events() {
    return events;
  }

  /** An upper bound, with the names. */
  long heapBytes() {
    return heapBytes;
  }

  long packedBytes() {
    return packedBytes;
  }

  Size size() {
    Size size = Size.NONE;
    for (Held held : byName.values()) {
      size = size.plus(held.get());
    }
    return size;
  }

  void forEach(BiConsumer<String, LatencySummary> region) {
    byName.forEach((name, held) -> region.accept(name, held.get()));
  }

  /** Shows each region's summary in turn, and returns their merge within this rank error. */
  LatencySummary visitAndMerge(BiConsumer<String, LatencySummary> visitor, double rankError) {
    LatencySummary[] all = {LatencySummary.empty(LatencySettings.DEFAULT)};
    forEach(
        (name, region) -> {
          visitor.accept(name, region);
          all[0] = mergeWithin(List.of(all[0], region), rankError);
        });
    return all[0];
  }

  List<Answer.Region> answer(double[] quantiles) {
    List<Answer.Region> regions = new ArrayList<>();
    byName.forEach(
        (name, held) -> {
          LatencySummary summary = held.get();
          regions.add(
              new Answer.Region(
                  name,
                  summary.count(),
                  Arrays.stream(quantiles).mapToObj(summary::quantile).toList()));
        });
    return List.copyOf(regions);
  }

  void writeTo(WireWriter out) {
    out.writeVarint(byName.size());
    byName.forEach(
        (name, held) -> {
          out.writeString(name);
          byte[] packed = held.packed();
          if (packed == null) {
            held.get().writeTo(out);
          } else {
            out.writeBytes(packed, 0, packed.length);
          }
        });
  }

  static RegionLatencies readFrom(WireReader in, Predicate<LatencySettings> allowed) {
    return readFrom(in, allowed, Contribution.MAX_UNPACKED_BYTES);
  }

  /** Holds at most so many bytes of summaries as objects. */
  static RegionLatencies readFrom(
      WireReader in, Predicate<LatencySettings> allowed, long maxUnpackedBytes) {
    RegionLatencies all = new RegionLatencies();
    for (int left = in.readCount("the number of regions", 1); left > 0; left--) {
      String name = in.readString();
      WireReader.check(
          all.byName.isEmpty() || all.byName.lastKey().compareTo(name) < 0,
          "regions are out of order");
      int remaining = in.remaining();
      LatencySummary summary = LatencySummary.readFrom(in);
      WireReader.check(summary.count() > 0, "a region has no events");
      WireReader.check(allowed.test(summary.settings()), "a region has other settings");
      all.put(name, summary, maxUnpackedBytes, () -> in.readSince(remaining));
    }
    return all;
  }

  private void put(String name, LatencySummary summary) {
    put(name, summary, Contribution.MAX_UNPACKED_BYTES);
  }

  /** Packs the summary if the objects would otherwise take more than so many bytes. */
  void put(String name, LatencySummary summary, long maxUnpackedBytes) {
    put(name, summary, maxUnpackedBytes, () -> pack(summary));
  }

  private void put(
      String name, LatencySummary summary, long maxUnpackedBytes, Supplier<byte[]> bytes) {
    events = Math.addExact(events, summary.count());
    heapBytes += overheadOf(name);
    if (unpackedBytes + summary.heapBytes() <= maxUnpackedBytes) {
      unpackedBytes += summary.heapBytes();
      heapBytes += summary.heapBytes();
      byName.put(name, new Held(summary, null));
    } else {
      byte[] packed = bytes.get();
      packedBytes += packed.length;
      heapBytes += packed.length;
      byName.put(name, new Held(null, packed));
    }
  }

  private static long overheadOf(String name) {
    return REGION_BYTES + 2L * name.length();
  }

  private static byte[] pack(LatencySummary summary) {
    WireWriter out = new WireWriter();
    summary.writeTo(out);
    return out.toByteArray();
  }
}
