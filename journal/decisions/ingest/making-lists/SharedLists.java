package dev.magpie.client;

import dev.magpie.protocol.ListPiece;
import dev.magpie.protocol.ListProgress;
import dev.magpie.protocol.NameList;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets the clients of a process share equal lists, since one takes half a megabyte and a process
 * may have thousands of clients. A client gets only what it could have made from its own pieces.
 * Thread-safe.
 */
final class SharedLists {
  private static final Map<ListProgress, Reference<NameList>> IN_USE = new ConcurrentHashMap<>();

  private SharedLists() {}

  /** As {@link NameList#withAll}. There must be at least one piece. */
  static NameList extend(NameList prefix, List<ListPiece> pieces) {
    ListProgress key =
        new ListProgress(pieces.get(0).listId(), prefix.pieceCount() + pieces.size());
    Reference<NameList> known = IN_USE.get(key);
    NameList shared = known == null ? null : known.get();
    if (shared != null && consistsOf(shared, prefix, pieces)) {
      return shared;
    }
    NameList made = prefix.withAll(pieces);
    IN_USE.values().removeIf(list -> list.get() == null);
    IN_USE.put(key, new WeakReference<>(made));
    return made;
  }

  private static boolean consistsOf(NameList list, NameList prefix, List<ListPiece> pieces) {
    int old = prefix.pieceCount();
    for (int i = 0; i < list.pieceCount(); i++) {
      if (!list.piece(i).equals(i < old ? prefix.piece(i) : pieces.get(i - old))) {
        return false;
      }
    }
    return true;
  }

  /** Has the class initialized. */
  static void load() {}
}
