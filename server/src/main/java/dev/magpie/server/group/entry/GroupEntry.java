package dev.magpie.server.group.entry;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Version;
import dev.magpie.server.retention.Stamp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * One entry of a group's log. Whatever its kind, an entry seals every window below its oldest open
 * one.
 *
 * <p>Along a log, {@code open.oldest()} and {@code reached} never fall, so the entries of a window
 * can be found by binary search. Wherever {@code reached} rises, a new <i>run</i> begins, which
 * needs no name from an earlier entry: its first entry states the {@link LiveLists} again, or else
 * none is live. So those entries are all that a reader of the window needs.
 *
 * @param format whose rules apply to this entry. Along a log it never falls. Entries of formats 8
 *     and 9 count as 10.
 * @param open the windows that take this entry's events
 * @param reached no event up to here lies in a later window; at least {@code open.oldest()}
 * @param checkpoint where the latest checkpoint begins that is complete by the end of this entry
 * @param stamp decides when the events expire
 * @param timeMs the cluster's time when the entry was made
 * @param catchUpMs for how much longer the owner allowed senders to catch up with outages. Format
 *     10 does not state it
 * @param behind if this is the entry that seals some windows, what they still lacked
 * @param items {@link BatchItems}, which stay packed, or what the kind says
 */
public record GroupEntry(
    int format,
    Kind kind,
    OpenWindows open,
    long reached,
    long checkpoint,
    Stamp stamp,
    long timeMs,
    long catchUpMs,
    SourcesBehind behind,
    NewLimits limits,
    List<byte[]> items) {
  /** One of the newest format that states no limits. */
  public GroupEntry(
      Kind kind,
      OpenWindows open,
      long reached,
      long checkpoint,
      Stamp stamp,
      long timeMs,
      SourcesBehind behind,
      List<byte[]> items) {
    this(
        Version.FORMAT,
        kind,
        open,
        reached,
        checkpoint,
        stamp,
        timeMs,
        0,
        behind,
        NewLimits.NONE,
        items);
  }

  /** The order is part of the format. */
  public enum Kind {
    BATCHES,
    CHECKPOINT_PART,
    CHECKPOINT_END,
    /** Has no items. The sessions are those of the entries before it, and one seal older. */
    SEAL,
    /** Has no items, and makes no session older. */
    UNTIMELY_SEAL,
    /** Its one item is the whole schedule of the spans' attributes, as it is decided now. */
    ATTRIBUTES,
    /** Its one item has the source and name of each session whose silence a retry has ended. */
    RETRIES,
    /** Its items are all {@link LiveLists}. Format 10 has none. */
    LISTS
  }

  /** An entry is closed at this size. */
  public static final int FULL_BYTES = 1 << 20;

  /** An entry's version names its format: 8 is format 12, 7 is 11, and 6 is both 10 and 9. */
  private static final int VERSION_BELOW_FORMAT = 4;

  /** That of 0.3, whose seals say only how many sources were behind. */
  private static final int OLDEST_VERSION = 5;

  @SuppressWarnings("EnumOrdinal")
  public byte[] toBytes() {
    List<byte[]> stored = kind == Kind.BATCHES ? items : items.stream().map(Packing::pack).toList();
    ByteSink out = new ByteSink(128);
    out.unsigned(format - VERSION_BELOW_FORMAT).unsigned(kind.ordinal());
    out.signed(open.oldest()).signed(open.newest()).signed(reached).signed(checkpoint);
    stamp.writeTo(out);
    out.signed(timeMs);
    if (format >= Version.CATCH_UP_SINCE) {
      out.unsigned(catchUpMs);
    }
    behind.writeTo(out, format);
    if (kind == Kind.BATCHES) {
      limits.writeTo(out, open.oldest());
    }
    return out.toBytesWith(stored);
  }

  public static GroupEntry parse(byte[] bytes) {
    ByteSource in = new ByteSource(bytes);
    GroupEntry head = readHead(in);

    List<byte[]> items = new ArrayList<>();
    while (in.hasMore()) {
      items.add(head.kind == Kind.BATCHES ? in.sized() : Packing.unpack(in.sized()));
    }

    return new GroupEntry(
        head.format,
        head.kind,
        head.open,
        head.reached,
        head.checkpoint,
        head.stamp,
        head.timeMs,
        head.catchUpMs,
        head.behind,
        head.limits,
        items);
  }

  /** The entry without its items, which spares unpacking them. */
  public static GroupEntry parseHead(byte[] bytes) {
    return readHead(new ByteSource(bytes));
  }

  @SuppressWarnings("EnumOrdinal")
  private static GroupEntry readHead(ByteSource in) {
    long version = in.unsigned();
    if (version < OLDEST_VERSION
        || version + VERSION_BELOW_FORMAT > Version.RELEASE.newestFormat()) {
      throw new IllegalStateException("a log entry was written by another version of Magpie");
    }
    int format = Math.max(Version.OLDEST_ENTRY_FORMAT, (int) version + VERSION_BELOW_FORMAT);
    Kind kind = Kind.values()[(int) in.unsigned()];
    OpenWindows open = new OpenWindows(in.signed(), in.signed());
    return new GroupEntry(
        format,
        kind,
        open,
        in.signed(),
        in.signed(),
        Stamp.readFrom(in),
        in.signed(),
        format >= Version.CATCH_UP_SINCE ? in.unsigned() : 0,
        SourcesBehind.readFrom(in, format, version == OLDEST_VERSION),
        version == OLDEST_VERSION || kind != Kind.BATCHES
            ? NewLimits.NONE
            : NewLimits.readFrom(in, open.oldest()),
        List.of());
  }

  public GroupEntry stating(NewLimits stated) {
    return new GroupEntry(
        format, kind, open, reached, checkpoint, stamp, timeMs, catchUpMs, behind, stated, items);
  }

  /** Their size when they are unpacked. */
  public int itemBytes() {
    return kind == Kind.BATCHES ? BatchItems.plainBytesOf(items) : sizeOf(items);
  }

  private static int sizeOf(List<byte[]> items) {
    int size = 0;
    for (byte[] item : items) {
      size += item.length;
    }
    return size;
  }

  /** Unpacks the heads of its batches, of which the other kinds have none. */
  public List<? extends BatchHead> heads() {
    return kind == Kind.BATCHES ? BatchItems.headsIn(items) : List.of();
  }

  /** Unpacks the regions that an entry of batches calls by number. */
  List<String> regions() {
    return BatchItems.regionsIn(items);
  }

  /** The limits for slow events that it states for these windows, by region. The last one wins. */
  public Map<String, Long> slowUsIn(LongPredicate windows) {
    if (limits.limits().isEmpty()) {
      return Map.of();
    }
    List<String> regions = regions();
    Map<String, Long> slowUs = new HashMap<>();
    for (NewLimits.Limit limit : limits.limits()) {
      if (windows.test(limit.window())) {
        slowUs.put(regions.get(limit.region()), limit.slowUs());
      }
    }
    return slowUs;
  }
}
