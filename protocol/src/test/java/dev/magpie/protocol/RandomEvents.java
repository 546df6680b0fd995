package dev.magpie.protocol;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Batches of every shape that a column treats apart, and lists that cover some of their names. */
final class RandomEvents {
  /** All that a batch holds of an event. */
  record Whole(Event event, int flags, Labels labels, @Nullable Amount amount) {}

  private final SplittableRandom random;
  private final IntFunction<String> merchantOf;
  private final int merchants;
  private final int regions;
  private final int tuples;

  RandomEvents(long seed) {
    random = new SplittableRandom(seed);
    merchants = oneOf(1, 3, 200, 40_000, 1 << 30);
    regions = oneOf(1, 2, 16, 1500);
    tuples = oneOf(0, 0, 1, 20, 3000);
    merchantOf =
        switch (random.nextInt(6)) {
          case 0 -> rank -> "acct_" + HexFormat.of().toHexDigits(rank * 0x9E3779B97F4A7C15L);
          case 1 -> Integer::toString;
          case 2 -> rank -> "m".repeat(1 + rank % 118) + rank;
          case 3 -> rank -> "é".repeat(rank % 9) + (char) (0x400 + rank % 200) + rank;
          case 4 -> rank -> "a-long-shared-prefix/" + Integer.toHexString(rank);
          default -> rank -> Integer.toHexString(rank) + "f".repeat(rank % 100);
        };
  }

  private int oneOf(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Small ones are far more frequent. */
  private int rankBelow(int limit) {
    return (int) Math.pow(limit + 1.0, random.nextDouble()) - 1;
  }

  private static Labels tupleOf(int rank) {
    return rank == 1
        ? Labels.NONE
        : Labels.of(Map.of("endpoint", "/é" + rank / 3, "status_" + rank % 3, "402"));
  }

  NameList list() {
    if (random.nextInt(4) == 0) {
      return NameList.NONE;
    }
    int first = oneOf(0, 0, 5);
    Set<String> names = new LinkedHashSet<>();
    IntStream.range(first, first + oneOf(0, 1, 100, 1023, 1024, 1025, 5000, NameList.MAX_MERCHANTS))
        .forEach(rank -> names.add(merchantOf.apply(rank)));
    return NameList.of(
        random.nextLong() | 1,
        IntStream.range(0, oneOf(0, 5, 1024)).mapToObj(rank -> "région-" + rank).toList(),
        List.copyOf(names),
        IntStream.range(0, oneOf(0, 2, 700)).mapToObj(RandomEvents::tupleOf).toList());
  }

  List<Whole> events() {
    int size = random.nextInt(1 + oneOf(2, 20, 300, 300, 3000));
    LongSupplier times = times();
    long latencyLimit = 1L << oneOf(0, 1, 17, 17, 40);
    boolean outliers = random.nextBoolean();
    int flaggedOneIn = oneOf(1, 50, 1 << 30);
    int pricedOneIn = oneOf(1, 3, 1 << 30, 1 << 30);
    long amountLimit = 1L << oneOf(0, 14, 48);
    List<Whole> events = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      int flags = random.nextInt(flaggedOneIn) == 0 ? 1 + random.nextInt(EventFlags.ALL) : 0;
      boolean outlier = outliers && random.nextInt(100) == 0;
      Event event =
          new Event(
              times.getAsLong(),
              merchantOf.apply(rankBelow(merchants)),
              "région-" + rankBelow(regions),
              outlier ? Event.LATENCY_LIMIT_US - 1 : random.nextLong(latencyLimit),
              (flags & EventFlags.FAILED) != 0);
      long value = outlier ? Amount.LIMIT - 1 : random.nextLong(amountLimit);
      String unit = List.of("USD", "", "€").get(rankBelow(3));
      Amount amount = random.nextInt(pricedOneIn) == 0 ? new Amount(value, unit) : null;
      events.add(
          new Whole(event, flags, tuples == 0 ? Labels.NONE : tupleOf(rankBelow(tuples)), amount));
    }
    return events;
  }

  private LongSupplier times() {
    long most = Event.TIME_LIMIT_MS - 1;
    long[] last = {random.nextBoolean() ? 1_800_000_000_000L : -most + 1_000_000};
    long stepLimit = 1L << oneOf(0, 1, 2, 9, 41);
    return switch (random.nextInt(5)) {
      case 0 -> () -> last[0] += random.nextInt(-20, 25);
      case 1 -> () -> random.nextBoolean() ? most : random.nextLong(-most, most);
      default -> () -> last[0] += random.nextLong(stepLimit);
    };
  }

  static BatchBuilder builderOf(List<Whole> events) {
    BatchBuilder builder = new BatchBuilder();
    for (Whole whole : events) {
      builder.add(whole.event());
      builder.flagLast(whole.flags());
      builder.describeLast(whole.labels(), whole.amount());
    }
    return builder;
  }

  static List<Whole> readFrom(Batch batch) {
    List<Whole> events = new ArrayList<>();
    for (Batch.Cursor at = batch.cursor(); at.next(); ) {
      Event event = new Event(at.timeMs(), at.merchant(), at.region(), at.latencyUs(), at.failed());
      events.add(new Whole(event, at.flags(), at.labels(), at.amount()));
    }
    return events;
  }

  /** As rows hold them. */
  static List<Whole> bare(List<Whole> events) {
    return events.stream().map(e -> new Whole(e.event(), e.flags(), Labels.NONE, null)).toList();
  }
}
