package dev.magpie.protocol;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The {@link Amount}s of a batch's events.
 *
 * <pre>
 * amounts = unitCount unit* place* values
 * </pre>
 *
 * The places are {@link Bits}, as wide as the count of units. Each event has 0 for no amount, or 1
 * + its unit's index. The values are a {@link RiceColumn} of the events that have one.
 */
final class AmountColumn {
  private final byte[] bytes;
  private final int size;
  private final int unitCount;
  private final int unitsAt;
  private final int placesAt;
  private final RiceColumn values;

  /** Checks and passes over the amounts of so many events. A word must follow the source's end. */
  AmountColumn(ByteSource in, int size) {
    this.bytes = in.array();
    this.size = size;
    unitCount = in.atMost(size);
    unitsAt = in.position();
    for (int i = 0; i < unitCount; i++) {
      in.skipNameOrEmpty("unit");
    }
    placesAt = in.take(Bits.bytesOf(size, Bits.widthOf(unitCount)));
    int count = 0;
    for (int i = 0; i < size; i++) {
      int place = placeOf(i);
      if (place > unitCount) {
        throw ByteSource.malformed("an event's unit is not listed");
      }
      count += Integer.signum(place);
    }
    values = new RiceColumn(in, count, Bits.widthOf(Amount.LIMIT - 1));
    if (!values.isBelow(Amount.LIMIT)) {
      throw Amount.outOfRange();
    }
  }

  static void write(EventExtras extras, int size, ByteSink out) {
    Map<String, Integer> units = new LinkedHashMap<>();
    long[] places = new long[size];
    long[] values = new long[size];
    int count = 0;
    String lastUnit = null;
    int lastPlace = 0;
    for (int i = 0; i < size; i++) {
      String unit = extras.unitOf(i);
      if (unit != null) {
        if (!unit.equals(lastUnit)) {
          lastUnit = unit;
          lastPlace = units.computeIfAbsent(unit, unknown -> units.size() + 1);
        }
        places[i] = lastPlace;
        values[count++] = extras.amountOf(i);
      }
    }
    out.unsigned(units.size());
    units.keySet().forEach(out::text);
    out.column(places, size, 0, Bits.widthOf(units.size()));
    RiceColumn.write(values, count, 0, out);
  }

  private int placeOf(int event) {
    int width = Bits.widthOf(unitCount);
    int bit = event * width;
    return (int) (Words.get(bytes, placesAt + (bit >>> 3)) >>> (bit & 7) & Bits.maskOf(width));
  }

  List<String> readUnits() {
    ByteSource in = new ByteSource(bytes, unitsAt);
    String[] units = new String[unitCount];
    Arrays.setAll(units, next -> in.text());
    return List.of(units);
  }

  /** Gives each event its amount and its unit's index, or else 0 and -1. */
  void read(long[] amounts, int[] unitIndexes) {
    values.read(0, amounts);
    for (int i = size - 1, left = values.count(); i >= 0; i--) {
      unitIndexes[i] = placeOf(i) - 1;
      amounts[i] = unitIndexes[i] < 0 ? 0 : amounts[--left];
    }
  }
}
