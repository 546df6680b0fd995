package dev.magpie.server.group.entry;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Version;
import dev.magpie.server.retention.Stamp;
import java.util.ArrayList;
import java.util.List;

/** Makes entries without a group's state. */
public final class Entries {
  private Entries() {}

  /** Of the newest format and without lists. It numbers the regions of its first batch. */
  public static GroupEntry of(OpenWindows open, List<Batch> batches) {
    return of(Version.FORMAT, open, batches, LiveLists.NONE);
  }

  public static GroupEntry of(int format, OpenWindows open, List<Batch> batches, LiveLists lists) {
    List<String> regions = batches.isEmpty() ? List.of() : batches.get(0).speltRegions();
    return entry(
        format,
        GroupEntry.Kind.BATCHES,
        open,
        format > 10
            ? BatchItems.of(batches, lists, regions, new ArrayList<>())
            : Format10Writer.itemsOf(batches));
  }

  public static GroupEntry stating(OpenWindows open, LiveLists lists) {
    return entry(Version.FORMAT, GroupEntry.Kind.LISTS, open, lists.toItems());
  }

  /** The first entry of a log that 0.5.0 began, for window 0. */
  public static GroupEntry firstSealOfFormat10(List<byte[]> checkpoint) {
    return entry(10, GroupEntry.Kind.CHECKPOINT_END, new OpenWindows(0, 1), checkpoint);
  }

  private static GroupEntry entry(
      int format, GroupEntry.Kind kind, OpenWindows open, List<byte[]> items) {
    return new GroupEntry(
        format,
        kind,
        open,
        open.newest(),
        0,
        Stamp.NONE,
        0,
        0,
        SourcesBehind.NONE,
        NewLimits.NONE,
        items);
  }

  /** The batches of an entry that needs no earlier one. */
  public static List<LoggedBatch> batchesOf(GroupEntry entry) {
    return new EntryReader().read(entry);
  }
}
