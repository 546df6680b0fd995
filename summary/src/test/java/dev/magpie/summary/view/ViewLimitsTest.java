package dev.magpie.summary.view;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.magpie.summary.ShardSet;
import dev.magpie.summary.latency.CountBounds;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What happens at the stated limits, and beyond them. */
class ViewLimitsTest {
  private static final Selection BY_ENDPOINT = Selection.of("endpoint");
  private static final long MAX_AMOUNT = (1L << 48) - 1;

  @Test
  void aTableIsExactUpToItsLimitAndThenDropsItsLightestRow() {
    List<Request> events = new ArrayList<>(many(3 * 1024, i -> endpoint(i % 1024)));
    check(Columns.summarize(events, View.LABELS), BY_ENDPOINT, events, true);

    events.add(0, endpoint(5000));
    Breakdown answer = check(Columns.summarize(events, View.LABELS), BY_ENDPOINT, events, false);
    assertThat(answer.rows()).hasSize(1024).allMatch(row -> row.events().upper() == 3);
    assertThat(answer.unlistedUpper()).isEqualTo(1);
    assertThat(answer.events()).isEqualTo(new CountBounds(3073, 3073));
  }

  @Test
  void aRequestIdTakesBoundedMemoryAndSpoilsNoOtherLabel() {
    List<Request> events =
        many(
            60_000,
            i ->
                Request.of(Map.of("endpoint", "/" + i / 60, "id", i % 50 == 0 ? "-" : "r" + i), i)
                    .paying(i, "USD"));
    ViewSummaries part = recordWithin(9 << 20, events);

    check(part, BY_ENDPOINT, events, true);
    Breakdown ids = check(part, Selection.of("id"), events, false);
    assertThat(ids.rows().get(0).events()).isEqualTo(new CountBounds(1200, 1200));
    assertThat(ids.unlistedUpper()).isLessThanOrEqualTo(events.size() / View.DEFAULT_ROWS);
  }

  @Test
  void aMergeOfManyFullPartsKeepsItsBoundsAndTheHeavyRow() {
    List<Request> events =
        many(60_000, i -> i % 100 == 0 ? endpoint(7) : endpoint(i / 2 % 12_000).paying(i, "USD"));
    List<ViewSummaries> parts = new ArrayList<>();
    for (int window = 0; window < 30; window++) {
      ViewRecorder recorder = new ViewRecorder(List.of(View.LABELS));
      recorder.add(Columns.of(events.subList(2000 * window, 2000 * (window + 1))));
      parts.add(recorder.summarize(window, ShardSet.of(0), 1));
    }
    Breakdown answer =
        ViewSummaries.merge(parts).breakdown(View.LABELS, BY_ENDPOINT, 0, 29, ExactCount.QS);

    assertThat(parts.stream().mapToLong(ViewSummaries::heapBytes).sum()).isGreaterThan(600 << 10);
    ExactCount.check(answer, View.LABELS, BY_ENDPOINT, events, false);
    assertThat(answer.rows().get(0).events()).isEqualTo(new CountBounds(606, 606));
    assertThat(answer.unlistedUpper()).isLessThanOrEqualTo(events.size() / View.DEFAULT_ROWS);
  }

  @Test
  void requestIdsLeaveNoRowsBehind() {
    List<Request> events = many(2000, i -> Request.of(Map.of("id", "r" + i), 5));
    assertThat(Columns.summarize(events, View.LABELS).toBytes()).hasSizeLessThan(100);
  }

  @Test
  void thousandsOfKeysSpoilNoLabelThatIsMoreFrequentThanThey() {
    List<Request> events =
        many(40_000, i -> i % 200 == 0 ? endpoint(i % 7) : Request.of(Map.of("k" + i, "x"), i));
    ViewSummaries part = recordWithin(12 << 20, events);

    check(part, BY_ENDPOINT, events, true);
    assertThat(check(part, Selection.of("k1"), events, false).unlistedUpper()).isBetween(1L, 20L);
  }

  @Test
  void labelsThatOverfillTheViewLoseTheirLightRowsAndSpoilNoSmallLabel() {
    List<String> wide = List.of("a", "b", "c", "d", "e", "f", "g");
    List<Request> events =
        many(
            24_000,
            i -> {
              Map<String, String> labels = new HashMap<>();
              wide.forEach(key -> labels.put(key, i % 6000 < 2000 ? "busy" : "v" + i % 1000));
              if (i % 2 == 0) {
                labels.put("endpoint", "/" + i % 140);
              }
              return Request.of(labels, i / 1000 % 2 == 0 ? 1 : 1L << 39).paying(i, "USD");
            });
    ViewSummaries part = Columns.summarize(events, View.LABELS);

    Tally root = part.find(View.LABELS).orElseThrow().root(View.DEFAULT_ROWS, 1);
    assertThat(root.children().values().stream().mapToLong(Tally::heapBytes).sum())
        .isLessThanOrEqualTo(16 << 20);
    check(part, BY_ENDPOINT, events, true);
    for (String key : wide) {
      Breakdown answer = check(part, Selection.of(key), events, false);
      assertThat(answer.events()).as(key).isEqualTo(new CountBounds(24_000, 24_000));
      assertThat(answer.rows().get(0).events()).isEqualTo(new CountBounds(8000, 8000));
      assertThat(answer.unlistedUpper()).isLessThanOrEqualTo(events.size() / 400);
    }
  }

