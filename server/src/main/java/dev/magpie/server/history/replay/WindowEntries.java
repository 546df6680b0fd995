package dev.magpie.server.history.replay;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.Context;
import dev.magpie.server.group.entry.GroupLog;
import dev.magpie.server.group.owner.GroupRequests;
import java.util.concurrent.CompletableFuture;

/**
 * Where a group's log has the events of some sealed windows.
 *
 * @param from the first of the windows asked for that has not expired
 * @param to the last that is sealed. If it lies before {@code from}, there are none
 * @param start the entries {@code [start, end)} are durable, and hold all events of those windows
 */
public record WindowEntries(int group, long from, long to, long start, long end) {
  public static CompletableFuture<WindowEntries> find(
      Context context, int group, long from, long to, GroupRequests.Sealed sealed) {
    GroupLog log = new GroupLog(context, group);
    long last = Math.min(to, sealed.below() - 1);
    return log.firstIndex()
        .thenCompose(
            first ->
                log.firstWholeWindow(first, sealed.end())
                    .thenApply(
                        kept ->
                            new WindowEntries(
                                group, Math.max(from, kept), last, first, sealed.end())))
        .thenCompose(whole -> whole.narrowed(log));
  }

  private CompletableFuture<WindowEntries> narrowed(GroupLog log) {
    if (to < from) {
      return completedFuture(new WindowEntries(group, from, to, end, end));
    }
    return log.search(entry -> entry.reached() >= from, start, end)
        .thenCombine(
            log.search(entry -> entry.open().oldest() > to, start, end),
            // The search may end at a lost entry, which must be read to show that it is lost.
            (first, seal) -> new WindowEntries(group, from, to, first, Math.min(seal + 1, end)));
  }
}
