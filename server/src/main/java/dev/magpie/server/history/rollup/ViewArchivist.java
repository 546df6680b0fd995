package dev.magpie.server.history.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Version;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.history.rollup.ViewProgress.Shelved;
import dev.magpie.server.history.rollup.ViewProgress.Stored;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has the views of each published window folded and stored, in their lanes, for one term of the
 * results log. Belongs to the term's loop.
 *
 * <p>The declared lane begins with the first declared view, at a window that is written once to the
 * voters. No window leaves its declared views out of the prompt lane before that write, and the
 * declared lane leaves out whatever the prompt one has. So each view of a window is stored once.
 */
public final class ViewArchivist {
  private static final long TICK_MS = 500;
  private static final String DECLARED_LANE = "declared-views";

  /** Makes the views of published windows. */
  public interface Source {
    /** Every view that was confirmed before the window's result. */
    CompletableFuture<List<View>> viewsFor(long window);

    /** It takes as long as the groups do, but {@code mayGoOn} without those that stay away. */
    CompletableFuture<Folded> fold(long window, List<View> views, boolean mayGoOn);

    /** The same for some of the groups that the window's result has. It may always go on. */
    CompletableFuture<Folded> foldLate(long window, List<View> views, List<Integer> groups);

    /** Those that the latest result lacks. */
    CompletableFuture<List<Integer>> absentGroups();

    /** Once they are durable. {@code isLast} is false if the declared lane has more to come. */
    void noteStored(long window, ViewSummaries views, boolean isLast);
  }

  /** The views of a window, but for the groups that are away. */
  public record Folded(ViewSummaries views, List<Integer> away) {}

  /** The record at the voters. */
  record DeclaredLane(long fromWindow) {}

  private final Context context;
  private final ResultFeed feed;
  private final ViewArchive views;
  private final Documents documents;
  private final OwnerTerm term;
  private final Source source;
  private @Nullable ViewLaneWriter prompt;
  private @Nullable ViewLaneWriter declared;
  private @Nullable ArrearsKeeper arrears;
  private boolean knowsLanes;
  private boolean hasAskedForArrears;
  private boolean knowsArrears;
  // Empty until the logs have been taken over.
  private volatile Optional<Stored> stored = Optional.empty();
  private volatile long firstOfTerm = Long.MAX_VALUE;

  public ViewArchivist(ViewArchive views, Documents documents, OwnerTerm term, Source source) {
    this.context = views.context;
    this.feed = views.feed;
    this.views = views;
    this.documents = documents;
    this.term = term;
    this.source = source;
  }

  /** Thread-safe. */
  public void start() {
    views.progress.own = this::state;
    term.schedule(TICK_MS, () -> term.repeat(TICK_MS, this::advance));
  }

  private Optional<Stored> state() {
    // In this order, since the feed learns of views before the result that begins them.
    long next = feed.latest() + 1;
    return term.isServing() && feed.viewsFrom() == ResultFeed.NO_VIEWS
        ? Optional.of(new Stored(next, Map.of(), null, Arrears.NONE))
        : stored.filter(any -> !term.hasEnded());
  }

  /**
   * How long ago the oldest window ended that has a result, and whose views of this lane are not
   * stored. Empty once the term has ended. Thread-safe.
   */
  public OptionalLong lagMs(ViewLane lane) {
    long unfolded = state().map(known -> known.unfoldedFrom(lane)).orElse(firstOfTerm);
    long lagMs = unfolded > feed.latest() ? 0 : context.timeMs() - context.layout().endOf(unfolded);
    return term.isServing() ? OptionalLong.of(Math.max(0, lagMs)) : OptionalLong.empty();
  }

  /** The same for the oldest window that was stored without a group, and has yet to get it. */
  public OptionalLong owedMs() {
    long firstMs =
        stored.stream()
            .flatMap(known -> known.arrears().owed().stream())
            .mapToLong(run -> context.layout().endOf(run.from()))
            .min()
            .orElse(Long.MAX_VALUE);
    return term.isServing()
        ? OptionalLong.of(Math.max(firstMs, context.timeMs()) - firstMs)
        : OptionalLong.empty();
  }

  private void open() {
    arrears = new ArrearsKeeper(views, documents, term, source, this::advance);
    firstOfTerm = feed.latest() + 1;
    prompt =
        new ViewLaneWriter(
            views, term, ViewLane.PROMPT, feed.viewsFrom(), this::foldPrompt, this::promptStored);
    term.repeat(feed.expiryPauseMs(), this::trim);
    term.repeat(TICK_MS, () -> stored.ifPresent(arrears()::payNext));
    readLanes();
    advanceAtEachResult();
  }

  private void readLanes() {
    term.loop()
        .after(
            documents.readLatest(DECLARED_LANE),
            this::learn,
            failure -> term.schedule(TICK_MS, this::readLanes));
  }

  private void readArrears() {
    term.loop()
        .after(
            arrears().read(),
            done -> {
              knowsArrears = true;
              advance();
            },
            failure -> term.schedule(TICK_MS, this::readArrears));
  }

