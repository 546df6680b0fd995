package dev.magpie.server.history.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.history.rollup.Arrears.Owed;
import dev.magpie.server.history.rollup.Arrears.Paid;
import dev.magpie.server.history.rollup.ViewArchivist.Folded;
import dev.magpie.server.history.rollup.ViewArchivist.Source;
import dev.magpie.server.history.rollup.ViewProgress.Stored;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.server.result.publish.SideLog;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link Arrears} for one term of the results log, and folds a group's parts once it is
 * back. Those go to a log of their own, and readers add them. So no stored window, block or period
 * ever changes. Belongs to the term's loop.
 *
 * <p>Invariant: a window is stored without a group only after the voters have that debt. A debt may
 * be false, if its publisher was deposed before it stored the window.
 */
final class ArrearsKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(ArrearsKeeper.class);

  private static final String NAME = "view-arrears";

  /** Every reader is sent them. With so many runs, a window waits for its groups. */
  private static final int MOST_RUNS = 1000;

  private record Payment(List<Integer> settled, ViewSummaries views) {}

  private final Context context;
  private final ViewArchive views;
  private final Documents documents;
  private final OwnerTerm term;
  private final Source source;
  private final Runnable onChange;
  private final SideLog log;
  private final RangeLogWriter writer;
  private Arrears known = Arrears.NONE;
  private int knownVersion = Documents.ABSENT;
  // The debts take turns, since any of them may stay unpaid.
  private @Nullable Owed lastTried;

  /** {@code onChange} runs on the loop. */
  ArrearsKeeper(
      ViewArchive views, Documents documents, OwnerTerm term, Source source, Runnable onChange) {
    this.context = views.context;
    this.views = views;
    this.documents = documents;
    this.term = term;
    this.source = source;
    this.onChange = onChange;
    this.log = SideLog.onDemand(context, term, Context.LATE_VIEWS_LOG, SideLog.PAST_ANY_SEGMENT);
    this.writer = new RangeLogWriter(context, term, log);
  }

  Arrears known() {
    return known;
  }

  boolean hasRoom() {
    return known.size() < MOST_RUNS;
  }

  /** Call it once the lanes' logs are taken over. It then finds the debts of all that they hold. */
  CompletableFuture<Void> read() {
    return change(same -> same);
  }

  /** Before the window is stored. */
  CompletableFuture<Void> owe(ViewLane lane, long window, List<Integer> groups) {
    if (groups.isEmpty()) {
      return completedFuture(null);
    }
    LOG.warn("The views of window {} get groups {} once those are back", window, groups);
    return change(all -> all.owing(lane, window, groups));
  }

  private CompletableFuture<Void> change(UnaryOperator<Arrears> how) {
    return documents
        .readLatest(NAME)
        .thenComposeAsync(
            stored -> {
              Arrears before = stored.parse(Arrears.class, Arrears.NONE);
              Arrears after = how.apply(before);
              learn(before, stored.version());
              if (after.equals(before)) {
                return completedFuture(null);
              }
              return term.hasEnded()
                  ? failedFuture(Refusal.unavailable("the publisher has changed"))
                  : documents
                      .write(NAME, Json.toBytes(after), stored.version())
                      .thenCompose(written -> written ? read() : change(how));
            },
            term.loop());
  }

  private void learn(Arrears arrears, int version) {
    if (version > knownVersion) {
      known = arrears;
      knownVersion = version;
      onChange.run();
    }
  }

  /** Tries the next debt of a stored window, unless one is being tried. */
  void payNext(Stored stored) {
    if (known.owed().isEmpty()) {
      return;
    }
    log.demand();
    if (writer.isIdle() && log.isReady()) {
      writer.await(
          source.absentGroups(),
          absent -> {
            lastTried = nextDebt(stored, absent).orElse(null);
            if (lastTried != null) {
              pay(lastTried, stored);
            }
          });
    }
  }

  /** Of one window, and with only those groups that are back. */
  private Optional<Owed> nextDebt(Stored stored, List<Integer> absent) {
    Owed last = lastTried;
    return known.owed().stream()
        .filter(run -> last == null || run.lane().compareTo(last.lane()) >= 0)
        .map(
            run ->
                run.within(
                    last != null && run.lane() == last.lane() ? last.to() + 1 : run.from(),
                    stored.unfoldedFrom(run.lane()) - 1))
        .filter(run -> run.from() <= run.to() && !absent.containsAll(run.groups()))
        .findFirst()
        .map(
            run ->
                new Owed(
                    run.lane(),
                    run.from(),
                    run.from(),
                    run.groups().stream().filter(group -> !absent.contains(group)).toList()));
  }

  private void pay(Owed debt, Stored stored) {
    long maxBytes = LargeSummaries.maxBytes(context.heap());
    writer.await(
        views
            .windowIn(debt.lane(), stored, debt.from(), WantedViews.ALL)
            .thenCompose(
                there -> source.viewsFor(debt.from()).thenCompose(all -> fold(debt, there, all)))
            .thenApply(made -> new Payment(made.settled, made.views.within(maxBytes))),
        payment -> {
          long index = log.end();
          if (!payment.views.isEmpty()) {
            writer.append(
                index,
                payment.views.toBytes(),
                () ->
                    record(
                        all -> all.paying(debt.lane(), debt.from(), payment.settled, index),
                        stored));
          } else if (!payment.settled.isEmpty()) {
            record(all -> all.without(debt.lane(), debt.from(), payment.settled), stored);
          }
        });
  }

  private void record(UnaryOperator<Arrears> how, Stored stored) {
    writer.await(change(how), done -> payNext(stored));
  }

  /** For the views that the window was stored with, and the groups that it really lacks. */
  private CompletableFuture<Payment> fold(Owed debt, ViewSummaries there, List<View> all) {
    List<View> wanted =
        all.stream()
            .filter(
                view ->
                    there.isEmpty()
                        ? ViewLane.of(List.of(view)) == debt.lane()
                        : !there.lacksWholly(view))
            .toList();
    List<Integer> lacking =
        debt.groups().stream()
            .filter(group -> !there.hasShard(context.layout().firstShardOf(group)))
            .toList();
    CompletableFuture<Folded> folded =
        wanted.isEmpty() || lacking.isEmpty()
            ? completedFuture(new Folded(ViewSummaries.NONE, List.of()))
            : source.foldLate(debt.from(), wanted, lacking);
    return folded.thenApply(
        late ->
            new Payment(
                debt.groups().stream().filter(group -> !late.away().contains(group)).toList(),
                late.views()));
  }

  /** Forgets what no reader can ask for. If it fails, the next call makes up for it. */
  void trim(long keptFrom) {
    if (known.from(keptFrom).equals(known)) {
      return;
    }
    long end = known.paid().stream().mapToLong(Paid::endIndex).max().orElse(0);
    term.loop()
        .after(
            change(all -> all.from(keptFrom)),
            done ->
                writer.trim(
                    known.paid().stream().mapToLong(Paid::firstIndex).reduce(end, Math::min)),
            failure -> {});
  }
}
