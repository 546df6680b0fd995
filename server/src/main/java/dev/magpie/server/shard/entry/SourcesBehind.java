package dev.magpie.server.shard.entry;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * How many sources were still awaited for each of the windows that one entry seals. After an outage
 * those are thousands, and a source may be done with only the first of them.
 *
 * @param steps each count holds from its window up to the next one's. Before the first it is 0
 */
public record SourcesBehind(NavigableMap<Long, Long> steps) {
  public static final SourcesBehind NONE = new SourcesBehind(Collections.emptyNavigableMap());

  /** Takes, for each source, the first window that it is not done with. */
  public static SourcesBehind of(LongStream firstWindows) {
    NavigableMap<Long, Long> steps = new TreeMap<>();
    long sources = 0;
    for (long window : firstWindows.sorted().toArray()) {
      steps.put(window, ++sources);
    }
    return new SourcesBehind(steps);
  }

  public long at(long window) {
    Map.Entry<Long, Long> step = steps.floorEntry(window);
    return step == null ? 0 : step.getValue();
  }

  void writeTo(ByteSink out) {
    out.unsigned(steps.size());
    steps.forEach((window, sources) -> out.signed(window).unsigned(sources));
  }

  static SourcesBehind readFrom(ByteSource in) {
    long size = in.unsigned();
    if (size == 0) {
      return NONE;
    }
    NavigableMap<Long, Long> steps = new TreeMap<>();
    for (long i = 0; i < size; i++) {
      steps.put(in.signed(), in.unsigned());
    }
    return new SourcesBehind(steps);
  }
}
