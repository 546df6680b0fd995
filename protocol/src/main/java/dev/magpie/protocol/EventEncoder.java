package dev.magpie.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes one batch's events, whose values must have been checked, as {@link CodedEvents}. The bytes
 * depend only on the events and the list.
 */
final class EventEncoder {
  /**
   * Repeated names lengthen the numbers of all listed ones. So they are only worth it if they spare
   * one event in so many its name.
   */
  private static final int EVENTS_FOR_EACH_SPARED = 64;

  private static final int REGION_SAMPLES = 15;

  private final EventArrays events;
  private final int size;
  private final NameList list;
  private final ByteSink out;

  /** It overwrites the arrays. */
  EventEncoder(EventArrays events, int size, NameList list, ByteSink out) {
    this.events = events;
    this.size = size;
    this.list = list;
    this.out = out;
  }

  /**
   * @param names each a {@link Slice} of the text
   * @param nameOfEvent an index into those for each event, which must come in order of first
   *     mention. Null if each event has its own
   */
  void write(
      List<String> regions,
      byte[] text,
      int[] names,
      long @Nullable [] nameOfEvent,
      @Nullable EventExtras extras) {
    out.unsigned(regions.size());
    for (String region : regions) {
      int rank = list.index().rankOf(region);
      out.unsigned(rank + 1L);
      if (rank < 0) {
        out.text(region);
      }
    }
    out.unsigned(size);
    if (size > 0) {
      boolean labelled = extras != null && extras.hasLabels();
      boolean priced = extras != null && extras.hasAmounts();
      writeTimes((labelled ? CodedEvents.HAS_LABELS : 0) | (priced ? CodedEvents.HAS_AMOUNTS : 0));
      writeLatencies();
      writeRegions(regions.size());
      writeFlags();
      writeMerchants(text, names, nameOfEvent);
      if (extras != null && labelled) {
        writeLabels(extras);
      }
      if (extras != null && priced) {
        AmountColumn.write(extras, size, out);
      }
    }
    out.word(list.id());
  }

  private void writeTimes(int options) {
    long[] timesMs = events.timesMs;
    long[] steps = events.spare;
    long signs = 0;
    for (int i = 1; i < size; i++) {
      steps[i - 1] = timesMs[i] - timesMs[i - 1];
      signs |= steps[i - 1];
    }
    for (int i = 0; signs < 0 && i < size - 1; i++) {
      steps[i] = (steps[i] << 1) ^ (steps[i] >> 63);
    }
    out.unsigned(options | (signs < 0 ? CodedEvents.SIGNED_STEPS : 0)).signed(timesMs[0]);
    RiceColumn.write(steps, size - 1, 0, out);
  }

  private void writeLatencies() {
    long[] latenciesUs = events.latenciesUs;
    long least = Long.MAX_VALUE;
    for (int i = 0; i < size; i++) {
      least = Math.min(least, latenciesUs[i]);
    }
    RiceColumn.write(latenciesUs, size, least, out.unsigned(least));
  }

  private void writeRegions(int regionCount) {
    long[] regions = events.regions;
    long[] roaming = events.spare;
    long home = likelyMajority(event -> (int) regions[event], size);
    int count = 0;
    for (int i = 0; i < size; i++) {
      long region = regions[i];
      roaming[count] = i;
      regions[count] = region;
      count += (int) (-(region ^ home) >>> 63);
    }
    SparseColumn.write(roaming, regions, count, Bits.widthOf(regionCount - 1), out.unsigned(home));
  }

  /** Boyer and Moore's vote, among a few events that are spread over the batch. */
  static int likelyMajority(IntUnaryOperator valueOf, int size) {
    int candidate = 0;
    int lead = 0;
    for (int i = 0, step = Math.max(1, size / REGION_SAMPLES); i < size; i += step) {
      int value = valueOf.applyAsInt(i);
      candidate = lead == 0 ? value : candidate;
      lead += value == candidate ? 1 : -1;
    }
    return candidate;
  }

  private void writeFlags() {
    long[] flagged = events.flagged;
    for (int i = 0; i < events.flaggedCount; i++) {
      events.spare[i] = flagged[i] >>> Byte.SIZE;
      flagged[i] &= 0xFF;
    }
    SparseColumn.write(events.spare, flagged, events.flaggedCount, CodedEvents.FLAG_BITS, out);
  }

  private void writeMerchants(byte[] text, int[] names, long @Nullable [] nameOfEvent) {
    int count = nameOfEvent == null ? size : names.length;
    int[] hashes = events.hashes;
    int[] numbers = events.numbers;
    for (int i = 0; i < count; i++) {
      hashes[i] = NameBytes.hashOf(text, Slice.offset(names[i]), Slice.length(names[i]));
    }
    if (list.merchantCount() == 0) {
      Arrays.fill(numbers, 0, count, -1);
    } else {
      list.index().findAll(text, names, hashes, count, numbers, events.places);
    }
    findRepeats(text, names, count);
    if (nameOfEvent != null) {
      spreadOverEvents(nameOfEvent, count);
    }
    int[] own = hashes;
    int ownCount = writeNumbers(own, EVENTS_FOR_EACH_SPARED);
    for (int i = 0; i < ownCount; i++) {
      own[i] = names[nameOfEvent == null ? own[i] : (int) nameOfEvent[own[i]]];
    }
    SpeltNames.write(text, own, ownCount, events.spare, out);
  }

