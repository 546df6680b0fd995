package dev.magpie.server.api.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each server span is judged alone, in whatever order and company it comes. An expected event is
 * written as its latency in milliseconds, with a question mark if it is doubtful.
 */
class NestedSpansTest {
  private static final long NOW_MS = (101_328L << 24) - 50;
  private static final AttributeSchedule ATTRIBUTES =
      AttributeSchedule.NONE.extended(1L << 42, SpanAttributes.DEFAULT.keys());
  private static final int INTERNAL = 1;
  private static final int CLIENT = 3;
  private static final int CALLER = 99;
  private static final int OWN_RUNS = 100;
  private static final int MANY = 400;
  private static final String MERCHANT =
      "{\"key\": \"merchant.id\", \"value\": {\"stringValue\": \"m\"}}";

  private SpanGroups groups = new SpanGroups(NOW_MS, 20 << 20);
  private String source = "api-1";
  private boolean statesFlags = true;
  private boolean merchantOnResource;
  private boolean resourcesDiffer;
  private int sent;
  private int traces;

  @ParameterizedTest
  @CsvSource({"api-1, true", "api-1, false", "'', true", "'', false"})
  void aMerchantOnTheOuterSpanAloneGivesOneSureEvent(String source, boolean statesFlags) {
    this.source = source;
    this.statesFlags = statesFlags;

    assertInAnyOrderAndCompany(
        "100", server(1, CALLER, 0, 100), span(INTERNAL, 2, 1, 1, 99), bare(server(3, 2, 2, 40)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"api-1", ""})
  void aSpanWithALocalParentTakesNoMerchantFromItsResource(String source) {
    this.source = source;
    merchantOnResource = true;

    assertInAnyOrderAndCompany(
        "100", server(1, CALLER, 0, 100), server(2, 1, 1, 99), server(3, 2, 2, 102));
  }

  @ParameterizedTest
  @ValueSource(strings = {"api-1", ""})
  void aSpanWithALocalParentAndAMerchantOfItsOwnIsDoubtful(String source) {
    this.source = source;
    String outer = server(1, CALLER, 0, 100);
    String inner = server(3, 2, 2, 40);

    assertInAnyOrderAndCompany("100 38?", outer, span(INTERNAL, 2, 1, 1, 99), inner);
    assertInAnyOrderAndCompany("100 38?", outer, inner);
    assertInAnyOrderAndCompany("100 98? 38?", outer, server(2, 1, 1, 99), inner);
    assertInAnyOrderAndCompany("38?", bare(outer), inner);
  }

  @ParameterizedTest
  @CsvSource({"api-1, true", "api-1, false", "'', true", "'', false"})
  void withoutFlagsAnInnerSpanIsDoubtfulIfItsExportShowsTheNesting(
      String source, boolean merchantOnResource) {
    this.source = source;
    this.merchantOnResource = merchantOnResource;
    statesFlags = false;
    List<String> spans =
        List.of(server(1, CALLER, 0, 100), span(INTERNAL, 2, 1, 1, 99), server(3, 2, 2, 40));

    for (List<String> order : Collections2.permutations(spans)) {
      String export = String.join(",", order);
      assertInAnyOrder("100 38?", export);
      assertThat(read(export).report().nestedWithoutFlags()).isOne();
      assertThat(read(export).report().message()).startsWith("1 doubtful");
    }
  }

  /** The inner span then has the bytes of a request that another process has sent. */
  @Test
  void withoutFlagsNestedSpansOfSeparateExportsCountAsTwoRequests() {
    statesFlags = false;
    String outer = server(1, CALLER, 0, 100);

    assertInAnyOrder("100 38", outer, server(3, 1, 2, 40));
    assertInAnyOrder("100 38", outer + "," + server(3, 2, 2, 40));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onceASourceIsKnownToNestWithoutFlagsASplitPairHasAtMostOneSureEvent(boolean isRoot) {
    statesFlags = false;
    send(inNewTrace(server(1, CALLER, 0, 9)) + "," + inLastTrace(server(2, 1, 1, 8)));
    groups.passMinutes(30);

    send(inNewTrace(server(2, 1, 1_800_002, 1_800_040)));
    send(inLastTrace(server(1, isRoot ? 0 : CALLER, 1_800_000, 1_800_100)));
    source = "api-2";
    send(unrelated(1_800_000));

    assertThat(savedEvents()).containsExactly("9", "7?", "38?", isRoot ? "100" : "100?", "1");
  }

  @Test
  void aSpanWithFewerLevelsBelowItThanItsSourceHasHadMayBeAMiddleOne() {
    statesFlags = false;
    send(String.join(",", server(1, CALLER, 0, 9), server(2, 1, 1, 8), server(3, 2, 2, 7)));
    send(server(6, 5, 2, 40) + "," + server(5, 4, 1, 99), server(4, 0, 0, 100));

    assertThat(savedEvents()).containsExactly("9", "7?", "5?", "38?", "98?", "100");
  }

  @Test
  void aSourceThatNamesTheMerchantOnlyOnTheOuterSpanStaysSure() {
    statesFlags = false;
    send(server(1, CALLER, 0, 9) + "," + bare(server(2, 1, 1, 8)), unrelated(20));

    assertThat(savedEvents()).containsExactly("9", "1");
  }

  @Test
  void aSourceThatHasNotNestedForADayIsSureAgain() {
    statesFlags = false;
    send(server(1, CALLER, 0, 9) + "," + server(2, 1, 1, 8));
    groups.passMinutes(24 * 60 + 3);
    send(unrelated((24 * 60 + 3) * 60_000L));

    assertThat(savedEvents()).containsExactly("9", "7?", "1");
  }

  @Test
  void withoutASourceOrFlagsOtherAttributesDoNotHideTheNesting() {
    source = "";
    statesFlags = false;
    resourcesDiffer = true;

    groups.save(read(server(1, CALLER, 0, 100), server(2, 1, 2, 40)));

    assertThat(savedEvents()).containsExactlyInAnyOrder("100", "38?");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void servicesWithoutASourceThatCallEachOtherOrThemselvesAreSure(boolean resourcesDiffer) {
    source = "";
    statesFlags = false;
    this.resourcesDiffer = resourcesDiffer;

    assertInAnyOrderAndCompany(
        "100 38", server(1, CALLER, 0, 100), span(CLIENT, 2, 1, 1, 99), server(3, 2, 2, 40));
  }

  @ParameterizedTest
  @CsvSource({"true, 98? 96?", "false, 98 96"})
  void allRequestsOfOneConnectionCount(boolean statesFlags, String events) {
    this.statesFlags = statesFlags;

    assertInAnyOrderAndCompany(
        events, span(INTERNAL, 1, CALLER, 0, 100), server(2, 1, 1, 99), server(3, 1, 2, 98));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void concurrentRequestsOfOneCallerAreSure(boolean statesFlags) {
    this.statesFlags = statesFlags;

    assertInAnyOrderAndCompany("98 96", server(2, CALLER, 1, 99), server(3, CALLER, 2, 98));
  }

  @ParameterizedTest
  @CsvSource({"30, 30 31 28? 29?", "100, 100 31 98? 29?"})
  void twoNestedRequestsOfOneTraceAreTwoSureEvents(long firstEndMs, String events) {
    assertInAnyOrderAndCompany(
        events,
        server(1, CALLER, 0, firstEndMs),
        server(2, 1, 1, firstEndMs - 1),
        server(3, CALLER, 40, 71),
        server(4, 3, 41, 70));
  }

  @ParameterizedTest
  @ValueSource(longs = {-86_400_000, -600_000, -5000, -150, -20, 20, 150, 5000, 600_000})
  void aStepOfTheClockBetweenNestedSpansChangesNothing(long stepMs) {
    String inner = server(2, 1, stepMs + 1, stepMs + 9);
    assertInAnyOrderAndCompany("10 8? 1", inner, server(1, CALLER, 0, 10), unrelated(stepMs + 12));

    statesFlags = false;
    assertInAnyOrder(
        "10 8?", server(2, 1, stepMs + 1, stepMs + 9) + "," + server(1, CALLER, 0, 10));
  }

  /** Each minute closes a window, and is a takeover. */
  @ParameterizedTest
  @CsvSource({"api-1, 1", "api-1, 5", "api-1, 9", "'', 1", "'', 5", "'', 9"})
  void nestedSpansThatComeMinutesApartAreJudgedAlike(String source, int minutes) {
    this.source = source;
    long endMs = minutes * 60_000L;
    List<String> spans =
        List.of(server(2, 1, 1, 9), server(3, 1, endMs - 7, endMs), server(1, CALLER, 0, endMs));

    for (List<String> order : Collections2.permutations(spans)) {
      groups = new SpanGroups(NOW_MS, 20 << 20);
      send(order.get(0));
      groups.passMinutes(minutes);
      send(order.get(1), order.get(2));
      assertThat(savedEvents()).as("%s", order).containsExactlyInAnyOrder("8?", "7?", "" + endMs);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"api-1", ""})
  void thousandsOfSpansMayLieBetweenTwoServerSpans(String source) {
    this.source = source;
    statesFlags = false;
    String between =
        IntStream.range(200, 3000)
            .mapToObj(id -> span(INTERNAL, id, id - 1, 1, 99))
            .collect(Collectors.joining(","));

    assertInAnyOrder(
        "100 96?", server(3000, 2999, 2, 98) + "," + between + "," + server(199, CALLER, 0, 100));
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "false, 600000"})
  void newRequestsOfABusySourceNeedNoEntryOfTheLog(boolean statesFlags, long aheadMs) {
    this.statesFlags = statesFlags;
    for (int minute = 0; minute < 8; minute++) {
      send(manyUnrelated(aheadMs + minute * 60_000L));
      groups.passMinutes(1);
    }
    assertThat(savedEvents()).hasSize(8 * MANY).containsOnly("1");
    assertThat(groups.scannedEntries()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void longRequestsNeedNoEntryOfTheLog(boolean statesFlags) {
    this.statesFlags = statesFlags;
    groups = new SpanGroups(NOW_MS, 20 << 20, OWN_RUNS);
    for (long endMs = 0; endMs < 50_000; endMs += 1000) {
      send(inNewTrace(server(7, CALLER, endMs - 300_000, endMs)));
    }
    assertThat(savedEvents()).hasSize(50).containsOnly("300000");
    assertThat(groups.scannedEntries()).isZero();
  }

  @Test
  void requestsOfManyQuietConnectionsAreDoubtfulWithoutAnyRead() {
    groups = new SpanGroups(NOW_MS, 20 << 20, OWN_RUNS);
    IntStream.range(0, 100).forEach(i -> send(inNewTrace(server(2, 1, 10L * i, 10L * i + 5))));
    traces = 0;
    send(copiesOf(server(3, 1, 30_000, 30_005), 100));

    assertThat(savedEvents()).hasSize(200).containsOnly("5?");
    assertThat(groups.scannedEntries()).isZero();
  }

  @Test
  void aHostThatIsAheadPutsNoOtherHostsRequestsInDoubt() {
    source = "";
    statesFlags = false;
    IntStream.range(0, 30).forEach(i -> send(manyUnrelated(600_000)));
    groups.passMinutes(9);
    send(manyUnrelated(540_000));

    assertThat(savedEvents()).hasSize(31 * MANY).containsOnly("1");
  }

  @ParameterizedTest
  @CsvSource({"api-1, 100, 500", "'', 100, 500", "'', 1, 500", "'', 1, 1500"})
  void aRegroupedRetryIsKnownInALongTrace(String source, int stride, long pauseMs) {
    this.source = source;
    groups = new SpanGroups(NOW_MS, 20 << 20, stride);
    String[] inner = new String[60];
    for (int i = 0; i < inner.length; i++) {
      inner[i] = server(160 + i, 100 + i, pauseMs * i + 1, pauseMs * i + 8);
      send(inner[i] + "," + server(100 + i, CALLER, pauseMs * i, pauseMs * i + 9));
    }
    send(inner);

    assertThat(savedEvents()).hasSize(2 * inner.length);
  }

  /** Tries each order of the spans, with each choice of the places where an export ends. */
  private void assertInAnyOrderAndCompany(String events, String... spans) {
    for (List<String> order : Collections2.permutations(List.of(spans))) {
      for (int cuts = 0; cuts < 1 << (spans.length - 1); cuts++) {
        StringBuilder all = new StringBuilder(order.get(0));
        for (int i = 1; i < spans.length; i++) {
          all.append((cuts >> (i - 1) & 1) == 0 ? ',' : '|').append(order.get(i));
        }
        assertCounts(events, all.toString().split("\\|"), spans);
      }
    }
  }

  private void assertInAnyOrder(String events, String... exports) {
    for (List<String> order : Collections2.permutations(List.of(exports))) {
      assertCounts(events, order.toArray(String[]::new), exports);
    }
  }

  private void assertCounts(String events, String[] exports, String[] retries) {
    groups = new SpanGroups(NOW_MS, 20 << 20);
    send(exports);
    groups.takeOver();
    send(retries);
    assertThat(savedEvents())
        .as("%s", Arrays.asList(exports))
        .containsExactlyInAnyOrder(events.split(" "));
  }

  private List<String> savedEvents() {
    return groups.saved.stream()
        .map(saved -> saved.event().latencyUs() / 1000 + (saved.doubtful() ? "?" : ""))
        .toList();
  }

  private void send(String... exports) {
    Arrays.stream(exports).forEach(spans -> groups.save(read(spans)));
  }

  /** Each list of spans gets a resource of its own. */
  private Export read(String... lists) {
    String resource =
        """
        {"scopeSpans": [{"spans": [%s]}], "resource": {"attributes": [%s,
          {"key": "cloud.region", "value": {"stringValue": "eu"}},
          {"key": "service.name", "value": {"intValue": %d}},
          {"key": "service.instance.id", "value": {"stringValue": "%s"}}]}}""";
    String json =
        Arrays.stream(lists)
            .map(
                spans ->
                    resource.formatted(
                        spans,
                        merchantOnResource ? MERCHANT : "{}",
                        resourcesDiffer ? sent++ : 0,
                        source))
            .collect(Collectors.joining(",", "{\"resourceSpans\": [", "]}"));
    return Export.read(Encoding.JSON, json.getBytes(UTF_8), ATTRIBUTES);
  }

  private String unrelated(long endMs) {
    return inNewTrace(server(7, CALLER, endMs - 1, endMs));
  }

  private String manyUnrelated(long endMs) {
    return copiesOf(server(7, CALLER, endMs - 1, endMs), MANY);
  }

  private String copiesOf(String span, int copies) {
    return Stream.generate(() -> inNewTrace(span)).limit(copies).collect(Collectors.joining(","));
  }

  private String inNewTrace(String span) {
    return span.replaceFirst("01", HexFormat.of().toHexDigits(++traces));
  }

  private String inLastTrace(String span) {
    return span.replaceFirst("01", HexFormat.of().toHexDigits(traces));
  }

  private static String bare(String span) {
    return span.replace(MERCHANT, "");
  }

  private String server(int id, int parent, long startMs, long endMs) {
    return span(Span.SERVER, id, parent, startMs, endMs);
  }

  private String span(int kind, int id, int parent, long startMs, long endMs) {
    int flags = !statesFlags ? 0 : parent == CALLER ? 0x301 : 0x101;
    return """
        {"traceId": "01", "spanId": "%04x", "parentSpanId": "%04x", "kind": %d, "flags": %d,
         "startTimeUnixNano": %d000000, "endTimeUnixNano": %d000000, "attributes": [%s]}"""
        .formatted(
            id,
            parent,
            kind,
            flags,
            NOW_MS + startMs,
            NOW_MS + endMs,
            merchantOnResource ? "" : MERCHANT);
  }
}
