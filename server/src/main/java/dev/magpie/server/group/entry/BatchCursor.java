package dev.magpie.server.group.entry;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.EventNumbers;
import java.util.List;

/**
 * Steps through the batches of one entry, and decodes only what it is asked for. Readers know
 * nothing else of how events are stored. An event is named by its index in the current batch.
 */
public final class BatchCursor {
  private final List<? extends BatchHead> heads;
  private final MerchantColumn merchants;
  private final byte[] numberBytes;
  private final ByteSource in;

  private int batch = -1;
  private int firstEvent;
  private int size;
  private int[] regionNumbers = {};
  private EventNumbers numbers = EventNumbers.NONE;

  BatchCursor(List<? extends BatchHead> heads, byte[] merchants, byte[] numberBytes) {
    this.heads = heads;
    this.merchants = new MerchantColumn(merchants);
    this.numberBytes = numberBytes;
    this.in = new ByteSource(numberBytes);
  }

  /** Moves to the next batch, which may have no events. False after the last. */
  public boolean next() {
    if (++batch == heads.size()) {
      return false;
    }
    firstEvent += size;
    size = head().size();
    regionNumbers = new int[size == 0 ? 0 : in.count()];
    for (int i = 0; i < regionNumbers.length; i++) {
      regionNumbers[i] = (int) in.unsigned();
    }
    numbers = size == 0 ? EventNumbers.NONE : new EventNumbers(in, numberBytes, size);
    return true;
  }

  public BatchHead head() {
    return heads.get(batch);
  }

  /** Its number in the {@link Dictionary}. */
  public int merchantOf(int event) {
    return merchants.numberOf(firstEvent + event);
  }

  /** Counts the events in {@code [from, to)} by their merchants' numbers. */
  public void countMerchants(int from, int to, int[] counts) {
    merchants.count(firstEvent + from, firstEvent + to, counts);
  }

  /** Its place in {@link Columns#regions}. */
  public int regionOf(int event) {
    return regionNumbers[numbers.regionIndex(event)];
  }

  /** False only if no event of the batch has this region. */
  public boolean mayHaveRegion(int region) {
    for (int listed : regionNumbers) {
      if (listed == region) {
        return true;
      }
    }
    return false;
  }

  public long latencyUsOf(int event) {
    return numbers.latencyUs(event);
  }

  /** See {@link EventNumbers#pickLatencies}. */
  public int pickLatencies(int from, int to, int like, long mostUs, int[] picked, int[] others) {
    return numbers.pickLatencies(from, to, like, mostUs, picked, others);
  }

  public int flagsOf(int event) {
    return numbers.flagsOf(event);
  }

  /** Lists the events that took at least so long, which is positive, in order, and counts them. */
  public int listSlow(long leastUs, int[] events) {
    return numbers.listSlow(leastUs, events);
  }

  /** Fills the start of the array with the time of each event. */
  public void readTimes(long[] timesMs) {
    numbers.readTimes(timesMs, 0);
  }

  /** Lists the events that have one of the {@code EventFlags}, in order, and counts them. */
  public int listFlagged(int flag, int[] events) {
    int count = 0;
    for (int i = 0; i < numbers.flaggedCount(); i++) {
      int flagged = numbers.flagged(i);
      if ((flagged & flag) != 0) {
        events[count++] = flagged >>> Byte.SIZE;
      }
    }
    return count;
  }
}
