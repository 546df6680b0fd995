package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.SpanIds;

/**
 * The event of a span that has been judged, as it is kept until a batch can count it.
 *
 * @param flags those of the event, and for a held span also its {@link #OWN_NAMES}
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
record SpanEvent(Event event, int flags, byte[] fingerprint) {
  static final int OWN_NAMES = Lineage.OWN_MERCHANT | Lineage.OWN_REGION;

  static SpanEvent fromBytes(byte[] bytes) {
    ByteSource in = new ByteSource(bytes);
    Event event = new Event(in.unsigned(), in.text(), in.text(), in.unsigned());
    return new SpanEvent(event, (int) in.unsigned(), in.sized());
  }

  byte[] toBytes() {
    ByteSink out = new ByteSink(64).unsigned(event.timeMs()).text(event.merchant());
    out.text(event.region()).unsigned(event.latencyUs()).unsigned(flags);
    return out.sized(fingerprint).toBytes();
  }

  /** What one export would have made of this span and one around it, which has these names. */
  SpanEvent within(Lineage outer, Event names) {
    long endUs = outer.times().endUs();
    return new SpanEvent(
            new Event(
                endUs / 1000, names.merchant(), names.region(), endUs - outer.times().startUs()),
            (outer.traits() >>> Lineage.FLAGS_SHIFT)
                | (outer.traits() & OWN_NAMES)
                | (flags & ~EventFlags.FAILED & ~OWN_NAMES),
            outer.fingerprint())
        .borrowing(flags, event);
  }

  /** Those of an inner span's {@link #OWN_NAMES} that this span lacks. */
  int lacksOf(int innerTraits) {
    return innerTraits & OWN_NAMES & ~flags;
  }

  SpanEvent borrowing(int innerTraits, Event inner) {
    int lent = lacksOf(innerTraits);
    return new SpanEvent(
        new Event(
            event.timeMs(),
            ((lent & Lineage.OWN_MERCHANT) != 0 ? inner : event).merchant(),
            ((lent & Lineage.OWN_REGION) != 0 ? inner : event).region(),
            event.latencyUs()),
        flags | lent,
        fingerprint);
  }

  void addTo(BatchBuilder events) {
    events.add(event);
    events.flagLast(flags & ~OWN_NAMES);
  }

  void addTo(BatchBuilder events, ByteSink ids) {
    addTo(events);
    SpanIds.write(ids, event.timeMs(), fingerprint);
  }
}
