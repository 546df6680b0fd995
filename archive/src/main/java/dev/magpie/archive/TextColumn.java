package dev.magpie.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Arrays;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.Statistics;

/**
 * One row group's column of texts, as numbers in a dictionary. The library's own writer looks up
 * every value, which took half the time. With this one, a caller looks up a text once for many
 * rows.
 */
final class TextColumn {
  /** In place of a text's number, in an optional column. */
  static final int NONE = -1;

  /** With a secret seed, since senders choose the texts. */
  private static final Hasher64 HASH = Hashing.komihash5_0(new SecureRandom().nextLong());

  private final ColumnDescriptor column;
  private final PageWriter pages;
  private final int[] rows = new int[EventColumns.PAGE_ROWS];
  private int rowCount;
  // As the dictionary's page has them: each text behind its length, in four little-endian bytes.
  private byte[] texts = new byte[1024];
  // Where each entry of that begins, and then where the last one ends.
  private int[] starts = new int[16];
  private int size;
  // Each holds 0, or a text's hash above 1 + its number. At most half are taken.
  private long[] slots = new long[16];

  TextColumn(ColumnDescriptor column, PageWriter pages) {
    this.column = column;
    this.pages = pages;
  }

  /** Of its dictionary, and of the pages that wait for the row group's end. */
  long heapBytes() {
    return texts.length
        + (long) Integer.BYTES * starts.length
        + (long) Long.BYTES * slots.length
        + pages.getMemSize();
  }

  int numberOf(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return numberOf(bytes, 0, bytes.length);
  }

  int numberOf(byte[] bytes, int offset, int length) {
    int hash = HASH.hashBytesToInt(bytes, offset, length);
    int mask = slots.length - 1;
    for (int at = hash & mask; slots[at] != 0; at = (at + 1) & mask) {
      int number = (int) slots[at] - 1;
      if (hashIn(slots[at]) == hash
          && Arrays.equals(
              texts,
              starts[number] + Integer.BYTES,
              starts[number + 1],
              bytes,
              offset,
              offset + length)) {
        return number;
      }
    }
    append(bytes, offset, length);
    if (2 * size > slots.length) {
      long[] old = slots;
      slots = new long[2 * old.length];
      Arrays.stream(old).filter(slot -> slot != 0).forEach(this::place);
    }
    place(((long) hash << Integer.SIZE) | size);
    return size - 1;
  }

  private static int hashIn(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  private void place(long slot) {
    int at = hashIn(slot);
    while (slots[at & (slots.length - 1)] != 0) {
      at++;
    }
    slots[at & (slots.length - 1)] = slot;
  }

  private void append(byte[] bytes, int offset, int length) {
    int start = starts[size];
    int end = start + Integer.BYTES + length;
    if (end > texts.length) {
      texts = Arrays.copyOf(texts, 2 * end);
    }
    if (size + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    for (int i = 0; i < Integer.BYTES; i++) {
      texts[start + i] = (byte) (length >>> (Byte.SIZE * i));
    }
    System.arraycopy(bytes, offset, texts, start + Integer.BYTES, length);
    starts[++size] = end;
  }

  void write(int number) {
    rows[rowCount++] = number;
  }

  /** After the last page. */
  void writeDictionary() throws IOException {
    if (size > 0) {
      BytesInput entries = BytesInput.from(texts, 0, starts[size]);
      pages.writeDictionaryPage(new DictionaryPage(entries, size, Encoding.PLAIN));
    }
  }

  void endPage() throws IOException {
    boolean optional = column.getMaxDefinitionLevel() > 0;
    int[] present = new int[optional ? rowCount : 0];
    int count = rowCount;
    if (optional) {
      count = 0;
      for (int i = 0; i < rowCount; i++) {
        present[i] = rows[i] == NONE ? 0 : 1;
        rows[count] = rows[i];
        count += present[i];
      }
    }
    int width = BytesUtils.getWidthFromMaxInt(Math.max(1, size - 1));
    // The column may end without a dictionary, so a page without texts must not ask for one.
    pages.writePageV2(
        rowCount,
        rowCount - count,
        rowCount,
        BytesInput.empty(),
        optional ? PackedRuns.encode(present, rowCount, 1) : BytesInput.empty(),
        count == 0 ? Encoding.PLAIN : Encoding.RLE_DICTIONARY,
        count == 0
            ? BytesInput.empty()
            : BytesInput.concat(
                BytesInput.from(new byte[] {(byte) width}), PackedRuns.encode(rows, count, width)),
        Statistics.noopStats(column.getPrimitiveType()));
    rowCount = 0;
  }
}
