package dev.magpie.summary.suspect;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;

/** How many events there were, how many of them were slow, and how many failed. */
public record Outcomes(long events, long slow, long failed) {
  public static final Outcomes NONE = new Outcomes(0, 0, 0);

  /** The ways in which an event can be bad. One event may be both. */
  public enum Kind {
    SLOW,
    FAILED
  }

  public long of(Kind kind) {
    return kind == Kind.SLOW ? slow : failed;
  }

  Outcomes plus(Outcomes other) {
    return new Outcomes(events + other.events, slow + other.slow, failed + other.failed);
  }

  Outcomes minus(Outcomes other) {
    return new Outcomes(events - other.events, slow - other.slow, failed - other.failed);
  }

  Outcomes max(Outcomes other) {
    return new Outcomes(
        Math.max(events, other.events), Math.max(slow, other.slow), Math.max(failed, other.failed));
  }

  void writeTo(WireWriter out) {
    out.writeVarint(events);
    out.writeVarint(slow);
    out.writeVarint(failed);
  }

  static Outcomes readFrom(WireReader in) {
    long events = in.readLong("a source's events", 0, Long.MAX_VALUE);
    return new Outcomes(
        events, in.readLong("its slow events", 0, events), in.readLong("its failures", 0, events));
  }
}
