package dev.magpie.server.result.publish;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.placement.Placement;
import dev.magpie.server.group.owner.Groups;
import dev.magpie.server.group.window.WindowPart;
import dev.magpie.server.result.baseline.Baseline;
import dev.magpie.server.result.fold.FoldLimits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the publisher's first standby as warm as the publisher. A while after each result, it reads
 * the baseline from the log, and makes a result of its own groups' parts. Nothing is kept, stored
 * or published. Belongs to its loop.
 */
public final class Rehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

  /** Logs move just after a result, and a takeover's backlog may still be arriving. */
  private static final long PAUSE_MS = 1000;

  /** Larger parts take long enough to warm their own code, and nothing is reserved for them. */
  private static final int MAX_PARTS_BYTES = 8 << 20;

  private final Context context;
  private final Loop loop;
  private final Groups groups;
  private final ResultFeed feed;

  private Rehearsal(Context context, Loop loop, Groups groups, ResultFeed feed) {
    this.context = context;
    this.loop = loop;
    this.groups = groups;
    this.feed = feed;
  }

  public static void start(Context context, Loop loop, Groups groups, ResultFeed feed) {
    loop.execute(new Rehearsal(context, loop, groups, feed)::awaitResult);
  }

  /** Does what the publisher does with a window's root, as if that had all shards. */
  public static void publish(Layout layout, WindowPart root, Baseline baseline) {
    WindowResult result = Results.asIfComplete(layout, root.summaries(), root.counts());
    Json.toBytes(baseline.assess(result, root.summaries(), root.suspects()));
    baseline.toBytes();
    SummaryWriter.fit(SummaryWriter.summaryOf(root.summaries(), root.counts())).toBytes();
  }

  private void awaitResult() {
    long window = feed.latest() + 1;
    List<CompletableFuture<WindowPart>> asked = isNextPublisher() ? ownParts(window) : List.of();
    feed.whenPublished(window)
        .thenRun(
            () -> {
              List<WindowPart> parts = thoseThatFit(asked);
              loop.schedule(PAUSE_MS, () -> rehearse(window, parts));
            });
  }

  private boolean isNextPublisher() {
    return Placement.of(context)
        .nextOwnerOf(Context.RESULTS_LOG)
        .filter(node -> node.id().equals(context.self()))
        .isPresent();
  }

  private List<CompletableFuture<WindowPart>> ownParts(long window) {
    return IntStream.range(0, context.layout().groups())
        .filter(groups::runs)
        .mapToObj(group -> groups.partOf(group, window))
        .toList();
  }

  private static List<WindowPart> thoseThatFit(List<CompletableFuture<WindowPart>> asked) {
    return asked.stream()
        .filter(part -> part.isDone() && !part.isCompletedExceptionally())
        .map(CompletableFuture::join)
        .filter(part -> part.heapBytes() <= MAX_PARTS_BYTES / asked.size())
        .toList();
  }

  private void rehearse(long window, List<WindowPart> parts) {
    if (parts.isEmpty() || context.currentWindow() > feed.latest() + 1) {
      awaitResult();
      return;
    }
    loop.after(
        LoggedBaseline.read(context, feed, window - 1, region -> true)
            .thenAcceptAsync(
                usual -> publish(context.layout(), rootOf(parts), usual.baseline()),
                context.compute()),
        done -> awaitResult(),
        failure -> {
          LOG.debug("Could not rehearse the result of window {}", window, failure);
          awaitResult();
        });
  }

  private WindowPart rootOf(List<WindowPart> parts) {
    List<WindowPart> sent = parts.stream().map(one -> WindowPart.fromBytes(one.toBytes())).toList();
    return WindowPart.root(
        sent, context.foldSettings(), FoldLimits.of(context).largePartBytes(), context.compute());
  }
}
