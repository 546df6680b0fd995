package dev.magpie.summary;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.summary.RegionTallies.Region;
import dev.magpie.summary.counter.KeyList;
import dev.magpie.summary.counter.RowCounts;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.suspect.Outcomes;
import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.suspect.SuspectRecorder;
import dev.magpie.summary.wire.Envelope;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A group's recorders can be written at any moment. Both they and their copy must then go on to the
 * very bytes that recorders give which were never written, and be charged the same memory.
 */
class RecorderSnapshotTest {
  private static final Envelope ENVELOPE = new Envelope('X', 1);
  private static final int COLUMNS = 2;
  private static final int EVENTS_OF_BATCH = 1000;

  static LongStream seeds() {
    return Seeds.usually(40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCopyGoesOnToTheSameSummariesAsRecordersThatWereLeftAlone(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Traffic traffic = new Traffic(random);
    Group untouched = new Group(traffic);
    Group written = new Group(traffic);
    Group copy = new Group(traffic);

    for (int batch = 0; batch < traffic.batches; batch++) {
      long batchSeed = random.nextLong();
      for (Group group : List.of(untouched, written, copy)) {
        group.add(batch, new SplittableRandom(batchSeed));
      }
      if (random.nextInt(traffic.batches) < 4) {
        written.snapshot();
        copy = new Group(traffic).load(copy.snapshot());
        assertThat(copy.charges()).isEqualTo(written.charges());
      }
    }

    assertThat(new Group(traffic).load(copy.snapshot()).summaries())
        .isEqualTo(untouched.summaries());
    assertThat(copy.summaries()).isEqualTo(untouched.summaries());
    assertThat(written.summaries()).isEqualTo(untouched.summaries());
  }

  /** What stays the same throughout a window. */
  private static final class Traffic {
    final FoldSettings settings;
    final int batches;
    final int merchants;
    final int regions;
    final int sources;
    final int longNames;
    final int latencies;
    final List<KeyList> lists = new ArrayList<>();

    Traffic(SplittableRandom random) {
      FoldSettings usual = FoldSettings.of(COLUMNS, 1);
      settings =
          new FoldSettings(
              COLUMNS, 1, usual.counterTree(), usual.latencyTree(), random.nextInt(5) == 0);
      batches = 1 << random.nextInt(2, 10);
      merchants = 1 << random.nextInt(4, 22);
      regions = 1 << random.nextInt(4);
      sources = random.nextBoolean() ? 50 : 1_000_000;
      longNames = random.nextInt(3);
      latencies = random.nextInt(4);
      for (int left = random.nextInt(4); left > 0; left--) {
        List<byte[]> names =
            random.ints(0, 3000).distinct().limit(500).mapToObj(this::merchant).toList();
        lists.add(new KeyList(Names.of(names), COLUMNS, RecorderSnapshotTest::columnOf));
      }
    }

    byte[] merchant(int number) {
      return ("m" + number + "-".repeat(number % 3 < longNames ? number % 110 : 0)).getBytes(UTF_8);
    }

    long latency(long position, SplittableRandom random) {
      return switch (latencies) {
        case 0 -> (long) Math.exp(9 + random.nextGaussian());
        case 1 -> 1000 + random.nextInt(3);
        // Closing in on one value makes chains retire.
        case 2 -> 10_000_000 + (position % 2 == 0 ? 1 : -1) * (9_000_000 - 17 * position);
        default ->
            random.nextInt(30_000) == 0 ? LatencySummary.MAX_VALUE : random.nextInt(1, 1 << 20);
      };
    }
  }

  private static final class Group {
    final Traffic traffic;
    final List<ShardRecorder> shards;
    final GroupFold fold;
    final SuspectRecorder suspects = new SuspectRecorder();
    final Doubts.Recorder doubts = new Doubts.Recorder();
    final RegionTallies tallies;
    final RowCounts row;

    Group(Traffic traffic) {
      this.traffic = traffic;
      shards =
          IntStream.range(0, COLUMNS)
              .mapToObj(i -> new ShardRecorder(traffic.settings, i))
              .toList();
      fold = new GroupFold(shards, traffic.settings);
      tallies = new RegionTallies(fold, suspects, doubts);
      row = fold.newRowCounts(0, RecorderSnapshotTest::columnOf);
    }

    void add(int batch, SplittableRandom random) {
      // Each list comes later than the one before, when the tables may have evicted its keys.
      int known = (traffic.lists.size() + 1) * batch / traffic.batches;
      int listed = known == 0 ? 0 : EVENTS_OF_BATCH / 2;
      if (listed > 0) {
        int[] ranks = random.ints(listed, 0, 500).toArray();
        row.addListed(traffic.lists.get(random.nextInt(known)), ranks, listed);
      }

      for (int event = 0; event < EVENTS_OF_BATCH; event++) {
        byte[] merchant = traffic.merchant((int) Math.pow(traffic.merchants, random.nextDouble()));
        String source = "s" + random.nextInt(traffic.sources);
        if (event >= listed) {
          row.add(merchant, 0, merchant.length, 1);
        }
        Region region = tallies.region("r" + random.nextInt(traffic.regions), name -> 1000 + batch);
        long latencyUs = traffic.latency((long) batch * EVENTS_OF_BATCH + event, random);
        region.latencies().add(latencyUs);
        boolean slow = latencyUs > region.slowUs();
        boolean failed = random.nextInt(10) == 0;
        if (slow) {
          tallies.merchants(Kind.SLOW).add(merchant, 0, merchant.length, 1);
        }
        if (failed) {
          region.addFailure();
          tallies.merchants(Kind.FAILED).add(merchant, 0, merchant.length, 1);
        }
        if (random.nextInt(100) == 0) {
          tallies.addSampled();
          tallies.addDoubt(region, new String(merchant, UTF_8), source, latencyUs, failed);
        }
        if (event % 8 == 0) {
          Outcomes outcomes = new Outcomes(1, slow ? 1 : 0, failed ? 1 : 0);
          suspects.addSource(source, source.hashCode() % 2 == 0, outcomes);
        }
      }
    }

    byte[] snapshot() {
      return ENVELOPE
          .wrapIf(
              size -> true,
              out -> {
                tallies.writeTo(out);
                row.writeTo(out, traffic.lists::indexOf);
              })
          .orElseThrow();
    }

    Group load(byte[] snapshot) {
      return ENVELOPE.unwrap(
          snapshot,
          in -> {
            tallies.load(in);
            row.load(in, id -> traffic.lists.get((int) id));
            return this;
          });
    }

    List<Long> charges() {
      return List.of(
          fold.reservedBytes(),
          row.pinnedBytes(),
          shards.stream().mapToLong(ShardRecorder::reservedTableBytes).sum(),
          suspects.sourceBytes(),
          suspects.reservedMerchantBytes(Kind.SLOW),
          suspects.reservedMerchantBytes(Kind.FAILED));
    }

    byte[] summaries() {
      row.settle();
      tallies.release();
      WireWriter out = new WireWriter();
      out.writeSized(fold.seal(0, region -> {}).toBytes());
      out.writeSized(suspects.summarize().toBytes());
      out.writeVarint(tallies.sampled());
      tallies.failures().writeTo(out);
      doubts.summarize().writeTo(out);
      return out.toByteArray();
    }
  }

  private static int columnOf(byte[] key, int offset, int length) {
    return Math.floorMod(
        Arrays.hashCode(Arrays.copyOfRange(key, offset, offset + length)), COLUMNS);
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Names(byte[] bytes, int[] starts) implements KeyList.Keys {
    static Names of(List<byte[]> names) {
      WireWriter out = new WireWriter();
      int[] starts = new int[names.size() + 1];
      for (int rank = 0; rank < names.size(); rank++) {
        out.writeBytes(names.get(rank), 0, names.get(rank).length);
        starts[rank + 1] = out.size();
      }
      return new Names(out.toByteArray(), starts);
    }

    @Override
    public int size() {
      return starts.length - 1;
    }

    @Override
    public int offsetOf(int rank) {
      return starts[rank];
    }

    @Override
    public int lengthOf(int rank) {
      return starts[rank + 1] - starts[rank];
    }

    @Override
    public long heapBytes() {
      return bytes.length;
    }
  }
}
