package dev.magpie.summary.view;

import dev.magpie.summary.wire.WireReader;

/**
 * What a view's {@link Tally} will take on the heap, found from its bytes without keeping any of
 * it. A unit of ten bytes takes over a hundred times as much by the time it is in an answer.
 */
public final class DecodedSize {
  // A copy of the tally, three forms of its bounds, and the JSON twice, without its names.
  private static final int ANSWER_BYTES_PER_UNIT = 950;
  private static final int ANSWER_BYTES_PER_ROW = 1500;
  private static final int ANSWER_BYTES_PER_QUANTILE = 250;

  /** In the place of a name's control character, JSON has six bytes. */
  private static final int ESCAPE_BYTES = 6;

  private static final long EMPTY_BYTES = new Tally().heapBytes();

  private final int quantiles;
  private long tallyBytes;
  private long tableAnswerBytes;
  private long answerBytes;

  DecodedSize(int quantiles) {
    this.quantiles = quantiles;
  }

  /** Passes over what {@link Tally#writeTo} wrote. */
  DecodedSize read(WireReader in, int width, int level) {
    long events = Weight.readFrom(in).events();
    tallyBytes += EMPTY_BYTES;
    if (level > Tally.ROW) {
      tableAnswerBytes += ANSWER_BYTES_PER_UNIT;
      return this;
    }
    if (level == Tally.TABLE) {
      tableAnswerBytes = 0;
    } else if (level == Tally.ROW) {
      CellRange cells = new CellRange();
      cells.readFrom(in, events);
      tallyBytes += cells.heapBytes();
      tableAnswerBytes +=
          cells.heapBytes() + ANSWER_BYTES_PER_ROW + (long) quantiles * ANSWER_BYTES_PER_QUANTILE;
    }
    boolean hasFloor = !Weight.readFrom(in).isZero();
    for (int left = in.readCount("the number of keys", 3); left > 0; left--) {
      add(Key.readFrom(in, level == Tally.TABLE ? width : 1));
      if (hasFloor) {
        Weight.readFrom(in);
      }
      read(in, width, level + 1);
    }
    answerBytes = Math.max(answerBytes, tableAnswerBytes);
    return this;
  }

  private void add(Key key) {
    tallyBytes += key.heapBytes();
    for (int i = 0; i < key.size(); i++) {
      String name = key.get(i);
      for (int at = 0; at < name.length(); at++) {
        char next = name.charAt(at);
        tableAnswerBytes += next < ' ' || next > '~' ? 2 * ESCAPE_BYTES : 4;
      }
    }
  }

  public long ofTallies() {
    return tallyBytes;
  }

  /** With an answer from its largest table, until that is JSON. */
  public long withAnswer() {
    return tallyBytes + answerBytes;
  }
}
