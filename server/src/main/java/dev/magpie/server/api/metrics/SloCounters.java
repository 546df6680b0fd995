package dev.magpie.server.api.metrics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Slo;
import dev.magpie.protocol.SloStatus.Counts;
import dev.magpie.server.history.query.ViewAnswers;
import dev.magpie.server.history.views.ViewCatalog.Defined;
import dev.magpie.server.history.views.Views;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Each objective's events, of all merchants, from the first scrape on. A window counts once it is
 * folded, however late that is. Thread-safe.
 */
public final class SloCounters extends RunningTotals<SloCounters.Folded> {
  /** It begins anew when its name is given to another view. */
  record Total(Slo.Listed slo, View view, long events, long bad) {
    Total after(Total before) {
      return view.equals(before.view)
          ? new Total(slo, view, before.events + events, before.bad + bad)
          : this;
    }
  }

  /** What a range's windows add, as far as they are folded. */
  record Folded(List<Total> totals, long unfoldedFrom) {}

  private Map<String, Total> totals = Map.of();

  public SloCounters(Supplier<Views> views) {
    super((from, to) -> read(views.get(), from, to));
  }

  private static CompletableFuture<Folded> read(Views views, long from, long to) {
    return views
        .catalog()
        .confirmed()
        .thenApply(all -> all.stream().filter(one -> one.definition().objective() != null).toList())
        .thenCompose(
            slos ->
                slos.isEmpty()
                    ? completedFuture(new Folded(List.of(), Long.MAX_VALUE))
                    : views
                        .summaryOf(from, to, slos.stream().map(SloCounters::viewOf).toList())
                        .thenApply(kept -> foldedOf(slos, kept, from, to)));
  }

  private static View viewOf(Defined slo) {
    return slo.views().get(0);
  }

  /** All objectives are folded together, so the first stands for them. */
  private static Folded foldedOf(List<Defined> slos, ViewSummaries kept, long from, long to) {
    List<Total> totals = new ArrayList<>();
    for (Defined slo : slos) {
      Counts found = ViewAnswers.countsOf(kept, viewOf(slo), "", from, to);
      totals.add(
          new Total(Slo.Listed.of(slo.definition()), viewOf(slo), found.events(), found.bad()));
    }
    return new Folded(totals, kept.unfoldedFrom(viewOf(slos.get(0))));
  }

  /** A range of any length is read from a few blocks. */
  @Override
  long mostPerScrape() {
    return Long.MAX_VALUE;
  }

  @Override
  synchronized long add(Folded more, long from, long to) {
    Map<String, Total> next = new TreeMap<>();
    for (Total one : more.totals) {
      Total before = totals.get(one.slo.name());
      next.put(one.slo.name(), before == null ? one : one.after(before));
    }
    totals = next;
    return Math.min(to, Math.max(from, more.unfoldedFrom) - 1);
  }

  public synchronized void writeTo(Page page) {
    totals.forEach(
        (name, total) -> {
          page.counter(
              "slo_events", "The events that an objective is about.", total.events, "name", name);
          page.counter(
              "slo_bad_events", "Those that were slow or failed.", total.bad, "name", name);
          page.gauge(
              "slo_target_ratio",
              "The share that must be good.",
              total.slo.target().doubleValue(),
              "name",
              name);
        });
  }
}
