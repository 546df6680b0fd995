package dev.magpie.peer.flink;

import dev.magpie.peer.flink.Answer.Merchant;
import dev.magpie.peer.flink.Answer.Percentile;
import dev.magpie.peer.flink.Answer.Region;
import dev.magpie.peer.wire.Input;
import dev.magpie.peer.wire.Output;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.datasketches.common.ArrayOfStringsSerDe;
import org.apache.datasketches.frequencies.ErrorType;
import org.apache.datasketches.frequencies.ItemsSketch;
import org.apache.datasketches.memory.Memory;
import org.apache.datasketches.req.ReqSketch;

/**
 * DataSketches' frequent items, and its REQ sketch for each region. REQ is the one that the library
 * has for tails: KLL's rank error is larger than the 0.1% that lies above p99.9.
 */
public final class Sketches implements Total {
  // Three quarters are usable, so ten subtasks hold about as many counters as Magpie's shards.
  private static final int MAP_SIZE = 1 << 15;
  private static final int REQ_K = 50;
  // The most that the library offers.
  private static final int SIGMAS = 3;
  private static final ArrayOfStringsSerDe NAMES = new ArrayOfStringsSerDe();

  private final ItemsSketch<String> merchants = new ItemsSketch<>(MAP_SIZE);
  private final Map<String, ReqSketch> regions = new HashMap<>();

  void add(String merchant, String region, long latencyUs) {
    merchants.update(merchant);
    latenciesOf(region).update((float) latencyUs);
  }

  @Override
  public byte[] toBytes() {
    Output out = new Output().blob(merchants.toByteArray(NAMES));
    regions.forEach((region, latencies) -> out.name(region).blob(latencies.toByteArray()));
    return out.take();
  }

  @Override
  public void merge(byte[] part) {
    Input in = new Input(part);
    merchants.merge(ItemsSketch.getInstance(Memory.wrap(in.blob()), NAMES));
    while (in.hasMore()) {
      latenciesOf(in.name()).merge(ReqSketch.heapify(Memory.wrap(in.blob())));
    }
  }

  @Override
  public Answer answer() {
    List<Region> rows = new ArrayList<>();
    regions.forEach(
        (region, sketch) ->
            rows.add(
                new Region(
                    region,
                    sketch.getN(),
                    Answer.QUANTILES.stream().map(q -> percentile(sketch, q)).toList())));
    Stream<Merchant> known =
        Stream.of(merchants.getFrequentItems(ErrorType.NO_FALSE_NEGATIVES))
            .map(
                r ->
                    new Merchant(
                        r.getItem(), r.getEstimate(), r.getLowerBound(), r.getUpperBound()));
    return Answer.of(known, merchants.getMaximumError(), rows);
  }

  private static Percentile percentile(ReqSketch sketch, double q) {
    return new Percentile(
        q,
        (long) sketch.getQuantile(q),
        (long) sketch.getQuantileLowerBound(q, SIGMAS),
        (long) sketch.getQuantileUpperBound(q, SIGMAS));
  }

  private ReqSketch latenciesOf(String region) {
    return regions.computeIfAbsent(
        region, unused -> ReqSketch.builder().setK(REQ_K).setHighRankAccuracy(true).build());
  }
}