  private ArrearsKeeper arrears() {
    return Objects.requireNonNull(arrears);
  }

  private void learn(Documents.Document lane) {
    if (lane.exists() && declared == null && !term.hasEnded()) {
      long from = Json.read(lane.bytes(), DeclaredLane.class).fromWindow;
      declared =
          new ViewLaneWriter(
              views, term, ViewLane.DECLARED, from, this::foldDeclared, this::declaredStored);
    }
    knowsLanes = true;
    advance();
  }

  private void advanceAtEachResult() {
    term.after(
        feed.whenPublished(feed.latest() + 1),
        published -> {
          advanceAtEachResult();
          advance();
        });
  }

  private void advance() {
    if (!term.isServing() || feed.viewsFrom() == ResultFeed.NO_VIEWS) {
      return;
    }
    if (prompt == null) {
      open();
    }
    ViewLaneWriter first = Objects.requireNonNull(prompt);
    if (!hasAskedForArrears
        && knowsLanes
        && first.isOpen()
        && (declared == null || declared.isOpen())) {
      hasAskedForArrears = true;
      readArrears();
    }
    if (knowsArrears) {
      Shelved now = first.shelved();
      Shelved later = declared == null ? null : declared.shelved();
      stored = Optional.of(new Stored(now.from(), now.ends(), later, arrears().known()));
      first.advanceThrough(feed.latest());
      if (declared != null) {
        declared.advanceThrough(now.windowsBelow() - 1);
      }
    }
  }

  private boolean isInDeclaredLane(long window) {
    return declared != null && declared.from() <= window;
  }

  private CompletableFuture<ViewSummaries> foldPrompt(long window) {
    // Now, so that a window which goes on has no declared views.
    boolean mayGoOn = mayGoOn();
    return source
        .viewsFor(window)
        .thenComposeAsync(all -> beginDeclaredLane(window, all).thenApply(done -> all), term.loop())
        .thenComposeAsync(
            all ->
                fold(
                    ViewLane.PROMPT,
                    window,
                    isInDeclaredLane(window)
                        ? all.stream().filter(view -> !view.isDeclared()).toList()
                        : all,
                    mayGoOn),
            term.loop());
  }

  private boolean mayGoOn() {
    return context.format() >= Version.LATE_VIEWS_SINCE && arrears().hasRoom();
  }

  private CompletableFuture<ViewSummaries> fold(
      ViewLane lane, long window, List<View> wanted, boolean mayGoOn) {
    return source
        .fold(window, wanted, mayGoOn)
        .thenCompose(
            folded -> arrears().owe(lane, window, folded.away).thenApply(done -> folded.views));
  }

  private CompletableFuture<?> beginDeclaredLane(long window, List<View> all) {
    if (declared != null
        || ViewLane.of(all) == ViewLane.PROMPT
        || context.format() < Version.VIEW_LANES_SINCE) {
      return completedFuture(null);
    }
    return term.hasEnded()
        ? failedFuture(Refusal.unavailable("the publisher has changed"))
        : documents
            .write(DECLARED_LANE, Json.toBytes(new DeclaredLane(window)), Documents.ABSENT)
            .thenCompose(written -> documents.read(DECLARED_LANE))
            .thenAcceptAsync(this::learn, term.loop());
  }

  private CompletableFuture<ViewSummaries> foldDeclared(long window) {
    Stored now = stored.orElseThrow();
    boolean mayGoOn = mayGoOn();
    return source
        .viewsFor(window)
        .thenApply(all -> all.stream().filter(View::isDeclared).toList())
        .thenCompose(
            wanted ->
                wanted.isEmpty()
                    ? completedFuture(wanted)
                    : views
                        .windowIn(ViewLane.PROMPT, now, window, new WantedViews(wanted, null))
                        .thenApply(there -> wanted.stream().filter(there::lacksWholly).toList()))
        .thenCompose(
            wanted ->
                wanted.isEmpty()
                    ? completedFuture(ViewSummaries.NONE)
                    : fold(ViewLane.DECLARED, window, wanted, mayGoOn));
  }

  private void promptStored(ViewShelf shelf, long window, ViewSummaries made) {
    if (shelf == ViewShelf.WINDOWS) {
      source.noteStored(window, made, !isInDeclaredLane(window));
    }
    advance();
  }

  private void declaredStored(ViewShelf shelf, long window, ViewSummaries made) {
    if (shelf == ViewShelf.WINDOWS) {
      source.noteStored(window, made, true);
    }
    advance();
  }

  private void trim() {
    if (stored.isPresent()) {
      Objects.requireNonNull(prompt).trim();
      if (declared != null) {
        declared.trim();
      }
      HistoryLog history = views.archive.history();
      long below = feed.summariesTrimmableBelow();
      arrears()
          .trim(
              history.isKept()
                  ? Math.min(below, history.oldestKept(feed.resultsTrimmableBelow()))
                  : below);
    }
  }
}
