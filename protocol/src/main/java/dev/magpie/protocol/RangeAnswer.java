package dev.magpie.protocol;

import java.util.List;

/** What every answer about a range says of its {@link RangeFacts}, whatever else it has. */
public interface RangeAnswer {
  long from();

  long to();

  long startMs();

  long endMs();

  List<Rollup.Missing> missing();

  List<Rollup.Windows> cutShort();

  List<Rollup.Windows> lateHiddenIn();

  long lateEvents();

  boolean lateEventsExact();

  default Lacks lacks() {
    return new Lacks(missing(), cutShort(), lateHiddenIn());
  }
}
