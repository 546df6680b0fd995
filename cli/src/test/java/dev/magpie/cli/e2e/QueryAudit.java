package dev.magpie.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.csv.EventCsv.Row;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.QueryAnswer;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Holds the answers of {@code /v1/query} for one range against the senders' receipts. */
record QueryAudit(Rig rig, long from, long to) {
  /** Without a filter, with each, and with all. */
  void checkFilters() throws Exception {
    Row like = rows(row -> true).get(0);
    Event event = like.event();
    Map<EventFilter, Predicate<Row>> filters =
        Map.of(
            EventFilter.ALL,
            row -> true,
            new EventFilter(event.region(), null, null, null, null),
            row -> row.event().region().equals(event.region()),
            new EventFilter(null, event.merchant(), null, null, null),
            row -> row.event().merchant().equals(event.merchant()),
            new EventFilter(null, null, like.source(), null, null),
            row -> row.source().equals(like.source()),
            new EventFilter(null, null, null, event.failed(), null),
            row -> row.event().failed() == event.failed(),
            new EventFilter(null, null, null, null, event.latencyUs()),
            row -> row.event().latencyUs() >= event.latencyUs());
    for (Map.Entry<EventFilter, Predicate<Row>> filter : filters.entrySet()) {
      check(filter.getKey().toParameters(), filter.getValue());
    }
    check(
        filters.keySet().stream().map(EventFilter::toParameters).collect(Collectors.joining()),
        filters.values().stream().reduce(Predicate::and).orElseThrow());
  }

  List<Row> rows(Predicate<Row> wanted) {
    return LongStream.rangeClosed(from, to)
        .boxed()
        .flatMap(window -> rig.receipts.rowsOf(window).entrySet().stream())
        .flatMap(row -> Collections.nCopies(row.getValue(), row.getKey()).stream())
        .filter(wanted)
        .toList();
  }

  private void check(String parameters, Predicate<Row> wanted) throws Exception {
    String path = "/v1/query?from=" + from + "&to=" + to + parameters;
    // On a stalled machine a takeover may outlast a query's patience, and the answer then says so.
    QueryAnswer answer =
        rig.readers()
            .read(
                node -> {
                  QueryAnswer read = Json.read(node.get(path), QueryAnswer.class);
                  if (!read.missing().isEmpty()) {
                    throw new IOException(path + " lacks " + read.missing());
                  }
                  return read;
                });
    List<Row> rows = rows(wanted);
    assertThat(answer.events()).as(path).isEqualTo(rows.size());
    assertThat(answer.failedEvents()).isEqualTo(count(rows, row -> row.event().failed()));
    for (WindowResult.Merchant one : answer.topMerchants()) {
      assertThat(count(rows, row -> row.event().merchant().equals(one.merchant())))
          .isBetween(one.lower(), one.upper());
    }
    for (QueryAnswer.Source one : answer.topSources()) {
      assertThat(count(rows, row -> row.source().equals(one.source())))
          .isBetween(one.lower(), one.upper());
    }
    answer.regions().forEach(region -> checkRegion(region, rows));

    Map<Long, Long> lateByWindow = lateEvents(wanted);
    assertThat(answer.lateEvents())
        .as(path)
        .isEqualTo(lateByWindow.values().stream().mapToLong(late -> late).sum());
    for (long window = from; window <= to; window++) {
      long judged = window;
      assertThat(
              answer.cutShort().stream()
                  .anyMatch(run -> run.from() <= judged && judged <= run.to()))
          .as("whether %s lists window %d", path, window)
          .isEqualTo(
              rig.sameOnEveryNode(window).cutShort()
                  || lateByWindow.getOrDefault(window, 0L) * 99 > onTimeIn(window, wanted));
    }
  }

  /** By their own window. The range reaches to the last window with events, so it has them all. */
  private Map<Long, Long> lateEvents(Predicate<Row> wanted) {
    Map<Long, Long> late = new HashMap<>();
    for (long window = from; window <= to; window++) {
      for (Map.Entry<Row, Integer> row : rig.receipts.rowsOf(window).entrySet()) {
        long own = ownWindowOf(row.getKey());
        if (from <= own && own < window && wanted.test(row.getKey())) {
          late.merge(own, (long) row.getValue(), Long::sum);
        }
      }
    }
    return late;
  }

  private long onTimeIn(long window, Predicate<Row> wanted) {
    return rig.receipts.rowsOf(window).entrySet().stream()
        .filter(row -> ownWindowOf(row.getKey()) == window && wanted.test(row.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private long ownWindowOf(Row row) {
    return rig.layout.windowOf(row.event().timeMs());
  }

  private static void checkRegion(WindowResult.Region region, List<Row> rows) {
    long[] sorted =
        rows.stream()
            .map(Row::event)
            .filter(event -> event.region().equals(region.region()))
            .mapToLong(Event::latencyUs)
            .sorted()
            .toArray();
    assertThat(region.events()).isEqualTo(sorted.length);
    for (WindowResult.Percentile one : region.percentiles()) {
      long rank = (Math.round(1000 * one.q()) * sorted.length + 999) / 1000;
      assertThat(sorted[(int) rank - 1]).isBetween(one.lowerUs(), one.upperUs());
    }
  }

  private static long count(List<Row> rows, Predicate<Row> wanted) {
    return rows.stream().filter(wanted).count();
  }
}
