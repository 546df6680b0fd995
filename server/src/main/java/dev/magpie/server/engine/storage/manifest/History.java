package dev.magpie.server.engine.storage.manifest;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The marks that one storage node has left in the metadata. Only that node adds to them, and it
 * copies each to its disk once it is committed. So the metadata has all the marks of the disk,
 * unless it has gone back in time, or the two come from different branches of the cluster.
 *
 * @param forgotten how many runs came before those that are listed
 * @param runs the last mark of each run of the node's process, oldest first
 * @param progress by ledger, for those that may still be open
 */
public record History(long forgotten, List<Mark> runs, Map<Long, Progress> progress) {
  public static final History NONE = new History(0, List.of(), Map.of());

  static final int RUNS_KEPT = 64;

  /**
   * A point in a node's history.
   *
   * @param run the number of runs before this one
   * @param token drawn at random for the run, so that no other branch has it
   * @param count rises while the run lasts
   */
  public record Mark(long run, long token, long count) {
    public Mark next() {
      return new Mark(run, token, count + 1);
    }
  }

  public History {
    runs = List.copyOf(runs);
    progress = Map.copyOf(progress);
  }

  public History withProgress(Map<Long, Progress> now) {
    return new History(forgotten, runs, now);
  }

  /** The first mark of a run that would follow those that are listed. */
  public Mark nextRun(long token) {
    return new Mark(forgotten + runs.size(), token, 0);
  }

  /** The last mark of the run that made this one, if that run is listed. */
  public @Nullable Mark latestOf(Mark mark) {
    return runs.stream().filter(run -> run.token() == mark.token()).findAny().orElse(null);
  }

  /** Whether the other's last mark is part of this history, or too old to tell. */
  public boolean continues(History other) {
    if (other.runs.isEmpty()) {
      return true;
    }
    Mark last = other.runs.get(other.runs.size() - 1);
    Mark ours = latestOf(last);
    return last.run() < forgotten || (ours != null && ours.count() >= last.count());
  }

  /** Raises the mark of a listed run, or adds the next run. */
  public History with(Mark mark) {
    List<Mark> list = new ArrayList<>(runs);
    if (latestOf(mark) == null) {
      list.add(mark);
    }
    list.replaceAll(run -> run.token() == mark.token() ? mark : run);
    int dropped = Math.max(0, list.size() - RUNS_KEPT);
    return new History(forgotten + dropped, list.subList(dropped, list.size()), progress);
  }

  /** Without the runs that came after this mark's, which belong to another process. */
  public History upTo(Mark mark) {
    return new History(
        forgotten, runs.stream().filter(run -> run.run() <= mark.run()).toList(), progress);
  }
}
