package dev.magpie.server.group.closing;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.group.state.SavedBatches;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The batches that nodes have taken from senders and this group has yet to look at: those that
 * nodes hold, and those in its inbox. Nothing else tells the group of a sender whose first batch is
 * among them. Thread-safe.
 */
public final class AnnouncedBatches {
  /**
   * A request that has events of these windows.
   *
   * @param id null unless the node knows the very batch, sequence number included
   * @param events about how many it stands for, if the report is a sample
   */
  public record Announcement(
      String source, @Nullable BatchId id, long firstWindow, long lastWindow, long events) {
    /** A report outlives a node that dies, so it reaches no further than the next window. */
    public static Announcement of(Batch batch, Layout layout, long currentWindow) {
      return new Announcement(
          batch.id().source(),
          Fingerprint.namesSpans(batch.id()) ? null : batch.id(),
          layout.windowOf(batch.earliestMs()),
          Math.min(layout.windowOf(batch.latestMs()), currentWindow + 1),
          batch.size());
    }

    public Announcement standingFor(long allEvents) {
      return new Announcement(source, id, firstWindow, lastWindow, allEvents);
    }
  }

  /** What one node holds for one group. It replaces that node's last report. */
  @Peers.Named("shard.announcements")
  public record Report(int group, String node, List<Announcement> batches)
      implements Peers.Request<Noted> {}

  private final Map<String, List<Announcement>> byNode = new ConcurrentHashMap<>();
  private final Supplier<List<Batch>> inbox;
  private final Layout layout;

  public AnnouncedBatches(Supplier<List<Batch>> inbox, Layout layout) {
    this.inbox = inbox;
    this.layout = layout;
  }

  public void note(Report report) {
    if (report.batches().isEmpty()) {
      byNode.remove(report.node());
    } else {
      byNode.put(report.node(), report.batches());
    }
  }

  boolean isEmpty() {
    return byNode.values().stream().allMatch(List::isEmpty);
  }

  /**
   * A node that has failed cannot take back a batch without an id once it was saved elsewhere. If
   * its source has been heard, that source's own times show what it owes. Otherwise nothing else
   * does.
   */
  void forgetUnnumbered(Predicate<String> hasFailed, Predicate<String> wasHeard) {
    byNode.replaceAll(
        (node, batches) ->
            hasFailed.test(node)
                ? batches.stream()
                    .filter(one -> one.id() != null || !wasHeard.test(one.source()))
                    .toList()
                : batches);
  }

  /** Those with events of one of these windows, both included, that have not come. */
  List<Announcement> missingFrom(SavedBatches saved, long firstWindow, long lastWindow) {
    Set<BatchId> seen = new HashSet<>();
    Stream<Announcement> unread =
        inbox.get().stream()
            .filter(batch -> batch.size() > 0)
            .map(batch -> Announcement.of(batch, layout, lastWindow));
    return Stream.concat(unread, byNode.values().stream().flatMap(List::stream))
        .filter(one -> one.firstWindow() <= lastWindow && firstWindow <= one.lastWindow())
        .filter(
            one ->
                one.id() == null || (isMissing(saved, one.id(), lastWindow) && seen.add(one.id())))
        .toList();
  }

  /** A punctual sender's watermarks say better than a node's estimate that it is done. */
  private static boolean isMissing(SavedBatches saved, BatchId id, long window) {
    return !saved.sessions().hasTaken(id)
        && !(saved.senders().wasPunctual(id) && saved.senders().isDoneWith(id, window));
  }
}
