package dev.magpie.server.shard;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.OpenWindows;
import java.util.ArrayList;
import java.util.List;

/**
 * One entry of a group's log. There is no entry for a seal: an entry seals every window below its
 * oldest open one.
 *
 * <p>Along a log, {@code open.oldest()} and {@code reached} never fall, so the entries of a window
 * can be found by binary search.
 *
 * @param open the windows that take this entry's events
 * @param reached no event up to here lies in a later window; at least {@code open.oldest()}
 * @param checkpoint where the latest checkpoint begins that is whole by the end of this entry
 * @param items batches, or one part of a checkpoint
 */
record Entry(Kind kind, OpenWindows open, long reached, long checkpoint, List<byte[]> items) {
  /** The order is part of the format. */
  enum Kind {
    BATCHES,
    CHECKPOINT_PART,
    CHECKPOINT_END
  }

  /** An entry is closed at this size, which leaves room below the log's limit for a large batch. */
  static final int FULL_BYTES = 1 << 20;

  private static final int VERSION = 1;

  @SuppressWarnings("EnumOrdinal")
  byte[] toBytes() {
    ByteSink out = new ByteSink(64 + items.stream().mapToInt(item -> item.length + 4).sum());
    out.unsigned(VERSION).unsigned(kind.ordinal());
    out.signed(open.oldest()).signed(open.newest()).signed(reached).signed(checkpoint);
    items.forEach(out::sized);
    return out.toBytes();
  }

  @SuppressWarnings("EnumOrdinal")
  static Entry parse(byte[] bytes) {
    ByteSource in = new ByteSource(bytes);
    if (in.unsigned() != VERSION) {
      throw new IllegalStateException("a log entry was written by a newer version of Magpie");
    }
    Kind kind = Kind.values()[(int) in.unsigned()];
    OpenWindows open = new OpenWindows(in.signed(), in.signed());
    long reached = in.signed();
    long checkpoint = in.signed();
    List<byte[]> items = new ArrayList<>();
    while (in.hasMore()) {
      items.add(in.sized());
    }
    return new Entry(kind, open, reached, checkpoint, items);
  }

  List<Batch> batches() {
    return kind == Kind.BATCHES ? items.stream().map(Batch::parse).toList() : List.of();
  }
}
