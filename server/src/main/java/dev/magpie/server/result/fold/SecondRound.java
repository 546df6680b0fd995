package dev.magpie.server.result.fold;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.NoAnswer;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.group.owner.Groups;
import dev.magpie.server.result.fold.NodeFold.Errand;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.ShardTable;
import dev.magpie.summary.counter.Ceilings;
import dev.magpie.summary.counter.Recount;
import dev.magpie.summary.counter.Shortlist;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Narrows the counts of a window whose top merchants are not certain, from the tables that the
 * owners still hold. It asks twice: for bounds on all merchants, without names, and then about the
 * candidates that those bounds leave.
 *
 * <p>It is optional work. Nothing is repeated or read from a log. A reply covers exactly the groups
 * that were asked for, or fails, and then the first round's answer stands.
 */
public final class SecondRound {
  private static final Logger LOG = LoggerFactory.getLogger(SecondRound.class);

  /** The most that a result is held up. */
  private static final long MAX_MS = 200;

  /** The round ends this long after the grace at the latest, so a late window gets no later. */
  private static final long LAST_MS = 280;

  /**
   * With less time than this nothing is asked. Each relay has this much less, which ends cycles.
   */
  private static final long MIN_MS = 10;

  /** {@code bytes} came to the root for it. */
  public record Narrowed(Contribution root, long bytes) {}

  /** Asks for a {@link Recount} of the cells, or without any for the {@link Ceilings}. */
  @Peers.Named("fold.ask")
  record Ask(long window, List<Integer> groups, int @Nullable [] cells, long waitMs)
      implements Peers.BulkyRequest<Told> {}

  record Told(byte[] bytes) {}

  private final Context context;
  private final Loop loop;
  private final Contribution first;
  private final CompletableFuture<Optional<Narrowed>> outcome = new CompletableFuture<>();
  private final long deadlineMs;
  private long bytes;

  private SecondRound(Context context, Loop loop, Contribution first, long waitMs) {
    this.context = context;
    this.loop = loop;
    this.first = first;
    this.deadlineMs = loop.nowMs() + waitMs;
    loop.schedule(waitMs, () -> outcome.complete(Optional.empty()));
  }

  public static void serve(Context context, Groups groups) {
    context.peers().serve(Ask.class, ask -> answer(context, groups, ask));
  }

  /**
   * Completes in time whatever happens, and never fails. Thread-safe.
   *
   * @param first the root of all shards
   * @param lowestListed a merchant below this count cannot enter the top
   */
  public static CompletableFuture<Optional<Narrowed>> run(
      Context context, Loop loop, Contribution first, long lowestListed) {
    long sealMs = context.layout().endOf(first.window()) + context.graceMs();
    long waitMs = Math.min(MAX_MS, sealMs + LAST_MS - context.timeMs());
    return waitMs < MIN_MS
        ? CompletableFuture.completedFuture(Optional.empty())
        : new SecondRound(context, loop, first, waitMs).begin(lowestListed);
  }

  private CompletableFuture<Optional<Narrowed>> begin(long lowestListed) {
    askAll(null)
        .thenApplyAsync(
            replies ->
                ceilingsOf(context, List.of(), replies)
                    .shortlist(lowestListed, Contribution.MERGE_KEEP),
            context.compute())
        .thenCompose(this::recount)
        .whenComplete(
            (narrowed, failure) -> {
              Throwable cause = failure == null ? null : Loop.cause(failure);
              if (cause != null && !(cause instanceof Refusal || cause instanceof NoAnswer)) {
                LOG.warn("The second round of window {} went wrong", first.window(), cause);
              }
              outcome.complete(Optional.ofNullable(narrowed));
            });
    return outcome;
  }

  private CompletableFuture<Narrowed> recount(Shortlist shortlist) {
    int[] cells = shortlist.cells();
    return askAll(cells)
        .thenApplyAsync(
            replies ->
                new Narrowed(
                    first.narrowed(shortlist, recountOf(cells, List.of(), replies)), bytes),
            context.compute());
  }

  private CompletableFuture<List<Told>> askAll(int @Nullable [] cells) {
    List<Integer> all = IntStream.range(0, context.layout().groups()).boxed().toList();
    return askOwners(context, new Ask(first.window(), all, cells, deadlineMs - loop.nowMs()))
        .thenApply(
            replies -> {
              replies.forEach(reply -> bytes += reply.bytes().length);
              return replies;
            });
  }

  /** Each group is in one errand, so its tables count once. */
  private static CompletableFuture<List<Told>> askOwners(Context context, Ask ask) {
    List<Errand> errands = NodeFold.errandsFor(ask.groups(), context.directory().view());
    int owned = errands.stream().mapToInt(errand -> errand.groups().size()).sum();
    if (owned < ask.groups().size() || (owned > 0 && ask.waitMs() < MIN_MS)) {
      return CompletableFuture.failedFuture(Refusal.unavailable("some tables are out of reach"));
    }
    List<CompletableFuture<Told>> replies = new ArrayList<>();
    for (Errand errand : errands) {
      Ask part = new Ask(ask.window(), errand.groups(), ask.cells(), ask.waitMs() - MIN_MS);
      replies.add(context.peers().ask(errand.node().peerAddress(), part, ask.waitMs()));
    }
    return Futures.valuesOf(replies);
  }

  private static CompletableFuture<Told> answer(Context context, Groups groups, Ask ask) {
    List<CompletableFuture<List<ShardTable>>> here = new ArrayList<>();
    List<Integer> elsewhere = new ArrayList<>();
    for (int group : ask.groups()) {
      if (groups.runs(group)) {
        here.add(groups.tablesOf(group, ask.window()));
      } else {
        elsewhere.add(group);
      }
    }
    int[] cells = ask.cells();
    BiFunction<List<ShardTable>, List<Told>, Told> reply =
        (tables, relayed) ->
            new Told(
                cells == null
                    ? ceilingsOf(context, tables, relayed).toBytes()
                    : recountOf(cells, tables, relayed).toBytes());
    return Futures.valuesOf(here)
        .thenApply(byGroup -> byGroup.stream().flatMap(List::stream).toList())
        .thenCombineAsync(
            askOwners(context, new Ask(ask.window(), elsewhere, cells, ask.waitMs())),
            reply,
            context.compute());
  }

  private static Ceilings ceilingsOf(Context context, List<ShardTable> tables, List<Told> replies) {
    Ceilings ceilings = new Ceilings(context.layout().columns());
    tables.forEach(table -> table.addTo(ceilings));
    replies.forEach(reply -> ceilings.add(reply.bytes()));
    return ceilings;
  }

  private static Recount recountOf(int[] cells, List<ShardTable> tables, List<Told> replies) {
    List<Recount> parts = new ArrayList<>();
    tables.forEach(table -> parts.add(table.recount(cells)));
    replies.forEach(reply -> parts.add(Recount.fromBytes(reply.bytes())));
    return Recount.merge(parts);
  }
}
