package dev.magpie.server.pipeline.shard.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ByteSource;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryIndexTest {
  private static final long WINDOW_MS = 1000;
  private static final long REMEMBERED_MS = 60_000;

  private EntryIndex index = new EntryIndex(WINDOW_MS, REMEMBERED_MS);

  /** Prefixes below 2^35 all lie in one bucket, and many of them share a hash. */
  @ParameterizedTest
  @CsvSource({"1, 1, 48", "40, 1, 48", "20000, 1, 48", "300000, 500, 48", "20000, 1, 35"})
  void findsTheEntryOfEachKeyAfterACheckpoint(int keys, int perEntry, int prefixBits) {
    long[] prefixes = new Random(1).longs(keys, 0, 1L << prefixBits).toArray();
    for (int i = 0; i < keys; i++) {
      index.add(prefixes[i], i / perEntry);
    }
    reload();

    assertThat(
            IntStream.range(0, keys).filter(i -> !find(prefixes[i]).contains((long) i / perEntry)))
        .isEmpty();
    assertThat(find(prefixes)).hasSize(keys / perEntry);
  }

  @Test
  void aMillionKeysTakeUnderFiveBytesEachAndSeldomNameAnEntryInVain() {
    Random random = new Random(1);
    for (int i = 0; i < 1 << 20; i++) {
      index.add(random.nextLong(1L << 48), i / 500);
    }

    assertThat(index.bytes()).isLessThan(5 << 20);
    assertThat(random.longs(100_000, 0, 1L << 48).filter(key -> !find(key).isEmpty()).count())
        .isLessThan(15);
  }

  @Test
  void keysLastForTheirTimeAndAtMostAGenerationLonger() {
    for (long seal = 0; seal < 100; seal++) {
      index.add(7, seal);
      index.age(Long.MAX_VALUE);
      reload();

      assertThat(find(7)).hasSize((int) (seal + 1 - index.completeFrom()));
      assertThat(index.completeFrom()).isBetween(seal - 70, Math.max(0, seal - 60));
    }
  }

  private Set<Long> find(long... prefixes) {
    Set<Long> entries = new HashSet<>();
    index.find(prefixes, entries::add);
    return entries;
  }

  private void reload() {
    Checkpoint checkpoint = new Checkpoint();
    index.writeTo(checkpoint, Checkpoint.Item.OUTER_MARKS);
    EntryIndex loaded = new EntryIndex(WINDOW_MS, REMEMBERED_MS);
    for (byte[] part : checkpoint.finish()) {
      for (ByteSource in = new ByteSource(part); in.hasMore(); ) {
        loaded.load(Checkpoint.nextIn(in), in);
      }
    }
    assertThat(loaded.bytes()).isEqualTo(index.bytes());
    index = loaded;
  }
}