  @Test
  void thousandsOfUnitsSpoilNoRowAndNoFrequentUnit() {
    List<Request> events =
        many(40_000, i -> endpoint(i % 7).paying(100, i % 2 == 0 ? "USD" : "u" + i));
    Breakdown answer = check(recordWithin(6 << 20, events), BY_ENDPOINT, events, false);

    assertThat(answer.rows()).hasSize(7);
    for (Breakdown.Row row : answer.rows()) {
      assertThat(row.events().lower()).isEqualTo(row.events().upper());
      assertThat(row.amounts()).hasSizeLessThanOrEqualTo(View.MAX_UNITS);
      assertThat(row.amounts().get(0).unit()).isEqualTo("USD");
      assertThat(row.amounts().get(0).sum().lower()).isEqualTo(row.amounts().get(0).sum().upper());
    }
  }

  @Test
  void anAmountThatNamesNoUnitIsStillSummed() {
    List<Request> events =
        many(900, i -> i % 3 == 0 ? endpoint(1) : endpoint(1).paying(5, i % 3 == 1 ? "" : "USD"));
    ViewRecorder recorder = new ViewRecorder(List.of(View.LABELS));
    recorder.add(Columns.of(events.subList(0, 450)));
    recorder.dropCaches();
    recorder.add(Columns.of(events.subList(450, 900)));
    Breakdown answer = check(recorder.summarize(0, ShardSet.of(0), 1), BY_ENDPOINT, events, true);

    assertThat(answer.rows().get(0).amounts())
        .extracting(Breakdown.Amounts::unit, one -> one.sum().lower().intValue())
        .containsExactly(tuple("", 1500), tuple("USD", 1500));
  }

  @Test
  void sumsPassTwoToTheSixtyFour() {
    Request paid = endpoint(1).paying(MAX_AMOUNT, "IDR");
    List<Request> events = many(150_000, i -> i % 2 == 0 ? paid : paid.failing());
    ViewSummaries part = recordWithin(1 << 20, events);
    Breakdown answer = check(ViewSummaries.fromBytes(part.toBytes()), BY_ENDPOINT, events, true);

    assertThat(answer.rows().get(0).amounts().get(0).failedSum().lower())
        .isGreaterThan(BigInteger.ONE.shiftLeft(64));
  }

  @Test
  void anObjectiveIsExactForTenThousandMerchantsAmongMore() {
    Set<String> listed = IntStream.range(0, 10_000).mapToObj(i -> "m" + 2 * i).collect(toSet());
    View view = View.fromBytes(View.objective(Map.of(), 300, listed).toBytes());
    List<Request> events =
        many(
            30_000,
            i -> {
              Request event = Request.of(Map.of(), 299 + i % 3).by("m" + i % 20_002);
              return i % 7 == 0 ? event.failing() : event;
            });
    Breakdown answer = Columns.summarize(events, view).breakdown(view, view.selection(), 0, 0);

    ExactCount.check(answer, view, view.selection(), events, true);
    assertThat(answer.rows()).hasSize(10_000);
  }

  @Test
  void eventsWithoutLabelsLeaveTheBuiltInViewUntouched() {
    ViewRecorder recorder = new ViewRecorder(List.of(View.LABELS));
    long idle = recorder.heapBytes();
    recorder.add(Columns.of(Collections.nCopies(1000, Request.of(Map.of(), 5).paying(1, "USD"))));

    assertThat(recorder.heapBytes()).isEqualTo(idle).isLessThan(4096);
    assertThat(recorder.summarize(0, ShardSet.of(0), 1).toBytes()).hasSizeLessThan(50);
  }

  @Test
  void eventsWithoutAnyOfAViewsKeysTakeNoRow() {
    View view = View.of(Selection.of("endpoint", "status"));
    List<Request> events = many(1029, i -> i < 1024 ? endpoint(i) : Request.of(Map.of(), 5));
    Breakdown answer = Columns.summarize(events, view).breakdown(view, view.selection(), 0, 0);

    assertThat(answer.rows()).hasSize(1024).allMatch(row -> row.events().upper() == 1);
    assertThat(answer.unlistedUpper()).isZero();
  }

