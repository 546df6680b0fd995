package dev.magpie.server.group.retry;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.group.entry.Checkpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Numbers the ways in which a group's remembered batches were dated. All batches that are redated
 * at about the same time share one, so a session keeps only its number. Not thread-safe.
 */
final class WindowAssignments {
  /** The object, its place in the list, and its record in a checkpoint. */
  static final int BYTES_EACH = 32 + 8 + 20;

  private static final List<OpenWindows> FIXED = List.of(OpenWindows.ALL, OpenWindows.WITHDRAWN);

  /** The number that every withdrawn batch has. */
  static final int WITHDRAWN = FIXED.indexOf(OpenWindows.WITHDRAWN);

  private List<OpenWindows> numbered = new ArrayList<>(FIXED);

  OpenWindows get(int number) {
    return numbered.get(number);
  }

  int numberOf(OpenWindows assignment) {
    int fixed = FIXED.indexOf(assignment);
    if (fixed >= 0) {
      return fixed;
    }
    if (!numbered.get(numbered.size() - 1).equals(assignment)) {
      numbered.add(assignment);
    }
    return numbered.size() - 1;
  }

  long bytes() {
    return (long) BYTES_EACH * (numbered.size() - FIXED.size());
  }

  /**
   * Drops the window assignments that none of the sessions uses any more, and numbers the others
   * anew.
   */
  void compact(Collection<? extends Session> sessions) {
    if (numbered.size() == FIXED.size()) {
      return;
    }
    List<OpenWindows> used = new ArrayList<>(FIXED);
    int[] newNumbers = new int[numbered.size()];
    for (Session session : sessions) {
      session.renumberAssignments(
          old -> {
            if (old >= FIXED.size() && newNumbers[old] == 0) {
              newNumbers[old] = used.size();
              used.add(numbered.get(old));
            }
            return old < FIXED.size() ? old : newNumbers[old];
          });
    }
    numbered = used;
  }

  void writeTo(Checkpoint checkpoint) {
    for (OpenWindows assignment : numbered.subList(FIXED.size(), numbered.size())) {
      ByteSink out = checkpoint.begin(Checkpoint.Item.ASSIGNMENT);
      out.signed(assignment.oldest()).signed(assignment.newest());
    }
  }

  void load(ByteSource in) {
    numbered.add(new OpenWindows(in.signed(), in.signed()));
  }
}
