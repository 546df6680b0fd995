import dev.magpie.protocol.*;
import dev.magpie.server.group.entry.*;
import dev.magpie.server.group.window.*;
import dev.magpie.server.retention.Stamp;
import java.util.*;

/** Form 6, as a standby counts it. */
class Path {
  static final boolean HAS_LISTS = true;
  static final GroupEntry ENTRY = new GroupEntry(GroupEntry.Kind.BATCHES, Counting.OPEN, Counting.WINDOW, 0, Stamp.NONE, 0, SourcesBehind.NONE, List.of());

  record Logged(BatchHead head, CodedEvents coded) {}

  final WindowRecorder[] recorders;
  final NameList[] lists;
  final List<List<Logged>> entries = new ArrayList<>();
  final DecodedEvents events = new DecodedEvents();

  Path(int groups, List<String> merchants) {
    recorders = new WindowRecorder[groups];
    lists = new NameList[groups];
    Arrays.setAll(lists, g -> merchants.isEmpty() ? NameList.NONE : NameList.of(1 + g, List.of(), merchants, List.of()));
  }

  void prepare(int group, List<Batch> batches) {
    entries.add(batches.stream().map(b -> new Logged(
        new BatchHead.Stored(b.id(), 0, b.retryInfo(), b.spans(), b.size(), b.earliestMs(), b.latestMs()), CodedEvents.of(b, lists[group]))).toList());
  }

  void begin() { Arrays.setAll(recorders, g -> new WindowRecorder(Counting.LAYOUT, Counting.FOLD, g, Counting.WINDOW)); }

  /** The first pass brings the entry into the cache, where an entry that has just come is. */
  long timeOfDecoding(int e) {
    long start = 0;
    for (int pass = 0; pass < 2; pass++) {
      start = Counting.cpu();
      for (Logged batch : entries.get(e)) {
        events.load(batch.coded).merchants();
        events.smallLatenciesUs(); events.ownNames(); events.roamingEvents(); events.flaggedEvents();
        if (batch.head.latestMs() >= Counting.LAYOUT.endOf(Counting.WINDOW)) events.timesMs();
        for (String region : batch.coded.regions(lists[e % lists.length])) Counting.sink += pass == 0 ? region.charAt(0) + batch.head.id().source().charAt(0) : 0;
      }
    }
    return Counting.cpu() - start;
  }

  long add(int e) {
    long counted = 0;
    NameList list = lists[e % lists.length];
    for (Logged batch : entries.get(e)) {
      counted += recorders[e % lists.length].add(ENTRY, batch.head, events.load(batch.coded), list, batch.coded.regions(list), region -> Counting.SLOW_US);
    }
    return counted;
  }
}
