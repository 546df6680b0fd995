package dev.magpie.server.history.views;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.group.owner.Groups;
import dev.magpie.server.history.views.ViewFold.Gather;
import dev.magpie.server.history.views.ViewFold.Gathered;
import dev.magpie.server.result.fold.NodeFold;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node in the tree that folds a lane's views. It takes the groups that it owns, passes the rest
 * on, and replies with the merge of what is ready. Thread-safe.
 */
final class ViewRelay {
  /** A node answers with those of its own parts that are ready in this time. */
  private static final long PART_WAIT_MS = 500;

  private static final long TIMEOUT_PER_HOP_MS = 1500;

  private record Answer(Gather ask, CompletableFuture<Gathered> reply) {
    boolean serves(Gather again) {
      return ask.equals(again)
          && (!reply.isDone()
              || (!reply.isCompletedExceptionally() && !reply.join().groups().isEmpty()));
    }
  }

  private final Context context;
  private final Loop loop;
  private final Groups groups;
  private final ViewParts parts;
  final ViewMemory memory;
  // A merge that outlasts its question is found by the next one, and not begun again.
  private @Nullable Answer last;

  ViewRelay(Context context, Loop loop, Groups groups, ViewParts parts, ViewMemory memory) {
    this.context = context;
    this.loop = loop;
    this.groups = groups;
    this.parts = parts;
    this.memory = memory;
  }

  /** {@code views} are those of the question that this node knows. */
  CompletableFuture<Gathered> answer(Gather ask, List<View> views) {
    CompletableFuture<Gathered> reply = new CompletableFuture<>();
    synchronized (this) {
      if (last != null && last.serves(ask)) {
        return last.reply.copy();
      }
      last = new Answer(ask, reply);
    }
    Futures.passFailure(
        completedFuture(ask).thenCompose(it -> gather(it, views)).thenAccept(reply::complete),
        reply);
    return reply.copy();
  }

  synchronized Stream<Gathered> lastReply() {
    return last == null || last.reply.isCompletedExceptionally()
        ? Stream.of()
        : Stream.ofNullable(last.reply.getNow(null));
  }

  private CompletableFuture<Gathered> gather(Gather ask, List<View> views) {
    List<CompletableFuture<Gathered>> relayed = new ArrayList<>();
    List<Integer> own = ask.groups().stream().filter(groups::runs).toList();
    List<Integer> elsewhere = ask.groups().stream().filter(group -> !own.contains(group)).toList();
    for (NodeFold.Errand errand : NodeFold.errandsFor(elsewhere, context.directory().view())) {
      if (ask.hops() > 0 && !errand.node().id().equals(context.self())) {
        Gather onward = new Gather(ask.window(), errand.groups(), ask.views(), ask.hops() - 1);
        String address = errand.node().peerAddress();
        relayed.add(
            ViewSlices.fetch(context.peers(), address, onward, ask.hops() * TIMEOUT_PER_HOP_MS));
      }
    }
    List<CompletableFuture<ViewSummaries>> made = parts.partsOf(own, ask.window(), views);
    return Futures.doneOrAfter(Futures.all(made), loop, PART_WAIT_MS)
        .thenCompose(waited -> Futures.all(relayed))
        .handle((all, someFailed) -> made)
        .thenComposeAsync(any -> foldReady(own, made, relayed), context.compute());
  }

  private CompletableFuture<Gathered> foldReady(
      List<Integer> own,
      List<CompletableFuture<ViewSummaries>> made,
      List<CompletableFuture<Gathered>> relayed) {
    List<ViewSummaries> ready = new ArrayList<>();
    List<Integer> included = new ArrayList<>();
    List<Integer> gone = new ArrayList<>();
    List<Integer> unreadable = new ArrayList<>();
    for (int i = 0; i < own.size(); i++) {
      CompletableFuture<ViewSummaries> part = made.get(i);
      Throwable fault = part.handle((any, failure) -> failure).getNow(null);
      if (part.isDone() && !part.isCompletedExceptionally()) {
        ready.add(part.join());
        included.add(own.get(i));
      } else if (fault != null && ViewFold.isGone(fault)) {
        gone.add(own.get(i));
      } else if (fault != null && Loop.cause(fault) instanceof LogException) {
        unreadable.add(own.get(i));
      }
    }
    for (CompletableFuture<Gathered> reply : relayed) {
      if (!reply.isCompletedExceptionally()) {
        if (!reply.join().groups().isEmpty()) {
          ready.add(ViewSummaries.fromBytes(reply.join().summaries()));
        }
        included.addAll(reply.join().groups());
        gone.addAll(reply.join().gone());
        unreadable.addAll(reply.join().unreadable());
      }
    }
    return memory
        .merge(ready)
        .thenApply(all -> new Gathered(all.toBytes(), included, gone, unreadable, null));
  }
}
