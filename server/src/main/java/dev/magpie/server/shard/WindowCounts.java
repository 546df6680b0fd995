package dev.magpie.server.shard;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.WindowResult;
import java.util.Arrays;
import java.util.List;

/**
 * The exact counts that travel with a part's summaries.
 *
 * @param redated the events that belong to another window by their time
 * @param reporting the sources that have events in the window
 * @param behind the sources that were still awaited at the seal
 */
public record WindowCounts(long redated, Sources reporting, Sources behind) {
  public static final WindowCounts NONE = new WindowCounts(0, Sources.NONE, Sources.NONE);

  /**
   * A set of sources. Those that only one group can know are just counted, which in the default
   * layout is all of them. The others are listed by their hashes, so that each counts once.
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Sources(long counted, long[] listed) {
    static final Sources NONE = new Sources(0, new long[0]);

    long size() {
      return counted + listed.length;
    }

    private static Sources union(List<Sources> sets) {
      return new Sources(
          sets.stream().mapToLong(Sources::counted).sum(),
          distinct(sets.stream().flatMapToLong(set -> Arrays.stream(set.listed)).toArray()));
    }

    /** A stream would box each hash to do this. */
    private static long[] distinct(long[] hashes) {
      Arrays.sort(hashes);
      int size = 0;
      for (long hash : hashes) {
        if (size == 0 || hashes[size - 1] != hash) {
          hashes[size++] = hash;
        }
      }
      return Arrays.copyOf(hashes, size);
    }

    private void writeTo(ByteSink out) {
      out.unsigned(counted).unsigned(listed.length);
      Arrays.stream(listed).forEach(out::signed);
    }

    private static Sources readFrom(ByteSource in) {
      long counted = in.unsigned();
      long[] listed = new long[in.count()];
      Arrays.setAll(listed, i -> in.signed());
      return new Sources(counted, listed);
    }
  }

  public static WindowCounts ofSources(long reporting) {
    return new WindowCounts(0, new Sources(reporting, new long[0]), Sources.NONE);
  }

  /** The parts must have no shard in common. */
  static WindowCounts sum(List<WindowCounts> parts) {
    return new WindowCounts(
        parts.stream().mapToLong(WindowCounts::redated).sum(),
        Sources.union(parts.stream().map(WindowCounts::reporting).toList()),
        Sources.union(parts.stream().map(WindowCounts::behind).toList()));
  }

  public WindowResult.Sources sources() {
    return new WindowResult.Sources(reporting.size(), behind.size());
  }

  long heapBytes() {
    return (long) Long.BYTES * (reporting.listed.length + behind.listed.length);
  }

  void writeTo(ByteSink out) {
    out.unsigned(redated);
    reporting.writeTo(out);
    behind.writeTo(out);
  }

  static WindowCounts readFrom(ByteSource in) {
    return new WindowCounts(in.unsigned(), Sources.readFrom(in), Sources.readFrom(in));
  }
}
