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

  // The versions of the format. In the second, the items' size and compressed form follow the head.
  private static final int PLAIN = 1;
  private static final int PACKED = 2;

  /** Less than this is not worth the compressor's start. */
  private static final int MIN_PACKED_BYTES = 1024;

  byte[] toBytes() {
    ByteSink sink = new ByteSink(16 + itemBytes() + 4 * items.size());
    items.forEach(sink::sized);
    byte[] plain = sink.toBytes();
    byte[] packed = plain.length < MIN_PACKED_BYTES ? plain : Packing.pack(plain);
    return packed.length < plain.length
        ? head(PACKED, packed).unsigned(plain.length).sized(packed).toBytes()
        : head(PLAIN, plain).raw(plain, 0, plain.length).toBytes();
  }

  @SuppressWarnings("EnumOrdinal")
  private ByteSink head(int version, byte[] body) {
    ByteSink out = new ByteSink(64 + body.length).unsigned(version).unsigned(kind.ordinal());
    return out.signed(open.oldest()).signed(open.newest()).signed(reached).signed(checkpoint);
  }

  static Entry parse(byte[] bytes) {
    ByteSource in = new ByteSource(bytes);
    Entry head = readHead(in);
    if (bytes[0] == PACKED) {
      long plainSize = in.unsigned();
      in = new ByteSource(Packing.unpack(in.sized(), plainSize));
    }
    List<byte[]> items = new ArrayList<>();
    while (in.hasMore()) {
      items.add(in.sized());
    }
    return new Entry(head.kind, head.open, head.reached, head.checkpoint, items);
  }

  /** The entry without its items, which spares unpacking them. */
  static Entry parseHead(byte[] bytes) {
    return readHead(new ByteSource(bytes));
  }

  @SuppressWarnings("EnumOrdinal")
  private static Entry readHead(ByteSource in) {
    long version = in.unsigned();
    if (version != PLAIN && version != PACKED) {
      throw new IllegalStateException("a log entry was written by a newer version of Magpie");
    }
    Kind kind = Kind.values()[(int) in.unsigned()];
    OpenWindows open = new OpenWindows(in.signed(), in.signed());
    return new Entry(kind, open, in.signed(), in.signed(), List.of());
  }

  int itemBytes() {
    return items.stream().mapToInt(item -> item.length).sum();
  }

  List<Batch> batches() {
    return kind == Kind.BATCHES ? items.stream().map(Batch::parse).toList() : List.of();
  }
}
