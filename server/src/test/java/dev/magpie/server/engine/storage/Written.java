package dev.magpie.server.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.runtime.Futures;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** What a test has appended to one log and been told is durable. */
final class Written {
  private final String log;
  private final int entryBytes;
  private final int extraBytes;
  private final Map<Long, Long> seeds = new ConcurrentHashMap<>();
  private final Map<LogWriter, AtomicLong> next = new ConcurrentHashMap<>();
  private final AtomicLong lastSeed = new AtomicLong();
  private final AtomicLong end = new AtomicLong();
  private final Set<Long> toldTwice = ConcurrentHashMap.newKeySet();

  Written(String log, int entryBytes) {
    this(log, entryBytes, 0);
  }

  /** Every fourth entry is over 4 KB, and so stays in a shared file while the others are copied. */
  static Written mixed(String log, int entryBytes) {
    return new Written(log, entryBytes, 4096);
  }

  private Written(String log, int entryBytes, int extraBytes) {
    this.extraBytes = extraBytes;
    this.log = log;
    this.entryBytes = entryBytes;
  }

  /** One more than the highest index that was acknowledged. */
  long end() {
    return end.get();
  }

  CompletableFuture<Void> append(LogWriter writer) {
    long index = next.computeIfAbsent(writer, w -> new AtomicLong(w.start())).getAndIncrement();
    long seed = lastSeed.incrementAndGet();
    return writer
        .append(entryOf(seed))
        .thenRun(
            () -> {
              if (seeds.put(index, seed) != null) {
                toldTwice.add(index);
              }
              end.accumulateAndGet(index + 1, Math::max);
            });
  }

  /** Appends in small bursts, and waits until all is durable. */
  void append(LogWriter writer, int count) {
    for (int done = 0; done < count; done += 16) {
      Futures.all(
              IntStream.range(0, Math.min(16, count - done)).mapToObj(i -> append(writer)).toList())
          .join();
    }
  }

  /**
   * Checks that the log has no gap from this index on, and each acknowledged entry in its place.
   */
  void check(LogStore store, long from) {
    check(store, from, end());
  }

  /** The same up to, but not including, {@code to}. */
  void check(LogStore store, long from, long to) {
    assertThat(toldTwice).as("indexes that two writers were told are theirs").isEmpty();
    for (long index = from; index < to; ) {
      List<byte[]> entries = store.read(log, index, to).join();
      assertThat(entries).isNotEmpty();
      for (byte[] entry : entries) {
        long seed = seeds.getOrDefault(index, ByteBuffer.wrap(entry).getLong());
        assertThat(Arrays.equals(entry, entryOf(seed))).as("entry %d of %s", index, log).isTrue();
        index++;
      }
      assertThat(index).isLessThanOrEqualTo(to);
    }
  }

  private byte[] entryOf(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int size = Long.BYTES + entryBytes / 2 + random.nextInt(entryBytes);
    byte[] entry = new byte[size + (seed % 4 == 0 ? extraBytes : 0)];
    random.nextBytes(entry);
    return ByteBuffer.wrap(entry).putLong(seed).array();
  }
}
