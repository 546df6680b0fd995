package dev.magpie.summary.view;

import dev.magpie.summary.wire.Envelope;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * One view of some shards and windows. It needs no definition to merge, so a view that was removed
 * still rolls up. The tallies are held as bytes, and checked when they are decoded. Immutable.
 *
 * @param rows the limit on each table
 * @param width how many values name a row
 */
record ViewSummary(long id, int rows, int width, Coverage coverage, byte[] tallies) {
  private static final Envelope TALLIES = new Envelope('b', 1);

  /** A merge keeps so many times the limit until its last part is in. */
  private static final int ROOM_IN_MERGE = 4;

  /** A cut visits every row, so it waits until the merge has read so much more. */
  private static final int BYTES_BETWEEN_CUTS = 512 << 10;

  /** It cuts the root to the view's limits. */
  static ViewSummary of(View view, Coverage coverage, Tally root) {
    return encode(view.id(), view.rows(), view.width(), coverage, root);
  }

  private static ViewSummary encode(long id, int rows, int width, Coverage coverage, Tally root) {
    root.trim(rows);
    return new ViewSummary(id, rows, width, coverage, TALLIES.wrap(root::writeTo));
  }

  /**
   * Of one view. It decodes one part at a time, and in the same order however they are given. The
   * sum is cut to so many bytes before the next part is added.
   */
  static ViewSummary merge(List<ViewSummary> parts, long roomBytes) {
    ViewSummary first = parts.get(0);
    if (parts.size() == 1) {
      return first;
    }
    Coverage coverage = Coverage.union(parts.stream().map(ViewSummary::coverage).toList());
    Tally sum = new Tally();
    long uncutBytes = 0;
    for (ViewSummary part :
        parts.stream().sorted(Comparator.comparing(p -> p.coverage, Coverage.ORDER)).toList()) {
      if (uncutBytes > BYTES_BETWEEN_CUTS) {
        sum.trim(ROOM_IN_MERGE * first.rows);
        uncutBytes = 0;
      }
      uncutBytes += part.tallies.length;
      sum.add(part.root(first.rows, first.width));
      sum.fit(ROOM_IN_MERGE * first.rows, roomBytes);
    }
    return encode(first.id, first.rows, first.width, coverage, sum);
  }

  ViewSummary onlyTable(Key name) {
    Tally root = root(rows, width);
    root.keepOnly(name);
    return encode(id, rows, width, coverage, root);
  }

  /** With fewer rows and wider bounds, and a quarter less bytes. Empty if that cannot be had. */
  Optional<ViewSummary> shrunk() {
    Tally root = root(rows, width);
    for (int limit = rows / 2; limit > 0 && !root.mayBeObjective(); limit /= 2) {
      root.trim(limit);
      ViewSummary smaller = encode(id, rows, width, coverage, root);
      if (smaller.tallies.length <= tallies.length * 3L / 4) {
        return Optional.of(smaller);
      }
    }
    return Optional.empty();
  }

  /** For a caller that expects this shape. */
  Tally root(int expectedRows, int expectedWidth) {
    WireReader.check(rows == expectedRows && width == expectedWidth, "a view has two shapes");
    return TALLIES.unwrap(tallies, in -> Tally.readFrom(in, width));
  }

  DecodedSize decodedSize(int quantiles) {
    return TALLIES.unwrap(tallies, in -> new DecodedSize(quantiles).read(in, width, Tally.ROOT));
  }

  long heapBytes() {
    return 128 + coverage.heapBytes() + tallies.length;
  }

  void writeTo(WireWriter out) {
    out.writeSignedVarint(id);
    out.writeVarint(rows);
    out.writeVarint(width);
    coverage.writeTo(out);
    out.writeVarint(tallies.length);
    out.writeBytes(tallies, 0, tallies.length);
  }

  static ViewSummary readFrom(WireReader in) {
    return new ViewSummary(
        in.readSignedVarint(),
        in.readInt("a view's rows", 1, View.MAX_ROWS),
        in.readInt("a view's keys", 0, Selection.MAX_KEYS),
        Coverage.readFrom(in),
        in.readBytes(in.readCount("the tallies' length", 1)));
  }
}