  @Test
  void wideViewsKeepToTheirRoomAndCostTheOthersNothing() {
    View objective = View.objective(Map.of(), 300);
    View narrow = View.of(Selection.of("status"));
    List<View> views = new ArrayList<>(List.of(objective, narrow, View.LABELS));
    List<View> wide =
        List.of(
            View.of(Selection.of("merchant")),
            View.of(Selection.of("merchant", "status")),
            View.of(Selection.of("merchant", "status", "region")));
    views.addAll(wide);
    List<Request> events = many(60_000, ViewLimitsTest::amongManyMerchants);
    ViewRecorder recorder = new ViewRecorder(views, 1 << 20);
    for (int from = 0; from < events.size(); from += 250) {
      recorder.add(Columns.of(events.subList(from, from + 250)));
      assertThat(recorder.heapBytes()).isLessThan((1 << 20) + 4096);
    }
    ViewSummaries part = recorder.summarize(0, ShardSet.of(0), 1);

    check(part, Selection.of("status"), events, true);
    for (View view : views.stream().filter(one -> !one.equals(View.LABELS)).toList()) {
      Breakdown answer = part.breakdown(view, view.selection(), 0, 0, ExactCount.QS);
      ExactCount.check(answer, view, view.selection(), events, !wide.contains(view));
      assertThat(answer.events()).isEqualTo(new CountBounds(60_000, 60_000));
      assertThat(answer.rows().get(0).events().lower()).isGreaterThanOrEqualTo(4000);
      assertThat(answer.unlistedUpper()).isLessThan(600);
    }
  }

  @Test
  void summariesThatAreTooLargeLoseLightRowsAndNeverAWindowOrAListedMerchant() {
    Set<String> listed = IntStream.range(0, 10_000).mapToObj(i -> "m" + i).collect(toSet());
    View objective = View.objective(Map.of(), 300, listed);
    View wide = View.of(Selection.of("merchant", "status"));
    List<Request> events = many(60_000, ViewLimitsTest::amongManyMerchants);
    List<ViewSummaries> windows = new ArrayList<>();
    for (int window = 0; window < 2; window++) {
      ViewRecorder recorder = new ViewRecorder(List.of(objective, wide));
      recorder.add(Columns.of(events.subList(30_000 * window, 30_000 * (window + 1))));
      windows.add(recorder.summarize(window, ShardSet.of(0), 1));
    }
    ViewSummaries ample = ViewSummaries.merge(windows);

    for (ViewSummaries small : List.of(ample.within(1000), ViewSummaries.merge(windows, 100_000))) {
      assertThat(small.only(List.of(wide)).heapBytes())
          .isLessThan(ample.only(List.of(wide)).heapBytes() * 3 / 4);
      for (View view : List.of(objective, wide)) {
        Breakdown answer = small.breakdown(view, view.selection(), 0, 1, ExactCount.QS);
        ExactCount.check(answer, view, view.selection(), events, view.isObjective());
        assertThat(answer.gaps()).isEmpty();
      }
    }
  }

  @Test
  void oneLabelOfManyStaysExactInAMergeWithRoomOnlyForIt() {
    List<Request> events =
        many(
            12_000,
            i -> Request.of(Map.of("a", "v" + i % 999, "b", "v" + i % 998, "c", "v" + i % 997), i));
    List<ViewSummaries> windows = new ArrayList<>();
    for (int window = 0; window < 2; window++) {
      ViewRecorder recorder = new ViewRecorder(List.of(View.LABELS));
      recorder.add(Columns.of(events.subList(6000 * window, 6000 * (window + 1))));
      windows.add(recorder.summarize(window, ShardSet.of(0), 1).onlyLabel("b"));
    }
    Selection byB = Selection.of("b");
    Breakdown answer =
        ViewSummaries.merge(windows, 3 << 19).breakdown(View.LABELS, byB, 0, 1, ExactCount.QS);

    ExactCount.check(answer, View.LABELS, byB, events, true);
  }

  /** A fifth are of one merchant, a fifth of 700, and the rest of 30,000. */
  private static Request amongManyMerchants(int i) {
    int merchant = i % 5 == 0 ? 0 : i % 5 == 1 ? i % 700 : i * 7919 % 30_011;
    Request event = Request.of(Map.of("status", "s" + i % 3), i % 9000).by("m" + merchant);
    return (i % 11 == 0 ? event.failing() : event).paying(i, "USD");
  }

  private static ViewSummaries recordWithin(long bytes, List<Request> events) {
    ViewRecorder recorder = new ViewRecorder(List.of(View.LABELS));
    for (int from = 0; from < events.size(); from += 250) {
      recorder.add(Columns.of(events.subList(from, from + 250)));
      assertThat(recorder.heapBytes()).isLessThan(bytes);
    }
    return recorder.summarize(0, ShardSet.of(0), 1);
  }

  private static Breakdown check(
      ViewSummaries part, Selection question, List<Request> events, boolean exact) {
    Breakdown answer = part.breakdown(View.LABELS, question, 0, 0, ExactCount.QS);
    ExactCount.check(answer, View.LABELS, question, events, exact);
    return answer;
  }

  private static Request endpoint(int number) {
    return Request.of(Map.of("endpoint", "/" + number), 1000L * number);
  }

  private static List<Request> many(int count, IntFunction<Request> event) {
    return IntStream.range(0, count).mapToObj(event).toList();
  }
}
