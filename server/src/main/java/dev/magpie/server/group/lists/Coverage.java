package dev.magpie.server.group.lists;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.NameList;

/** Measures how many events name a merchant of one list. */
final class Coverage {
  final NameList list;
  long events;
  private long listed;

  Coverage(NameList list) {
    this.list = list;
  }

  void add(Batch batch) {
    events += batch.size();
    boolean byRanks = batch.listId() == list.id();
    for (Batch.Cursor event = batch.cursor(); list.merchantCount() > 0 && event.next(); ) {
      // A sender that has only some of the list's pieces spells the other names.
      if ((byRanks && event.merchantIndex() < DecodedEvents.OWN)
          || list.find(event.merchantBytes(), event.merchantOffset(), event.merchantLength())
              >= 0) {
        listed++;
      }
    }
  }

  /** The share of spelt names that the list spares, less its own, which each window logs again. */
  double worth(long eventsInWindow) {
    return (double) listed / Math.max(1, events)
        - (double) list.merchantCount() / Math.max(1, eventsInWindow);
  }
}
