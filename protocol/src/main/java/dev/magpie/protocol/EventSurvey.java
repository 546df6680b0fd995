package dev.magpie.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * What the check of a batch's events finds.
 *
 * @param digest takes each event's own values, so no choice of the encoder can change it. Digests
 *     are saved, so a change to it is a change of format. Each value is mixed in by itself, or a
 *     change to one could make up for a change to another
 */
record EventSurvey(long earliestMs, long latestMs, int digest) {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private static final Hasher64 BYTES_HASH = Hashing.komihash5_0();

  // Keeps a run of zeros from mixing to zero.
  private static final long OFFSET = 0xE7037ED1A0FF28DBL;

  /**
   * Checks every value, or throws a {@link Refusal}. Each step of an event's hash waits for the one
   * before, so the work is cut into short loops, in which the processor overlaps many events.
   *
   * @param merchants a {@link Slice} of the bytes for each event
   */
  static EventSurvey of(byte[] bytes, int[] merchants, EventArrays events, long[] regionHashes) {
    int size = merchants.length;
    long[] timesMs = events.timesMs;
    long[] latenciesUs = events.latenciesUs;
    long earliest = Long.MAX_VALUE;
    long latest = Long.MIN_VALUE;
    long latencyBits = 0;
    for (int i = 0; i < size; i++) {
      earliest = Math.min(earliest, timesMs[i]);
      latest = Math.max(latest, timesMs[i]);
      latencyBits |= latenciesUs[i];
    }
    if (size > 0) {
      Event.checkNumbers(earliest, 0);
      Event.checkNumbers(latest, latencyBits);
    }
    hashNumbers(merchants, events, regionHashes);
    long digest = hashNames(bytes, merchants, events.spare);
    if (events.flaggedCount > 0) {
      digest = hashFlags(events, size, digest);
    }
    return new EventSurvey(earliest, latest, (int) mix(digest, size));
  }

  /** Checks numbers that came in columns, where no latency can be out of range. */
  static EventSurvey withoutDigest(EventNumbers numbers, int size, int regionCount) {
    long earliest = Long.MAX_VALUE;
    long latest = Long.MIN_VALUE;
    long timeMs = numbers.firstMs();
    int spareRegions = 0;
    for (int i = 0; i < size; i++) {
      timeMs += numbers.stepMs(i);
      earliest = Math.min(earliest, timeMs);
      latest = Math.max(latest, timeMs);
      spareRegions |= regionCount - 1 - numbers.regionIndex(i);
    }
    if (size > 0) {
      Event.checkNumbers(earliest, 0);
      Event.checkNumbers(latest, 0);
    }
    if (spareRegions < 0) {
      throw unlistedRegion();
    }
    long before = -1;
    for (int i = 0; i < numbers.flaggedCount(); i++) {
      before = checkFlagged(numbers.flagged(i), before, size);
    }
    return new EventSurvey(earliest, latest, 0);
  }

  /** Of the bytes from this place on, for a {@link BatchId#RAW} session. Each form is of a kind. */
  static int digestOf(byte[] bytes, int from, int kind) {
    return (int) mix(BYTES_HASH.hashBytesToLong(bytes, from, bytes.length - from), kind);
  }

  private static Refusal unlistedRegion() {
    return ByteSource.malformed("an event's region is not listed");
  }

  private static void hashNumbers(int[] merchants, EventArrays events, long[] regionHashes) {
    for (int i = 0; i < merchants.length; i++) {
      long region = events.regions[i];
      if (region < 0 || region >= regionHashes.length) {
        throw unlistedRegion();
      }
      long hash = mix(mix(0, events.timesMs[i]), events.latenciesUs[i]);
      events.spare[i] = mix(mix(hash, regionHashes[(int) region]), Slice.length(merchants[i]));
    }
  }

  /** Checks the names from the same reading of their bytes. */
  private static long hashNames(byte[] bytes, int[] merchants, long[] hashes) {
    long digest = 0;
    long bits = 0;
    for (int i = 0; i < merchants.length; i++) {
      int offset = Slice.offset(merchants[i]);
      int length = Slice.length(merchants[i]);
      long first = Words.ofName(bytes, offset, length, 0);
      long second = Words.ofName(bytes, offset, length, Long.BYTES);
      long third = Words.ofName(bytes, offset, length, 2 * Long.BYTES);
      bits |= first | second | third | (length - 1);
      long hash = mix(mix(mix(hashes[i], first), second), third);
      if (length > Words.USUAL_NAME_BYTES) {
        for (int at = Words.USUAL_NAME_BYTES; at < length; at += Long.BYTES) {
          long word = Words.ofName(bytes, offset, length, at);
          bits |= word;
          hash = mix(hash, word);
        }
      }
      digest = mix(digest, hash);
    }
    if ((bits & Words.TOP_BITS) != 0) {
      checkNames(bytes, merchants);
    }
    return digest;
  }

  static void checkNames(byte[] bytes, int[] merchants) {
    for (int name : merchants) {
      if (!Names.isValid(bytes, Slice.offset(name), Slice.length(name))) {
        throw Refusal.invalid("merchant", Names.RULE);
      }
    }
  }

  private static long hashFlags(EventArrays events, int size, long digest) {
    long before = -1;
    for (int i = 0; i < events.flaggedCount; i++) {
      before = checkFlagged(events.flagged[i], before, size);
      digest = mix(digest, events.flagged[i]);
    }
    return digest;
  }

  /** Returns the flagged event's index, which must be above the one before. */
  private static long checkFlagged(long flagged, long before, int size) {
    long index = flagged >>> Byte.SIZE;
    long flags = flagged & 0xFF;
    if (index <= before || index >= size || flags == 0 || (flags & ~EventFlags.ALL) != 0) {
      throw ByteSource.malformed("the flags are unknown or out of order");
    }
    return index;
  }

  private static long mix(long hash, long value) {
    return Words.fold((hash ^ value) + OFFSET, GOLDEN_RATIO);
  }
}