  /** Turns what has been found for so many names into what {@link #writeNumbers} needs. */
  private void spreadOverEvents(long[] nameOfEvent, int count) {
    int[] numbers = events.numbers;
    int[] firstEvents = events.places;
    int[] byName = events.hashes;
    for (int i = size - 1; i >= 0; i--) {
      firstEvents[(int) nameOfEvent[i]] = i;
    }
    for (int i = 0; i < count; i++) {
      int unlisted = numbers[i] >> 31;
      byName[i] = (~firstEvents[~numbers[i] & unlisted] & unlisted) | (numbers[i] & ~unlisted);
    }
    for (int i = 0; i < size; i++) {
      numbers[i] = byName[(int) nameOfEvent[i]];
    }
  }

  /** Gives each name without a rank the complement of the index of the first that equals it. */
  private void findRepeats(byte[] text, int[] names, int nameCount) {
    int[] hashes = events.hashes;
    int[] numbers = events.numbers;
    int[] unlisted = events.places;
    int count = 0;
    for (int i = 0; i < nameCount; i++) {
      unlisted[count] = i;
      count += numbers[i] >>> 31;
    }
    // Each holds 1 + a name's index, or 0.
    char[] slots = events.slots(4 << Bits.widthOf(count));
    int mask = (4 << Bits.widthOf(count)) - 1;
    for (int j = 0; j < count; j++) {
      int name = unlisted[j];
      int slot = hashes[name] & mask;
      int first = slots[slot] - 1;
      while (first >= 0
          && !(hashes[first] == hashes[name]
              && NameBytes.areEqual(text, names[first], text, names[name]))) {
        slot = (slot + 1) & mask;
        first = slots[slot] - 1;
      }
      first = first < 0 ? name : first;
      slots[slot] = (char) (first + 1);
      numbers[name] = ~first;
    }
  }

  private void writeLabels(EventExtras extras) {
    Map<Labels, Integer> firsts = new HashMap<>();
    int longest = 0;
    for (int i = 0; i < size; i++) {
      Labels tuple = extras.labelsOf(i);
      int rank = list.index().rankOf(tuple);
      Integer first = rank < 0 ? firsts.putIfAbsent(tuple, i) : null;
      events.numbers[i] = rank >= 0 ? rank : ~(first == null ? i : first);
      longest = first == null ? longest : Math.max(longest, tuple.encodedBytes());
    }
    int[] own = events.hashes;
    List<Labels> tuples = new ArrayList<>();
    // Repeats lengthen each listed number by about a bit.
    for (int i = 0, count = writeNumbers(own, Byte.SIZE * longest); i < count; i++) {
      tuples.add(extras.labelsOf(own[i]));
    }
    tuples.forEach(tuple -> tuple.writeTo(out));
  }

  /**
   * Writes a {@link NumberColumn}. Each event's number must so far be a rank, or the complement of
   * the first event with the same name.
   *
   * @param own gets an event for each of the batch's own names
   * @return how many those are
   */
  private int writeNumbers(int[] own, int eventsForEachSpared) {
    int[] numbers = events.numbers;
    // By first event: how many more have its name, and later its number.
    long[] tallies = events.timesMs;
    long[] repeats = events.spare;
    Arrays.fill(tallies, 0, size, 0);
    int repeated = 0;
    int spared = 0;
    for (int i = 0; i < size; i++) {
      int first = ~numbers[i];
      // That is, it has no rank and is not the first.
      if (Integer.compareUnsigned(first, i) < 0) {
        spared++;
        if (tallies[first]++ == 0) {
          repeats[repeated++] = first;
        }
      }
    }
    repeated = eventsForEachSpared * spared < size ? 0 : repeated;
    for (int j = 0; j < repeated; j++) {
      repeats[j] |= -tallies[(int) repeats[j]] << Integer.SIZE;
    }
    Arrays.sort(repeats, 0, repeated);
    Arrays.fill(tallies, 0, size, NumberColumn.SINGLE);
    for (int j = 0; j < repeated; j++) {
      own[j] = (int) repeats[j];
      tallies[own[j]] = j;
    }
    int ownCount = repeated;
    for (int i = 0; i < size; i++) {
      // Whether a name is listed is as good as random, so nothing branches on it.
      int unlisted = numbers[i] >> 31;
      int asOwn = (int) tallies[~numbers[i] & unlisted];
      int asListed = Math.min(numbers[i] + repeated, NumberColumn.SINGLE);
      int number = (asOwn & unlisted) | (asListed & ~unlisted);
      numbers[i] = number;
      own[ownCount] = i;
      ownCount += (NumberColumn.SINGLE - 1 - number) >>> 31;
    }
    NumberColumn.write(numbers, size, repeated, out);
    return ownCount;
  }
}
