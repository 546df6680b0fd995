package dev.magpie.server.sim;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFlags;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** Reads the events of form 6 and their lists, bit by bit and without the product's decoder. */
final class StoredEvents {
  record Flagged(Event event, int flags) {}

  record Listed(List<String> regions, List<String> merchants) {
    static final Listed NONE = new Listed(List.of(), List.of());
  }

  private static final int SINGLE = 15;

  private final byte[] bytes;
  private final ByteSource in;

  private StoredEvents(byte[] bytes) {
    this.bytes = bytes;
    this.in = new ByteSource(bytes);
  }

  static long listIdOf(byte[] body) {
    return ByteBuffer.wrap(body).order(ByteOrder.LITTLE_ENDIAN).getLong(body.length - Long.BYTES);
  }

  /** Fails unless the events' list is among these. */
  static List<Flagged> read(byte[] body, Map<Long, Listed> lists) {
    Listed list = listIdOf(body) == 0 ? Listed.NONE : lists.get(listIdOf(body));
    checkState(list != null, "a batch is logged with a list that its run has not stated");
    return new StoredEvents(body).events(list);
  }

  static Listed readList(byte[] stored) {
    Listed list = new Listed(new ArrayList<>(), new ArrayList<>());
    ByteSource in = new ByteSource(stored);
    in.skip(Long.BYTES);
    in.unsigned();
    for (long pieces = in.unsigned(); pieces > 0; pieces--) {
      new StoredEvents(in.sized()).addPieceTo(list);
    }
    return list;
  }

  private void addPieceTo(Listed list) {
    for (long regions = in.unsigned(); regions > 0; regions--) {
      list.regions().add(in.text());
    }
    for (long tuples = in.unsigned(); tuples > 0; tuples--) {
      for (long texts = 2 * in.unsigned(); texts > 0; texts--) {
        in.text();
      }
    }
    list.merchants().addAll(names((int) in.unsigned()));
  }

  private List<Flagged> events(Listed list) {
    List<String> regions = new ArrayList<>();
    for (long left = in.unsigned(); left > 0; left--) {
      int rank = (int) in.unsigned() - 1;
      regions.add(rank < 0 ? in.text() : list.regions().get(rank));
    }
    int size = (int) in.unsigned();
    boolean signedSteps = in.unsigned() % 2 == 1;
    long timeMs = in.signed();
    long[] steps = rice(size - 1);
    long leastUs = in.unsigned();
    long[] latenciesUs = rice(size);
    long[] places = sparse(size, in.unsigned(), BigInteger.valueOf(regions.size() - 1).bitLength());
    long[] flags = sparse(size, 0, 3);
    List<String> merchants = merchants(size, list);
    List<Flagged> events = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      long step = i == 0 ? 0 : steps[i - 1];
      timeMs += !signedSteps ? step : step % 2 == 0 ? step / 2 : -(step + 1) / 2;
      boolean failed = (flags[i] & EventFlags.FAILED) != 0;
      String region = regions.get((int) places[i]);
      events.add(
          new Flagged(
              new Event(timeMs, merchants.get(i), region, leastUs + latenciesUs[i], failed),
              (int) flags[i]));
    }
    return events;
  }

  private List<String> merchants(int size, Listed list) {
    int repeated = (int) in.unsigned();
    long[] classes = column(size, 4);
    int start = in.skip(0);
    int[] numbers = new int[size];
    int bit = 0;
    int singles = 0;
    for (int i = 0; i < size; i++) {
      for (int extra = 0; classes[i] != SINGLE && extra < classes[i]; extra++) {
        numbers[i] += (1 + (int) StoredNumbers.bits(bytes, start, 1, bit++)) << extra;
      }
      singles += classes[i] == SINGLE ? 1 : 0;
    }
    in.skip((bit + 7) / 8);
    List<String> own = names(repeated + singles);
    List<String> merchants = new ArrayList<>();
    for (int i = 0, single = repeated; i < size; i++) {
      if (classes[i] == SINGLE) {
        merchants.add(own.get(single++));
      } else {
        int number = numbers[i];
        merchants.add(
            number < repeated ? own.get(number) : list.merchants().get(number - repeated));
      }
    }
    return merchants;
  }

  private List<String> names(int count) {
    if (count == 0) {
      return List.of();
    }
    String prefix = new String(in.sized(), ISO_8859_1);
    long least = in.unsigned();
    long[] lengths = column(count, (int) in.unsigned());
    int total = (int) (Arrays.stream(lengths).sum() + least * count);
    boolean isHex = in.unsigned() == 1;
    int from = in.skip(isHex ? (total + 1) / 2 : total);
    String rests =
        isHex
            ? HexFormat.of().formatHex(bytes, from, in.skip(0))
            : new String(bytes, from, total, ISO_8859_1);
    List<String> names = new ArrayList<>();
    int at = 0;
    for (long length : lengths) {
      int end = at + (int) (least + length);
      names.add(new String((prefix + rests.substring(at, end)).getBytes(ISO_8859_1), UTF_8));
      at = end;
    }
    return names;
  }

  private long[] sparse(int size, long usual, int width) {
    long[] all = new long[size];
    Arrays.fill(all, usual);
    long[] gaps = rice((int) in.unsigned());
    long[] values = column(gaps.length, width);
    for (int i = 0, event = -1; i < gaps.length; i++) {
      event += (int) gaps[i] + 1;
      all[event] = values[i];
    }
    return all;
  }

  private long[] rice(int count) {
    if (count == 0) {
      return new long[0];
    }
    int k = (int) in.unsigned();
    int unaryBytes = (int) in.unsigned();
    long[] numbers = column(count, k);
    int start = in.skip(unaryBytes);
    for (int i = 0, bit = 0; i < count; i++) {
      while (StoredNumbers.bits(bytes, start, 1, bit++) == 0) {
        numbers[i] += 1L << k;
      }
    }
    return numbers;
  }

  private long[] column(int count, int width) {
    return StoredNumbers.column(in, bytes, count, width);
  }
}
