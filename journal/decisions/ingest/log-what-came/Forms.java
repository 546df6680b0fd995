import dev.magpie.protocol.*;
import dev.magpie.server.group.entry.*;
import dev.magpie.server.group.state.GroupState;
import java.util.*;

/** What EntryBench needs of form 6. For the old build, each of these does nothing. */
class Forms {
  static Object list(boolean any, List<String> regions, List<String> top) { return any ? NameList.of(7, regions, top, List.of()) : NameList.NONE; }
  static byte[] coded(BatchBuilder builder, BatchId id, long ms, Object list) { return builder.toCoded(id, id.sequence(), ms, ms, (NameList) list, ((NameList) list).progress()); }
  static void logList(GroupState owner, Object list, List<byte[]> log) {
    if (list != NameList.NONE) log.add(owner.changeLists(new LiveLists(List.of(new LiveList("", NameList.parse(((NameList) list).toBytes()))))).toBytes());
  }
  static Batch bind(GroupState owner, Batch batch, OpenWindows open, Object list, List<byte[]> log) {
    owner.keepListsFor(batch, open, entry -> log.add(entry.toBytes()));
    return batch.listId() == 0 ? batch : batch.withList(owner.lists().find(batch.listId()));
  }
}
