package dev.magpie.server.group.window;

import dev.magpie.summary.Blame;
import dev.magpie.summary.Doubts;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;

/**
 * What a {@link WindowPart} says of the events of other times, in a form that can be sent.
 *
 * @param events how many are redated
 * @param sampled the window's sampled spans. Nothing says whether those are the redated ones
 */
@SuppressWarnings("ArrayRecordComponent")
public record RedatedPart(
    long window, long events, byte[] dates, Blame senders, long sampled, Blame samplers) {
  public static RedatedPart of(long window, WindowPart part) {
    WindowCounts counts = part.counts();
    return of(window, counts.redated(), part.late(), counts.sampled(), counts.doubts());
  }

  static RedatedPart of(long window, long events, LateEvents late, long sampled, Doubts doubts) {
    WireWriter dates = new WireWriter();
    late.writeTo(dates);
    return new RedatedPart(
        window, events, dates.toByteArray(), doubts.redated(), sampled, doubts.sampled());
  }

  public LateEvents late() {
    return LateEvents.readFrom(new WireReader(dates));
  }
}
