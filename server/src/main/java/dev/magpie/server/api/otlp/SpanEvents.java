package dev.magpie.server.api.otlp;

import com.google.common.base.Utf8;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/** The events of one batch of an export. It is full while a batch still holds all their labels. */
final class SpanEvents {
  /** More than an event's numbers, and the places of its names, take in any form. */
  private static final int BYTES_BESIDE_NAMES = 48;

  /** Leaves room for the largest event, and for a batch's head. */
  private static final int FULL_BYTES = Batch.MAX_BYTES - (16 << 10);

  private final BatchBuilder events = new BatchBuilder();
  private final Set<Labels> tuples = new HashSet<>();
  private final Set<String> regions = new HashSet<>();
  private int mostBytes;

  /** Returns what its labels add. A batch spells each tuple once. */
  int add(Event event, int flags) {
    events.add(event);
    events.flagLast(flags);
    Labels labels = event.labels();
    int labelBytes = !labels.isEmpty() && tuples.add(labels) ? labels.encodedBytes() : 0;
    mostBytes += BYTES_BESIDE_NAMES + labelBytes;
    mostBytes += Utf8.encodedLength(event.merchant()) + Utf8.encodedLength(event.unit());
    mostBytes += regions.add(event.region()) ? Utf8.encodedLength(event.region()) : 0;
    return labelBytes;
  }

  boolean isFull() {
    return events.size() == Export.EVENTS_PER_BATCH
        || mostBytes >= FULL_BYTES
        || regions.size() == Batch.MAX_LISTED_REGIONS;
  }

  Batch toBatch(BatchId id) {
    return Objects.requireNonNull(events.describedIfFitting(events.toBare(id)));
  }
}
