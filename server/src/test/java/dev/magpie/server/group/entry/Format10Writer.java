package dev.magpie.server.group.entry;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Bits;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Slice;
import dev.magpie.server.legacy.Format10Events;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Writes batches without labels as format 10 stored them, so that tests can vary them. */
final class Format10Writer {
  private static final int FIRST_NUMBER = 1;
  private static final int ENDS_RUN = 1;

  private Format10Writer() {}

  static List<byte[]> itemsOf(List<Batch> batches) {
    Map<String, Integer> regions = new LinkedHashMap<>();
    List<Batch> spelt =
        batches.stream()
            .filter(batch -> batch.size() > 0)
            .map(batch -> batch.coded() == null ? batch : batch.spelt())
            .toList();
    List<byte[]> columns = write(spelt, regions);
    List<byte[]> items = BatchItems.beginWith(batches, regions.keySet());
    for (int i = 0; i < columns.size(); i++) {
      items.add(i < Format10Events.PACKED_COLUMNS ? Packing.pack(columns.get(i)) : columns.get(i));
    }
    return items;
  }

  /**
   * The plain columns of an entry that is a run by itself.
   *
   * @param batches in the forms 1 to 5
   * @param regions the entry's numbers for its regions, to which the missing ones are added
   */
  private static List<byte[]> write(List<Batch> batches, Map<String, Integer> regions) {
    NameWriter names = new NameWriter();
    long[] merchants = new long[batches.stream().mapToInt(Batch::size).sum()];
    ByteSink numbers = new ByteSink(4 * merchants.length + 64);
    int events = 0;
    for (Batch batch : batches) {
      if (batch.size() > 0) {
        numbers.unsigned(batch.regions().size());
        for (String region : batch.regions()) {
          numbers.unsigned(regions.computeIfAbsent(region, unknown -> regions.size()));
        }
        batch.numbers().writeTo(numbers);
        int[] numbered = batch.listedMerchants().clone();
        Arrays.setAll(numbered, i -> names.numberOf(batch.bytes(), numbered[i]));
        batch.mapMerchants(numbered, merchants, events);
        events += batch.size();
      }
    }
    ByteSink head = new ByteSink(16).unsigned(FIRST_NUMBER).unsigned(ENDS_RUN).unsigned(names.next);
    int width = Bits.widthOf(names.next - 1);
    byte[] column =
        Arrays.copyOf(head.toBytes(), head.size() + Bits.bytesOf(events, width) + Bits.PADDING);
    Bits.pack(merchants, events, 0, width, column, head.size());
    numbers.raw(new byte[Bits.PADDING], 0, Bits.PADDING);
    return List.of(
        names.lengths.toBytes(), names.rests.toBytes(), new byte[0], column, numbers.toBytes());
  }

  private static final class NameWriter {
    private final Map<ByteBuffer, Integer> numbers = new HashMap<>();
    private final ByteSink lengths = new ByteSink(256);
    private final ByteSink rests = new ByteSink(1024);
    private ByteBuffer last = ByteBuffer.allocate(0);
    private int next = FIRST_NUMBER;

    int numberOf(byte[] batch, int slice) {
      return numbers.computeIfAbsent(
          ByteBuffer.wrap(batch, Slice.offset(slice), Slice.length(slice)), this::spell);
    }

    private int spell(ByteBuffer name) {
      int length = name.remaining();
      int shared = name.mismatch(last);
      lengths.raw(new byte[] {1, (byte) shared, (byte) length}, 0, 3);
      rests.raw(name.array(), name.arrayOffset() + name.position() + shared, length - shared);
      last = name;
      next += numbersOf(length);
      return next - numbersOf(length);
    }
  }

  private static int numbersOf(int nameLength) {
    return 1 + nameLength / 32;
  }
}
