package dev.magpie.protocol;

/**
 * Checks all of a batch's events, and finds their digest and the span of their times.
 *
 * <p>The digest takes each event's own values, so no choice of the encoder can change it. Digests
 * are saved, so a change to it is a change of format.
 */
final class EventSurvey {
  private static final int BLOCK = 64;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** It is not well-formed text, so no name cancels it and makes a factor zero. */
  private static final long NO_TEXT = 0xE7037ED1A0FF28DBL;

  private final byte[] bytes;
  private final long[] regionHashes;
  private final int[] spans;
  private final int[] regions;
  private final long[] timesMs;
  // The latencies, and then each event's numbers mixed into one.
  private final long[] numbers;

  private long earliestMs = Long.MAX_VALUE;
  private long latestMs = Long.MIN_VALUE;
  private long digest;

  /**
   * Throws a {@link Refusal} at any fault. There is a hash for each region that the batch lists.
   */
  EventSurvey(Batch batch, long[] regionHashes) {
    this.bytes = batch.bytes();
    this.regionHashes = regionHashes;
    int room = Math.min(BLOCK, batch.size());
    spans = new int[room];
    regions = new int[room];
    timesMs = new long[room];
    numbers = new long[room];
    EventReader reader = new EventReader(batch, spans, regions, timesMs, numbers);
    for (int left = batch.size(); left > 0; left -= room) {
      int count = Math.min(left, room);
      reader.read(0, count);
      takeNumbers(count);
      takeMerchants(count);
    }
    if (!reader.isAtEnd()) {
      throw ByteSource.malformed("bytes follow the last event");
    }
  }

  private void takeNumbers(int count) {
    long earliest = earliestMs;
    long latest = latestMs;
    long latencyBits = 0;
    for (int i = 0; i < count; i++) {
      if (regions[i] >= regionHashes.length) {
        throw ByteSource.malformed("an event's region is not listed");
      }
      long timeMs = timesMs[i];
      earliest = timeMs < earliest ? timeMs : earliest;
      latest = timeMs > latest ? timeMs : latest;
      latencyBits |= numbers[i];
      numbers[i] += (regionHashes[regions[i]] + timeMs) * GOLDEN_RATIO;
    }
    // The limit on latencies is a power of two.
    Event.checkNumbers(earliest, 0);
    Event.checkNumbers(latest, latencyBits);
    earliestMs = earliest;
    latestMs = latest;
  }

  /** One reading of a name's bytes serves both the check and the digest. */
  private void takeMerchants(int count) {
    long hash = digest;
    for (int i = 0; i < count; i++) {
      int offset = spans[i] >>> EventReader.LENGTH_BITS;
      int length = spans[i] & EventReader.LENGTH_MASK;
      long first = Words.ofName(bytes, offset, length, 0);
      long second = Words.ofName(bytes, offset, length, Long.BYTES);
      long start = Words.fold(first ^ NO_TEXT, second ^ GOLDEN_RATIO) + length + numbers[i];
      long third = Words.ofName(bytes, offset, length, 2 * Long.BYTES);
      hash = Words.fold(third ^ NO_TEXT, start + hash);
      boolean isAscii = ((first | second | third) & Words.TOP_BITS) == 0;
      if (!isAscii || length < 1 || length > Words.USUAL_NAME_BYTES) {
        hash = takeUnusual(offset, length, hash);
      }
    }
    digest = hash;
  }

  private long takeUnusual(int offset, int length, long hash) {
    if (!Names.isValid(bytes, offset, length)) {
      throw Refusal.invalid("merchant", Names.RULE);
    }
    for (int at = Words.USUAL_NAME_BYTES; at < length; at += Long.BYTES) {
      hash = Words.fold(hash + Words.ofName(bytes, offset, length, at), GOLDEN_RATIO);
    }
    return hash;
  }

  long earliestMs() {
    return earliestMs;
  }

  long latestMs() {
    return latestMs;
  }

  int digest() {
    return (int) Words.fold(digest, GOLDEN_RATIO);
  }
}
