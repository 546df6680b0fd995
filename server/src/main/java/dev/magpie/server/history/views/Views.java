package dev.magpie.server.history.views;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.MoreExecutors;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.ViewDefinition;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Throttle;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.owner.Groups;
import dev.magpie.server.history.rollup.Rollups;
import dev.magpie.server.history.rollup.ViewArchive;
import dev.magpie.server.history.rollup.ViewArchivist;
import dev.magpie.server.history.rollup.ViewArchivist.Folded;
import dev.magpie.server.history.rollup.ViewLane;
import dev.magpie.server.history.views.ViewCatalog.Defined;
import dev.magpie.server.result.baseline.LabelBaseline;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.summary.view.Selection;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import dev.magpie.summary.view.WindowRows;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the views. Nothing is folded or stored until a result has had a labelled event,
 * or a view is defined. From then on the publisher folds each window after its result. Thread-safe.
 */
public final class Views {
  private static final long WATCH_PAUSE_MS = 1000;

  /** Decoded for judging, views take about so many times their bytes. */
  private static final int DECODED_BYTES = 12;

  /** No definition is unknown to a publisher for longer: without the voters, results stop first. */
  private static final long UNSEEN_MS = 120_000;

  private final Context context;
  private final Documents documents;
  private final ResultFeed feed;
  private final ViewCatalog catalog;
  private final ViewFold fold;
  private final ViewArchive archive;
  private volatile @Nullable ViewArchivist archivist;
  private volatile long unseenFrom = ResultFeed.NO_VIEWS;

  /** The context's executor is for readers. It and the views' own threads give way to results. */
  public Views(
      Context context,
      ViewThreads threads,
      Documents documents,
      Loop loop,
      ResultFeed feed,
      Groups groups,
      Rollups rollups,
      Loans loans) {
    this.context = context.withCompute(threads.declared());
    this.documents = documents;
    this.feed = feed;
    this.catalog = new ViewCatalog(documents, loop);
    Map<ViewLane, ViewRelay> relays = new EnumMap<>(ViewLane.class);
    for (ViewLane lane : ViewLane.values()) {
      Context own = lane == ViewLane.PROMPT ? context.withCompute(threads.prompt()) : this.context;
      ViewMemory memory = new ViewMemory(own, loans);
      ViewParts parts = new ViewParts(own, threads.count(), loop, groups, memory);
      relays.put(lane, new ViewRelay(own, loop, groups, parts, memory));
    }
    this.fold = new ViewFold(context, feed, catalog, relays::get);
    this.archive = rollups.views();
    archive.mergeDeclaredViewsOn(context.compute());
    groups.recordViews(catalog::knownViews);
    feed.lookForViewsBy(this::lookBeforeViewsBegin);
  }

  public ViewCatalog catalog() {
    return catalog;
  }

  /** See {@link ViewCatalog#putFromNow}. */
  public CompletableFuture<List<Defined>> define(ViewDefinition wanted) {
    return catalog.putFromNow(wanted, () -> Math.max(context.currentWindow(), feed.latest() + 1));
  }

  /** See {@link ViewArchive#summaryOf}. */
  public CompletableFuture<ViewSummaries> summaryOf(long from, long to, List<View> views) {
    return archive.summaryOf(from, to, views, null);
  }

  /** The same for one question, which all of the views fit. */
  public CompletableFuture<ViewSummaries> summaryOf(
      long from, long to, List<View> views, Selection question) {
    String label = views.contains(View.LABELS) ? Iterables.getOnlyElement(question.keys()) : null;
    return archive.summaryOf(from, to, views, label);
  }

  /** See {@link ViewArchive#pieceAround}. */
  public Windows pieceAround(long window) {
    return archive.pieceAround(window);
  }

  /** See {@link ViewArchivist#lagMs}. Only the publisher knows it. */
  public OptionalLong lagMs(ViewLane lane) {
    ViewArchivist last = archivist;
    return last == null ? OptionalLong.empty() : last.lagMs(lane);
  }

  /** See {@link ViewArchivist#owedMs}. Likewise. */
  public OptionalLong owedMs() {
    ViewArchivist last = archivist;
    return last == null ? OptionalLong.empty() : last.owedMs();
  }

  /** Folds and stores views, and has them judged, for as long as this node is the publisher. */
  public void accompany(OwnerTerm term, CompletableFuture<LabelBaseline> labels) {
    term.schedule(WATCH_PAUSE_MS, () -> term.repeat(WATCH_PAUSE_MS, this::watchForDefinitions));
    ViewArchivist next = new ViewArchivist(archive, documents, term, new Folding(term, labels));
    next.start();
    archivist = next;
  }

  private final class Folding implements ViewArchivist.Source {
    private final OwnerTerm term;
    private final LaneJoin findings;
    // A lane's nodes work on one window at a time.
    private final Map<ViewLane, Throttle> turns = new ConcurrentHashMap<>();

    Folding(OwnerTerm term, CompletableFuture<LabelBaseline> labels) {
      Executor inTurn = MoreExecutors.newSequentialExecutor(context.compute());
      this.term = term;
      this.findings =
          new LaneJoin(
              context.layout().windowMs(),
              (window, views) ->
                  labels.thenAccept(usual -> inTurn.execute(() -> judge(usual, window, views))));
    }

    private void judge(LabelBaseline usual, long window, ViewSummaries stored) {
      List<View> views = catalog.knownViews().stream().filter(it -> !it.isObjective()).toList();
      long maxBytes = context.heap().roomForViews() / DECODED_BYTES;
      usual.observe(window, WindowRows.of(stored.only(views).within(maxBytes), window, views));
    }

    @Override
    public CompletableFuture<List<View>> viewsFor(long window) {
      return fold.viewsFor(window);
    }

    @Override
    public CompletableFuture<Folded> fold(long window, List<View> views, boolean mayGoOn) {
      return inTurn(views, () -> fold.fold(window, views, term, mayGoOn));
    }

    @Override
    public CompletableFuture<Folded> foldLate(long window, List<View> views, List<Integer> groups) {
      return inTurn(views, () -> fold.foldGroups(window, views, groups, term, true));
    }

    private CompletableFuture<Folded> inTurn(
        List<View> views, Supplier<CompletableFuture<Folded>> work) {
      return turns
          .computeIfAbsent(
              ViewLane.of(views), lane -> new Throttle(1, 2, "views are being folded", term.loop()))
          .run(work);
    }

    @Override
    public CompletableFuture<List<Integer>> absentGroups() {
      return fold.absentGroups();
    }

    @Override
    public void noteStored(long window, ViewSummaries views, boolean isLast) {
      findings.add(window, views, isLast);
    }
  }

  private void watchForDefinitions() {
    if (feed.viewsFrom() == ResultFeed.NO_VIEWS) {
      catalog.cached().thenRun(this::wantDefinedViews);
    }
  }

  /** The result does not wait long for this. Until it is done, any recent window may be wanted. */
  private CompletableFuture<?> lookBeforeViewsBegin() {
    long unseenMs = Math.min(UNSEEN_MS, context.retentionMs() / 2);
    unseenFrom = feed.latest() + 1 - unseenMs / context.layout().windowMs();
    wantDefinedViews();
    return catalog
        .latest()
        .thenRun(
            () -> {
              unseenFrom = ResultFeed.NO_VIEWS;
              wantDefinedViews();
            });
  }

  private synchronized void wantDefinedViews() {
    feed.wantViewsFrom(
        catalog.known().stream()
            .mapToLong(one -> one.definition().fromWindow())
            .reduce(unseenFrom, Math::min));
  }
}
