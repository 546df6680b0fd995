package dev.magpie.client;

import dev.magpie.protocol.ListPiece;
import dev.magpie.protocol.NameList;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The pieces of one list that any client of this process has been given. A list takes half a
 * megabyte, and a process may have thousands of clients, so they share it. Each uses only as many
 * pieces as it was given itself. Thread-safe.
 */
final class SharedList {
  /**
   * Only prefixes of 1, 4 and 16 pieces are made, and the whole. Making each in turn would take
   * seven times the work and the memory. See journal/decisions/ingest/making-lists.md.
   */
  private static final int GROWTH = 4;

  private static final Map<Long, Reference<SharedList>> IN_USE = new ConcurrentHashMap<>();

  private final List<ListPiece> pieces = new ArrayList<>();
  // Shortest first. The last may have more pieces than some clients.
  private final List<NameList> prefixes = new ArrayList<>(List.of(NameList.NONE));

  private SharedList() {}

  static SharedList of(long id) {
    IN_USE.values().removeIf(list -> list.get() == null);
    SharedList fresh = new SharedList();
    Reference<SharedList> known = IN_USE.putIfAbsent(id, new WeakReference<>(fresh));
    SharedList shared = known == null ? null : known.get();
    return shared == null ? fresh : shared;
  }

  /**
   * For a client that has all pieces before this one. Returns the list that it now shares, which is
   * one of its own if others were given other names under this id.
   */
  synchronized SharedList with(ListPiece piece) {
    if (piece.index() == pieces.size()) {
      pieces.add(piece);
    } else if (!pieces.get(piece.index()).equals(piece)) {
      SharedList own = new SharedList();
      own.pieces.addAll(pieces.subList(0, piece.index()));
      return own.with(piece);
    }
    return this;
  }

  /** For a client that has so many pieces. Throws a refusal if one is malformed. */
  synchronized NameList usableWith(int count) {
    NameList usable = NameList.NONE;
    for (int step = 1, length = 1; length <= count && usable.pieceCount() < length; step++) {
      if (step == prefixes.size()) {
        prefixes.add(usable.withAll(pieces.subList(usable.pieceCount(), length)));
      }
      usable = prefixes.get(step);
      length = Math.min(GROWTH * length, pieces.get(0).count());
    }
    return usable;
  }

  /** Has the class initialized. */
  static void load() {}
}
