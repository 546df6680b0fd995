package dev.magpie.server.group.lists;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.NameList;

/** Measures how many of the events' merchants and tuples of labels are on one list. */
final class Coverage {
  /** Each sender must be sent a new list, so a long one must be worth this much more. */
  private static final double MOST_PRICE = 0.03;

  // A shorter list asks less, within these bounds. Under a flood of new names it spares few bytes,
  // but it keeps the busy merchants out of the tables, which would forget their first events.
  private static final int NAMES_AT_MOST_PRICE = 4096;
  private static final int NAMES_AT_LEAST_PRICE = 256;

  final NameList list;
  long events;
  private long listed;

  Coverage(NameList list) {
    this.list = list;
  }

  void add(Batch batch) {
    events += batch.size();
    boolean byRanks = batch.listId() == list.id();
    for (Batch.Cursor event = batch.cursor(); names() > 0 && event.next(); ) {
      // A sender that has only some of the list's pieces spells the other names.
      if ((byRanks && event.merchantIndex() < DecodedEvents.OWN)
          || list.find(event.merchantBytes(), event.merchantOffset(), event.merchantLength())
              >= 0) {
        listed++;
      }
      listed += batch.hasLabels() && list.find(event.labels()) >= 0 ? 1 : 0;
    }
  }

  private int names() {
    return list.merchantCount() + list.tuples().size();
  }

  /** The names that the list spares an event, less its own, which each window logs again. */
  double worth(long eventsInWindow) {
    return (double) listed / Math.max(1, events) - (double) names() / Math.max(1, eventsInWindow);
  }

  /** What the list must add to be shipped, in place of one with this worth. */
  double price(double presentWorth) {
    double forLength = MOST_PRICE * Math.max(NAMES_AT_LEAST_PRICE, names()) / NAMES_AT_MOST_PRICE;
    return Math.min(MOST_PRICE, forLength + presentWorth / 4);
  }
}
