package dev.magpie.server.history.rollup;

import dev.magpie.protocol.Refusal;
import dev.magpie.summary.RangeSummary.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Cuts a span into points: the blocks or the periods of one level. The first and the last point may
 * be parts of one.
 *
 * @param step the windows in a point
 * @param parts in order, and each within one point
 * @param pointOf numbers the points, given a window
 */
record Grid(long step, List<FixedRange> parts, LongUnaryOperator pointOf) {
  static final int MAX_POINTS = 400;

  /** Of the lowest level that is long enough, and makes few enough points. */
  static Grid of(WindowRuns span, Step least, Hours hours) {
    if (least.inHours() && !hours.allHaveWindows()) {
      throw Refusal.invalid("step", "must be a number, since windows are longer than an hour");
    }
    boolean byHours = least.inHours() || span.needsHistory();
    for (int level = 0; ; level++) {
      long length = byHours ? Period.lengthAt(level) : Block.lengthAt(level);
      long windows = byHours ? length * Hours.HOUR_MS / hours.windowMs() : length;
      LongUnaryOperator pointOf =
          window ->
              Math.floorDiv(byHours ? hours.hourOf(window) : window - hours.firstWindow(), length);
      if ((least.inHours() ? length : windows) >= least.length()
          && pointOf.applyAsLong(span.keptEnd() - 1) - pointOf.applyAsLong(span.keptFrom())
              < MAX_POINTS) {
        LongUnaryOperator pointEnd =
            window -> {
              long next = (pointOf.applyAsLong(window) + 1) * length;
              return byHours
                  ? new Hours(hours.windowMs(), window).startOf(next)
                  : hours.firstWindow() + next;
            };
        return new Grid(windows, span.parts(hours, byHours, level, pointEnd), pointOf);
      }
    }
  }

  /** One point, of the parts of which a rollup is folded. */
  static Grid whole(WindowRuns span, Hours hours) {
    return new Grid(span.end() - span.from(), List.copyOf(span.parts(hours)), window -> 0);
  }

  /** The windows of each point, in order. */
  List<Run> points(Hours hours) {
    List<Run> points = new ArrayList<>();
    for (FixedRange part : parts) {
      long from = hours.firstWindow() + part.start();
      boolean continues = !points.isEmpty() && pointAt(from - 1) == pointAt(from);
      points.add(
          new Run(
              continues ? points.remove(points.size() - 1).from() : from,
              hours.firstWindow() + part.end() - 1));
    }
    return points;
  }

  long pointAt(long window) {
    return pointOf.applyAsLong(window);
  }
}
