package dev.magpie.server.sim;

import dev.magpie.protocol.ByteSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One event's numbers, read from a log entry with none of the server's own decoding. */
record StoredNumbers(long timeMs, int region, long latencyUs, int flags) {
  /** Those of the next batch, which has so many events. */
  static List<StoredNumbers> read(ByteSource in, byte[] bytes, int size) {
    if (size == 0) {
      return List.of();
    }
    long[] regionNumbers = LongStream.generate(in::unsigned).limit(in.unsigned()).toArray();
    long timeMs = in.signed();
    long leastStep = in.signed();
    long[] widths = {in.unsigned(), in.unsigned(), in.unsigned()};
    int flagged = (int) in.unsigned();
    long[] latenciesUs = column(in, bytes, size, widths[0]);
    long[] regions = column(in, bytes, size, widths[1]);
    long[] steps = column(in, bytes, size, widths[2]);
    int[] flags = new int[size];
    for (long each : column(in, bytes, flagged, 24)) {
      flags[(int) each / 256] = (int) each % 256;
    }
    List<StoredNumbers> events = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      timeMs += leastStep + steps[i];
      events.add(
          new StoredNumbers(
              timeMs, (int) regionNumbers[(int) regions[i]], latenciesUs[i], flags[i]));
    }
    return events;
  }

  /** Each event's merchant, from the form in which only those that break a series are given. */
  static List<Long> series(ByteSource in, long firstNew) {
    long events = in.unsigned();
    List<Long> numbers = new ArrayList<>();
    long highest = firstNew - 1;
    while (in.hasMore()) {
      for (long left = in.unsigned(); left > 0; left--) {
        numbers.add(++highest);
      }
      long given = in.unsigned();
      numbers.add(given);
      highest = Math.max(highest, given);
    }
    while (numbers.size() < events) {
      numbers.add(++highest);
    }
    return numbers;
  }

  static long[] column(ByteSource in, byte[] bytes, int count, long width) {
    int at = in.skip((int) (count * width + 7) / 8);
    return IntStream.range(0, count).mapToLong(i -> bits(bytes, at, (int) width, i)).toArray();
  }

  static long bits(byte[] bytes, int at, int width, int index) {
    long value = 0;
    for (int bit = (index + 1) * width - 1; bit >= index * width; bit--) {
      value = 2 * value + (bytes[at + bit / 8] >> (bit % 8) & 1);
    }
    return value;
  }
}
