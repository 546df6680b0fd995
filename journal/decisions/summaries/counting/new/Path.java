package dev.magpie.server.group.window;

import dev.magpie.protocol.*;
import dev.magpie.server.group.entry.*;
import dev.magpie.server.retention.Stamp;
import java.util.*;

/** Form 6, as a standby counts it. */
class Path {
  static final boolean HAS_LISTS = true;
  static final GroupEntry ENTRY = new GroupEntry(GroupEntry.Kind.BATCHES, Counting.OPEN, Counting.WINDOW, 0, Stamp.NONE, 0, SourcesBehind.NONE, List.of());

  final WindowRecorder[] recorders;
  final NameList[] lists;
  final List<List<LoggedBatch>> entries = new ArrayList<>();
  final DecodedEvents events = new DecodedEvents();

  Path(int groups, List<String> merchants) {
    recorders = new WindowRecorder[groups];
    lists = new NameList[groups];
    Arrays.setAll(lists, g -> merchants.isEmpty() ? NameList.NONE : NameList.of(1 + g, List.copyOf(Counting.SLOW_US.keySet()), merchants, List.of()));
  }

  void prepare(int group, List<Batch> batches) {
    entries.add(batches.stream().map(b -> LoggedBatch.of(
        new BatchHead.Stored(b.id(), 0, b.retryInfo(), b.spans(), b.size(), b.earliestMs(), b.latestMs()), CodedEvents.of(b, lists[group]), lists[group])).toList());
  }

  void begin() { Arrays.setAll(recorders, g -> new WindowRecorder(Counting.LAYOUT, Counting.FOLD, g, Counting.WINDOW)); }

  /** The first pass brings the entry into the cache, where an entry that has just come is. */
  long timeOfDecoding(int e) {
    long start = 0;
    for (int pass = 0; pass < 2; pass++) {
      start = Counting.cpu();
      for (LoggedBatch batch : entries.get(e)) {
        batch.loadInto(events).merchants();
        events.smallLatenciesUs(); events.ownNames(); events.roamingEvents(); events.flaggedEvents();
        if (batch.head().latestMs() >= Counting.LAYOUT.endOf(Counting.WINDOW)) events.timesMs();
        if (pass == 0) Counting.sink += batch.head().id().source().charAt(0) + batch.regions().stream().mapToInt(region -> region.charAt(0)).sum();
      }
    }
    return Counting.cpu() - start;
  }

  long add(int e) {
    long counted = 0;
    for (LoggedBatch batch : entries.get(e)) counted += recorders[e % lists.length].add(ENTRY, batch, region -> Counting.SLOW_US.getOrDefault(region, 1L << 30));
    return counted;
  }
}
