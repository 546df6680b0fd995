package dev.magpie.server.api.metrics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Slo;
import dev.magpie.protocol.SloStatus.Counts;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.history.query.ViewAnswers;
import dev.magpie.server.history.views.ViewCatalog.Defined;
import dev.magpie.server.history.views.Views;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Each objective's events, of all merchants, from the first scrape on. A window counts once it is
 * folded, however late that is, and so does a part of it that comes later still. Thread-safe.
 */
public final class SloCounters extends RunningTotals<SloCounters.Folded> {
  /** It begins anew when its name is given to another view. */
  record Total(Slo.Listed slo, View view, long events, long bad) {
    Total after(@Nullable Total before) {
      return before != null && view.equals(before.view)
          ? new Total(slo, view, before.events + events, before.bad + bad)
          : this;
    }
  }

  /**
   * What the windows {@code from} to {@code to} had when they were read, by name.
   *
   * @param isOwed some were folded without a group that is away, so they must be read again
   */
  record Counted(long from, long to, Map<String, Total> totals, boolean isOwed) {
    /** A second read has less if it is from an older word, or if the windows have expired. */
    Counted updatedBy(Counted now) {
      Map<String, Total> most = new TreeMap<>(totals);
      most.replaceAll(
          (name, old) -> {
            Total newer = now.totals.getOrDefault(name, old);
            return newer.view.equals(old.view) && newer.events > old.events ? newer : old;
          });
      return now.to < to ? this : new Counted(from, to, most, now.isOwed);
    }
  }

  /** The new windows as far as they are folded, and the earlier ones that were owed. */
  record Folded(Counted fresh, List<Counted> again) {}

  private final List<Counted> owed;
  private Map<String, Total> totals = Map.of();

  public SloCounters(Supplier<Views> views) {
    this(views, new CopyOnWriteArrayList<>());
  }

  private SloCounters(Supplier<Views> views, List<Counted> owed) {
    super((from, to) -> read(views.get(), from, to, List.copyOf(owed)));
    this.owed = owed;
  }

  private static CompletableFuture<Folded> read(
      Views views, long from, long to, List<Counted> owed) {
    return views
        .catalog()
        .confirmed()
        .thenApply(all -> all.stream().filter(one -> one.definition().objective() != null).toList())
        .thenCompose(
            slos ->
                read(views, slos, from, to)
                    .thenCombine(
                        Futures.valuesOf(
                            owed.stream()
                                .map(
                                    old ->
                                        read(views, slos, old.from, old.to)
                                            .thenApply(old::updatedBy)
                                            .exceptionally(unreadable -> old))
                                .toList()),
                        Folded::new));
  }

  private static CompletableFuture<Counted> read(
      Views views, List<Defined> slos, long from, long to) {
    return slos.isEmpty()
        ? completedFuture(new Counted(from, to, Map.of(), false))
        : views
            .summaryOf(from, to, slos.stream().map(SloCounters::viewOf).toList())
            .thenApply(kept -> countedOf(slos, kept, from, to));
  }

  private static View viewOf(Defined slo) {
    return slo.views().get(0);
  }

  /** All objectives are folded together, so the first stands for them. */
  private static Counted countedOf(List<Defined> slos, ViewSummaries kept, long from, long to) {
    Map<String, Total> totals = new TreeMap<>();
    for (Defined slo : slos) {
      Counts found = ViewAnswers.countsOf(kept, viewOf(slo), "", from, to);
      totals.put(
          slo.definition().name(),
          new Total(Slo.Listed.of(slo.definition()), viewOf(slo), found.events(), found.bad()));
    }
    long last = Math.min(to, Math.max(from, kept.unfoldedFrom(viewOf(slos.get(0)))) - 1);
    return new Counted(from, last, totals, kept.owed().stream().anyMatch(it -> it.from() <= last));
  }

  /** A range of any length is read from a few blocks. */
  @Override
  long mostPerScrape() {
    return Long.MAX_VALUE;
  }

  @Override
  synchronized long add(Folded more, long from, long to) {
    Counted fresh = more.fresh;
    totals = sumOf(fresh.totals, totals);
    for (int i = 0; i < more.again.size(); i++) {
      Counted now = more.again.get(i);
      Map<String, Total> before = owed.set(i, now).totals;
      totals.replaceAll((name, total) -> grown(total, before.get(name), now.totals.get(name)));
    }
    owed.removeIf(one -> !one.isOwed);
    if (fresh.isOwed) {
      boolean continues = !owed.isEmpty() && owed.get(owed.size() - 1).to + 1 == from;
      Counted last = continues ? owed.remove(owed.size() - 1) : null;
      owed.add(
          last == null
              ? fresh
              : new Counted(last.from, fresh.to, sumOf(fresh.totals, last.totals), true));
    }
    return fresh.to;
  }

  /** It has only the names of the newer. */
  private static Map<String, Total> sumOf(Map<String, Total> newer, Map<String, Total> older) {
    Map<String, Total> sum = new TreeMap<>(newer);
    sum.replaceAll((name, one) -> one.after(older.get(name)));
    return sum;
  }

  /** With what some windows have gained. */
  private static Total grown(Total total, @Nullable Total before, @Nullable Total now) {
    return before == null || now == null
        ? total
        : total.after(
            new Total(now.slo, now.view, now.events - before.events, now.bad - before.bad));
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
