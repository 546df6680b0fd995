package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.SpanIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Says which entries of the log may have a key, in little over four bytes for each. It never misses
 * an entry that it remembers. With a million keys, about one search in 20,000 also names an entry
 * in vain. A key is given by its {@link SpanIds#prefixOf prefix}. Not thread-safe.
 */
final class EntryIndex {
  private final long forgetAfterSeals;
  private final long sealsPerGeneration;
  // In the order of the log, and all before the buffer.
  private final List<KeyPage> pages = new ArrayList<>();
  private @Nullable KeyBuffer buffer;
  private long pageBytes;
  private long seals;
  private long completeFrom;

  EntryIndex(long windowMs, long rememberedMs) {
    forgetAfterSeals = Fingerprints.sealsIn(rememberedMs, windowMs);
    sealsPerGeneration = Fingerprints.sealsPerGeneration(windowMs);
  }

  /** Entries must come in order. */
  void add(long prefix, long entry) {
    long generation = seals / sealsPerGeneration;
    if (buffer == null || buffer.generation != generation || !buffer.hasRoomFor(entry)) {
      // Not at the seal, which a result waits for.
      finishBuffer();
      buffer = new KeyBuffer(generation, entry);
    }
    buffer.add(hashOf(prefix), entry);
  }

  private void finishBuffer() {
    if (buffer != null) {
      append(KeyPage.of(buffer));
      buffer = null;
    }
  }

  private void append(KeyPage page) {
    pages.add(page);
    pageBytes += page.bytes();
  }

  /** May give an entry more than once. */
  void find(long[] prefixes, LongConsumer entries) {
    if (prefixes.length == 0 || bytes() == 0) {
      return;
    }
    long[] hashes = new long[prefixes.length];
    Arrays.setAll(hashes, i -> hashOf(prefixes[i]));
    int[] scratch = new int[hashes.length];
    for (int i = 0; i < pages.size(); i++) {
      pages.get(i).find(hashes, scratch, entries);
    }
    if (buffer != null) {
      buffer.find(hashes, scratch, entries);
    }
  }

  private static long hashOf(long prefix) {
    return prefix >>> (SpanIds.PREFIX_BYTES * Byte.SIZE - KeyBuffer.HASH_BITS);
  }

  /** It has all the keys that were added with this entry or a later one. */
  long completeFrom() {
    return completeFrom;
  }

  /**
   * To be called at each seal. Keys last as long as those of {@link Fingerprints}, and those from
   * this entry on stay in any case.
   */
  void age(long neededFrom) {
    seals++;
    long oldestKept = Math.floorDiv(seals - forgetAfterSeals + 1, sealsPerGeneration);
    if (buffer != null && buffer.generation < oldestKept) {
      finishBuffer();
    }
    while (!pages.isEmpty()
        && pages.get(0).generation < oldestKept
        && pages.get(0).lastEntry < neededFrom) {
      forgetOldest();
    }
  }

  /** It must not be empty. */
  void forgetOldest() {
    if (pages.isEmpty()) {
      finishBuffer();
    }
    KeyPage oldest = pages.remove(0);
    pageBytes -= oldest.bytes();
    completeFrom = oldest.lastEntry + 1;
  }

  /** With what a checkpoint copies. Zero if it has no key. */
  long bytes() {
    return pageBytes + (buffer == null ? 0 : buffer.bytes());
  }

  /** Begins with an item of this kind, by which its owner knows it again. */
  void writeTo(Checkpoint checkpoint, Checkpoint.Item name) {
    if (bytes() > 0 || completeFrom > 0) {
      checkpoint.begin(name).unsigned(seals).unsigned(completeFrom);
      pages.forEach(page -> page.writeTo(checkpoint));
      if (buffer != null) {
        buffer.writeTo(checkpoint);
      }
    }
  }

  /** Takes each item that {@link #writeTo} wrote. */
  void load(Checkpoint.Item item, ByteSource in) {
    switch (item) {
      case KEY_PAGE -> append(KeyPage.readFrom(in));
      case KEY_BUFFER -> buffer = KeyBuffer.readFrom(in);
      default -> {
        seals = in.unsigned();
        completeFrom = in.unsigned();
      }
    }
  }
}
