package dev.magpie.server.history.views;

import com.google.common.util.concurrent.MoreExecutors;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.owner.Groups;
import dev.magpie.server.history.rollup.Rollups;
import dev.magpie.server.history.rollup.ViewArchive;
import dev.magpie.server.history.rollup.ViewArchivist;
import dev.magpie.server.result.baseline.LabelBaseline;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import dev.magpie.summary.view.WindowRows;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * A node's part in the views. Nothing is folded or stored until a result has had a labelled event,
 * or a view is defined. From then on the publisher folds each window after its result. Thread-safe.
 */
public final class Views {
  private static final long WATCH_PAUSE_MS = 1000;

  private final Context context;
  private final ResultFeed feed;
  private final ViewCatalog catalog;
  private final ViewFold fold;
  private final ViewArchive archive;

  /** The context's executor has so many threads, and gives way to results. */
  public Views(
      Context context,
      int threads,
      Documents documents,
      Loop loop,
      ResultFeed feed,
      Groups groups,
      Rollups rollups,
      Loans loans) {
    this.context = context;
    this.feed = feed;
    this.catalog = new ViewCatalog(documents, loop);
    ViewParts parts = new ViewParts(context, groups, threads, loans);
    this.fold = new ViewFold(context, loop, feed, groups, catalog, parts);
    this.archive = rollups.views();
    groups.recordViews(catalog::knownViews);
    feed.lookForViewsBy(() -> catalog.latest().thenRun(this::wantDefinedViews));
  }

  public ViewCatalog catalog() {
    return catalog;
  }

  /** See {@link ViewArchive#summaryOf}. */
  public CompletableFuture<ViewSummaries> summaryOf(long from, long to, List<View> views) {
    return archive.summaryOf(from, to, all -> all.only(views));
  }

  /** Folds and stores views, and has them judged, for as long as this node is the publisher. */
  public void accompany(OwnerTerm term, CompletableFuture<LabelBaseline> labels) {
    Executor inTurn = MoreExecutors.newSequentialExecutor(context.compute());
    fold.reset();
    term.schedule(WATCH_PAUSE_MS, () -> term.repeat(WATCH_PAUSE_MS, this::watchForDefinitions));
    new ViewArchivist(
            archive,
            term,
            window -> fold.fold(window, term),
            (window, views) ->
                labels.thenAccept(
                    usual ->
                        inTurn.execute(
                            () ->
                                usual.observe(
                                    window, WindowRows.of(views, window, catalog.knownViews())))))
        .start();
  }

  private void watchForDefinitions() {
    if (feed.viewsFrom() == ResultFeed.NO_VIEWS) {
      catalog.cached().thenRun(this::wantDefinedViews);
    }
  }

  private void wantDefinedViews() {
    feed.wantViewsFrom(
        catalog.known().stream()
            .mapToLong(one -> one.definition().fromWindow())
            .min()
            .orElse(ResultFeed.NO_VIEWS));
  }
}
