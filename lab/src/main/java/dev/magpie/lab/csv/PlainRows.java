package dev.magpie.lab.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Event;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Words;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;

/**
 * Reads rows straight from a file's bytes, for as long as they are as a program writes them: one a
 * line, with bare digits, no padding, and quotes only around a whole field that needs none. It
 * refuses nothing. From the first other line on, the general parser has the {@link #rest}. See
 * journal/decisions/ingest/ways-in-and-out.md.
 */
final class PlainRows {
  private static final int MAX_LINE_BYTES = 8 << 10;
  private static final int BUFFER_BYTES = 256 << 10;

  /** Any such number is a valid time. */
  private static final int MAX_DIGITS = 15;

  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);

  private final InputStream in;
  private final byte separator;
  private final byte quote;
  private final int[] columns;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  // The next line begins at the first, and the bytes that were read end at the second.
  private int start;
  private int end;
  private boolean exhausted;
  private long lines;

  PlainRows(InputStream in, Dialect dialect, FieldPositions columns) {
    this.in = in;
    this.separator = (byte) dialect.separator();
    this.quote = (byte) dialect.quote();
    this.columns = columns.byPosition();
  }

  /** False if the next line is not plain, or there is none. */
  boolean next(RowBytes row) throws IOException {
    if (end - start < MAX_LINE_BYTES && !exhausted) {
      refill();
    }
    row.failed = false;
    int at = start;
    for (int position = 0; position < columns.length; position++) {
      if (position > 0 && byteAt(at++) != separator) {
        return false;
      }
      boolean quoted = byteAt(at) == quote;
      int from = quoted ? at + 1 : at;
      at = endOfText(from);
      if (!take(columns[position], from, at, row) || (quoted && byteAt(at++) != quote)) {
        return false;
      }
    }
    at += byteAt(at) == '\r' ? 1 : 0;
    if (byteAt(at) != '\n') {
      return false;
    }
    start = at + 1;
    lines++;
    return true;
  }

  /** How many {@link #next} has taken. */
  long lines() {
    return lines;
  }

  /** All that {@link #next} has not taken. */
  InputStream rest() {
    InputStream buffered = new ByteArrayInputStream(buffer, start, end - start);
    return exhausted ? buffered : new SequenceInputStream(buffered, in);
  }

  private void refill() throws IOException {
    System.arraycopy(buffer, start, buffer, 0, end - start);
    end -= start;
    start = 0;
    end += in.readNBytes(buffer, end, BUFFER_BYTES - end);
    exhausted = end < BUFFER_BYTES;
  }

  private int byteAt(int at) {
    return at < end ? buffer[at] : -1;
  }

  /** Finds the next separator, quote or control character, eight bytes at a time. */
  private int endOfText(int from) {
    int at = from;
    for (; at + Long.BYTES <= end; at += Long.BYTES) {
      int found = Words.findDelimiter(Words.get(buffer, at), separator, quote);
      if (found < Long.BYTES) {
        return at + found;
      }
    }
    // So the last line is left to the general parser.
    return Math.max(from, end);
  }

  /** The columns are numbered as in {@link EventCsv#COLUMNS_WITH_FAILED}. */
  private boolean take(int column, int from, int to, RowBytes row) {
    return switch (column) {
      case 0 -> {
        row.timeMs = number(from, to);
        yield row.timeMs >= 0 && !FieldParsers.looksLikeDate(row.timeMs);
      }
      case 1 -> takeName(from, to, row.source);
      case 2 -> takeName(from, to, row.merchant);
      case 3 -> takeName(from, to, row.region);
      case 4 -> {
        row.latencyUs = number(from, to);
        yield row.latencyUs >= 0 && row.latencyUs < Event.LATENCY_LIMIT_US;
      }
      case 5 -> {
        row.failed = holds(from, to, TRUE);
        yield row.failed || from == to || holds(from, to, FALSE);
      }
      default -> true;
    };
  }

  private boolean holds(int from, int to, byte[] word) {
    return Arrays.equals(buffer, from, to, word, 0, word.length);
  }

  /** Negative unless it is bare digits. */
  private long number(int from, int to) {
    long value = 0;
    for (int at = from; at < to; at++) {
      int digit = buffer[at] - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      value = 10 * value + digit;
    }
    return from < to && to - from <= MAX_DIGITS ? value : -1;
  }

  private boolean takeName(int from, int to, RowBytes.Name name) {
    name.set(buffer, from, to);
    // Only a name with an end that is not visible ASCII can be padded.
    return Names.isValid(buffer, from, to - from)
        && ((buffer[from] > ' ' && buffer[to - 1] > ' ')
            || !Names.isPadded(new String(buffer, from, to - from, UTF_8)))
        && buffer[from] != EventCsv.TEXT_MARK.charAt(0);
  }
}
