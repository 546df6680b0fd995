package dev.magpie.server.group.window;

import dev.magpie.protocol.*;
import dev.magpie.server.group.entry.*;
import dev.magpie.server.group.entry.Dictionary;
import dev.magpie.server.retention.Stamp;
import java.util.*;
import java.util.stream.IntStream;

/** Version 0.5.0, as a standby counts. Its decoding cannot be timed apart. */
class Path {
  static final boolean HAS_LISTS = false;
  final WindowRecorder[] recorders;
  final Dictionary[] written, read;
  final List<GroupEntry> entries = new ArrayList<>();

  Path(int groups, List<String> none) {
    recorders = new WindowRecorder[groups];
    written = new Dictionary[groups];
    read = new Dictionary[groups];
    Arrays.setAll(written, g -> new Dictionary());
  }

  void prepare(int group, List<Batch> batches) {
    Columns columns = Columns.of(batches, written[group], Dictionary.FULL_SIZE);
    if (columns.endsRun()) written[group].restart();
    entries.add(new GroupEntry(GroupEntry.Kind.BATCHES, Counting.OPEN, Counting.WINDOW, 0, Stamp.NONE, 0, SourcesBehind.NONE, columns.items())
        .stating(NewLimits.of(IntStream.range(0, columns.regions().size()).mapToObj(r -> new NewLimits.Limit(Counting.WINDOW, r, Counting.SLOW_US.getOrDefault(columns.regions().get(r), 1L << 30))).toList())));
  }

  void begin() {
    Arrays.setAll(recorders, g -> new WindowRecorder(Counting.LAYOUT, Counting.FOLD, g, Counting.WINDOW));
    Arrays.setAll(read, g -> new Dictionary(recorders[g]::leaveDictionary));
  }

  long timeOfDecoding(int e) {
    for (byte[] item : entries.get(e).items()) for (int i = 0; i < item.length; i += 64) Counting.sink += item[i];
    return 0;
  }

  long add(int e) {
    int g = e % read.length;
    return recorders[g].add(entries.get(e), Columns.parse(new ArrayList<>(entries.get(e).items())).readInto(read[g]));
  }
}
