package dev.magpie.server.legacy;

import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSource;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Reads the events of an entry that 0.3 stored. They are these columns, each packed by itself:
 *
 * <pre>
 * nameLengths, nameRests     the entry's own merchants. Each has a byte for the start that it
 *                            shares with the one before, and a byte for its length
 * firsts    = byte*          a code is 0 for the next new name, else 1 + the name's number. This is
 *                            the code if it is below 128, else the complement of its high byte
 * extras    = byte*          the low byte, only for those longer codes
 * controls  = byte*          bits 0-3: the step from the time before, or from the batch's earliest
 *                            bits 4-5: the latency's bits from 16 up
 *                            bit 6: the region is not the last that came twice in a row
 * lows      = byte*          the latency's bits 0-7
 * middles   = byte*          its bits 8-15
 * steps, highs, regions      numbers, only for the events whose control field is all ones
 * </pre>
 */
public final class Format8Events {
  public static final int COLUMNS = 10;

  private static final int STEP_FIELD = 0x0F;
  private static final int HIGH_SHIFT = 4;
  private static final int HIGH_FIELD = 0x03;
  private static final int OTHER_REGION = 0x40;

  private Format8Events() {}

  /**
   * Makes the batches of these heads from the unpacked columns.
   *
   * @param finish empties a builder into the batch with a given head
   */
  public static <T> List<T> read(
      List<? extends BatchHead> heads,
      List<String> regions,
      List<byte[]> columns,
      BiFunction<BatchBuilder, BatchHead, T> finish) {
    List<byte[]> merchants = merchantsIn(columns);
    byte[] controls = columns.get(4);
    byte[] lows = columns.get(5);
    byte[] middles = columns.get(6);
    ByteSource steps = new ByteSource(columns.get(7));
    ByteSource highs = new ByteSource(columns.get(8));
    ByteSource others = new ByteSource(columns.get(9));
    List<T> batches = new ArrayList<>();
    BatchBuilder builder = new BatchBuilder();
    int i = 0;
    int region = -1;
    int usual = 0;
    for (BatchHead head : heads) {
      long timeMs = head.earliestMs();
      for (int end = i + head.size(); i < end; i++) {
        int step = controls[i] & STEP_FIELD;
        timeMs += step == STEP_FIELD ? steps.signed() : step;
        int field = controls[i] >> HIGH_SHIFT & HIGH_FIELD;
        long high = field == HIGH_FIELD ? highs.unsigned() : field;
        long latencyUs = high << Short.SIZE | (middles[i] & 0xFF) << Byte.SIZE | (lows[i] & 0xFF);
        int before = region;
        region = (controls[i] & OTHER_REGION) != 0 ? (int) others.unsigned() : usual;
        usual = region == before ? region : usual;
        byte[] name = merchants.get(i);
        builder.add(timeMs, name, 0, name.length, regions.get(region), latencyUs);
      }
      batches.add(finish.apply(builder, head));
    }
    return batches;
  }

  /** One for each event. */
  private static List<byte[]> merchantsIn(List<byte[]> columns) {
    ByteBuffer lengths = ByteBuffer.wrap(columns.get(0));
    ByteBuffer rests = ByteBuffer.wrap(columns.get(1));
    ByteBuffer extras = ByteBuffer.wrap(columns.get(3));
    List<byte[]> names = new ArrayList<>();
    List<byte[]> merchants = new ArrayList<>();
    byte[] newest = {};
    for (byte first : columns.get(2)) {
      int code = first >= 0 ? first : ~first << Byte.SIZE | (extras.get() & 0xFF);
      if (code == 0) {
        int shared = lengths.get() & 0xFF;
        newest = Arrays.copyOf(newest, lengths.get() & 0xFF);
        rests.get(newest, shared, newest.length - shared);
        names.add(newest);
      }
      merchants.add(code == 0 ? newest : names.get(code - 1));
    }
    return merchants;
  }
}
