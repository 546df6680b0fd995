package dev.magpie.server.api.metrics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Slo;
import dev.magpie.protocol.SloStatus.Counts;
import dev.magpie.server.history.query.ViewAnswers;
import dev.magpie.server.history.views.Views;
import dev.magpie.summary.view.View;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Each objective's events, of all merchants, from the first scrape on. Thread-safe. */
public final class SloCounters extends RunningTotals<List<SloCounters.Total>> {
  /** It begins anew when its name is given to another view. */
  record Total(Slo.Listed slo, View view, long events, long bad) {
    Total after(Total before) {
      return view.equals(before.view)
          ? new Total(slo, view, before.events + events, before.bad + bad)
          : this;
    }
  }

  private Map<String, Total> totals = Map.of();

  public SloCounters(Supplier<Views> views) {
    super((from, to) -> read(views.get(), from, to));
  }

  private static CompletableFuture<List<Total>> read(Views views, long from, long to) {
    return views
        .catalog()
        .list()
        .thenApply(all -> all.stream().filter(one -> one.definition().objective() != null).toList())
        .thenCompose(
            slos ->
                slos.isEmpty()
                    ? completedFuture(List.<Total>of())
                    : views
                        .summaryOf(from, to, slos.stream().map(one -> one.views().get(0)).toList())
                        .thenApply(
                            kept ->
                                slos.stream()
                                    .map(
                                        one -> {
                                          View view = one.views().get(0);
                                          Counts found =
                                              ViewAnswers.countsOf(kept, view, "", from, to);
                                          return new Total(
                                              Slo.Listed.of(one.definition()),
                                              view,
                                              found.events(),
                                              found.bad());
                                        })
                                    .toList()));
  }

  @Override
  synchronized void add(List<Total> more) {
    Map<String, Total> next = new TreeMap<>();
    for (Total one : more) {
      Total before = totals.get(one.slo.name());
      next.put(one.slo.name(), before == null ? one : one.after(before));
    }
    totals = next;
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
