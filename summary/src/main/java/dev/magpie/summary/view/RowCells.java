package dev.magpie.summary.view;

import java.util.Arrays;

/**
 * The histograms of a view's rows, in cells of one byte. A row's first events have their cells in
 * one word of its slot, since most rows of a flood get no more. Later that word says where its
 * bytes are. Not thread-safe.
 */
final class RowCells {
  private static final int CELL_BITS = 10;
  private static final int PACKED_CELLS = Long.SIZE / CELL_BITS;
  private static final int PAGE_BITS = 13;
  private static final int PAGE_BYTES = 1 << PAGE_BITS;

  private final int width;
  private final Slots rows;
  private byte[][] pages = {};
  private int end;
  private int[] free = {};
  private int freeCount;
  private long bytes;

  RowCells(View view, Slots rows) {
    this.width = view.isObjective() ? CellRange.SLOW + 1 : CellRange.CELLS;
    this.rows = rows;
    // Events without a row are added to cells that nobody reads.
    rows.addEvents(Slots.NONE, PACKED_CELLS + 1);
    rows.setMore(Slots.NONE, extend());
  }

  /**
   * Adds the turn's events to their rows. Those of young rows, and those whose cell is full, are
   * its rest, whose length is returned.
   */
  int addAll(Turn turn, char[] cells, int firstCell) {
    long[] words = rows.words;
    byte[][] all = pages;
    int[] slots = turn.rows;
    int left = 0;
    for (int i = 0; i < turn.count; i++) {
      int row = Slots.WIDTH * slots[i];
      long events = words[row + Slots.EVENTS];
      if (events > PACKED_CELLS) {
        int at = (int) words[row + Slots.MORE] + cells[firstCell + i];
        byte[] page = all[at >>> PAGE_BITS];
        byte count = page[at & (PAGE_BYTES - 1)];
        if (count != -1) {
          page[at & (PAGE_BYTES - 1)] = (byte) (count + 1);
          words[row + Slots.EVENTS] = events + 1;
          continue;
        }
      }
      turn.rest[left++] = i;
    }
    return left;
  }

  /** Adds any event to its row, and returns whether the cell has wrapped round to 0. */
  boolean add(int row, int cell) {
    long events = rows.addEvents(row, 1);
    if (events <= PACKED_CELLS + 1) {
      addEarly(row, events, cell);
      return false;
    }
    int at = (int) rows.moreOf(row) + cell;
    return ++pages[at >>> PAGE_BITS][at & (PAGE_BYTES - 1)] == 0;
  }

  private void addEarly(int row, long events, int cell) {
    long packed = rows.moreOf(row);
    if (events <= PACKED_CELLS) {
      rows.setMore(row, (packed << CELL_BITS) | cell);
      return;
    }
    int at = freeCount > 0 ? free[--freeCount] : extend();
    rows.setMore(row, at);
    byte[] page = pages[at >>> PAGE_BITS];
    page[at % PAGE_BYTES + cell]++;
    for (int i = 0; i < PACKED_CELLS; i++) {
      page[at % PAGE_BYTES + cellIn(packed, i)]++;
    }
  }

  private static int cellIn(long packed, int index) {
    return (int) (packed >>> (CELL_BITS * index)) & ((1 << CELL_BITS) - 1);
  }

  /** The first page grows slowly, since many views have few rows. */
  private int extend() {
    int at = end % PAGE_BYTES + width > PAGE_BYTES ? (end / PAGE_BYTES + 1) * PAGE_BYTES : end;
    int page = at / PAGE_BYTES;
    end = at + width;
    if (page == pages.length) {
      pages = Arrays.copyOf(pages, page + 1);
      pages[page] = new byte[0];
    }
    if (pages[page].length < at % PAGE_BYTES + width) {
      bytes -= pages[page].length;
      pages[page] = Arrays.copyOf(pages[page], Math.min(PAGE_BYTES, 2 * end));
      bytes += pages[page].length;
    }
    return at;
  }

  boolean hasBytes(int row) {
    return rows.eventsOf(row) > PACKED_CELLS;
  }

  /** Before the row's slot is released. */
  void release(int row) {
    if (hasBytes(row)) {
      int at = (int) rows.moreOf(row);
      Arrays.fill(pages[at / PAGE_BYTES], at % PAGE_BYTES, at % PAGE_BYTES + width, (byte) 0);
      free = freeCount < free.length ? free : Arrays.copyOf(free, 2 * freeCount + 1);
      free[freeCount++] = at;
    }
  }

  /** Gives a row with the same number of events the cells of another's. */
  void copyFrom(RowCells other, int theirRow, int row) {
    long word = other.rows.moreOf(theirRow);
    if (hasBytes(row)) {
      int from = (int) word;
      int to = extend();
      System.arraycopy(
          other.pages[from / PAGE_BYTES],
          from % PAGE_BYTES,
          pages[to / PAGE_BYTES],
          to % PAGE_BYTES,
          width);
      word = to;
    }
    rows.setMore(row, word);
  }

  void addTo(CellRange range, int row) {
    long word = rows.moreOf(row);
    if (hasBytes(row)) {
      range.add(pages[(int) word / PAGE_BYTES], (int) word % PAGE_BYTES, width);
      return;
    }
    for (int i = 0; i < rows.eventsOf(row); i++) {
      range.add(cellIn(word, i), 1);
    }
  }

  long heapBytes() {
    return 80 + bytes + 20L * pages.length + (long) Integer.BYTES * free.length;
  }
}
