package dev.magpie.server.api.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Collections2;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFlags;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which spans of an export in JSON count, and what is said of the others. */
class ExportTest {
  private static final AttributeSchedule ATTRIBUTES =
      AttributeSchedule.NONE.extended(1L << 42, SpanAttributes.DEFAULT.keys());
  private static final String REGION = "{'key': 'cloud.region', 'value': {'stringValue': 'eu'}}";
  private static final String FALLBACK =
      "{'key': 'merchant.id', 'value': {'stringValue': 'fallback'}}";
  private static final String GOOD = span(99, "good", "");
  private static final String CONNECTION =
      span(1, "m", "'status': {'code': 2}").replace("merchant.id", "peer");
  private static final int LOCAL = 0x101;
  private static final int REMOTE = 0x301;
  private static final int UNSTATED = 0;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'kind': 3, 'startTimeUnixNano': '11651379494838206464'             | NOT_SERVER
          'kind': 3, 'spanId': {}                                            | NOT_SERVER
          'startTimeUnixNano': '11651379494838206464'                        | BAD_TIMES
          'startTimeUnixNano': 1                                             | BAD_TIMES
          'endTimeUnixNano': '18446744073709551616'                          | MALFORMED
          'endTimeUnixNano': 1e999999999                                     | MALFORMED
          'endTimeUnixNano': 1700000000.25                                   | MALFORMED
          'endTimeUnixNano': '2023-11-14T22:13:20Z'                          | MALFORMED
          'endTimeUnixNano': {'low': 1, 'high': [2]}                         | MALFORMED
          'kind': 'server'                                                   | MALFORMED
          'spanId': 17                                                       | MALFORMED
          'attributes': {'merchant.id': 'm'}                                 | MALFORMED
          'attributes': [{'key': 'merchant.id', 'value': 'm'}]               | BAD_MERCHANT
          'attributes': [{'key': 'cloud.region', 'value': {'intValue': []}}] | BAD_REGION
          """)
  void anOddSpanIsLeftOutAndItsNeighboursCount(String fields, Omission reason) {
    Export export = read(GOOD, span(1, "odd", fields), span(2, "after", ""));

    assertThat(merchantsOf(export)).containsExactlyInAnyOrder("good", "after");
    assertThat(omittedOf(export)).isEqualTo(Map.of(reason, 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "7", "[{}]"})
  void aSpanThatIsNoObjectIsRejectedAlone(String span) {
    Export export = read(span, GOOD);

    assertThat(merchantsOf(export)).containsExactly("good");
    assertThat(export.report().message()).contains("1 rejected", "spans/0 must be an object");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'kind': 'SPAN_KIND_SERVER'",
        "'spanId': 'AAAAAAAAABE='",
        "'parentSpanId': 5, 'flags': 'sampled', 'traceState': {}",
        "'attributes': [7, {'key': 1}, {'key': 'other', 'value': 'bare'}]"
      })
  void anOddityThatLeavesTheEventClearCostsNothing(String fields) {
    Export export = read(span(1, "m", fields));

    assertThat(merchantsOf(export)).containsExactly("m");
    assertThat(export.report().message()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'doubleValue': 3000000001                        | is a double
          'arrayValue': {'values': [{'stringValue': 'a'}]} | is an array
          'boolValue': true                                | is a boolean
          """)
  void aMerchantOfAnotherTypeIsRejectedWithThatType(String value, String message) {
    String attributes = "'attributes': [{'key': 'merchant.id', 'value': {" + value + "}}]";

    assertThat(read(span(1, "m", attributes)).report().message())
        .contains("merchant.id " + message);
  }

  @Test
  void aBodyThatIsMadeOfFaultsIsRefused() {
    String attributes = "'attributes': [" + "7,".repeat(50_000) + "7]";

    assertThatThrownBy(() -> read(span(1, "m", attributes))).hasMessageContaining("malformed");
  }

  @Test
  void protobufsOwnNamesForTheFieldsAreRead() {
    String json =
        """
        {'resource_spans': [{'scope_spans': [{'spans': [
          {'span_id': '0b', 'kind': 2, 'start_time_unix_nano': 5, 'end_time_unix_nano': 9,
           'attributes': [{'key': 'merchant.id', 'value': {'int_value': 7}},
                          {'key': 'cloud.region', 'value': {'string_value': 'eu'}}]}]}]}]}""";

    assertThat(merchantsOf(parse(json))).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'resourceMetrics': []}",
        "{'resourceSpans': [{'librarySpans': [{'spans': [{}]}]}]}"
      })
  void anExportWhoseSpansCannotBeFoundGetsAWarning(String json) {
    assertThat(omittedOf(parse(json))).isEqualTo(Map.of(Omission.UNKNOWN_FIELDS, 1));
    assertThat(parse(json).report().message()).contains("no spans");
  }

  @ParameterizedTest
  @ValueSource(ints = {LOCAL, UNSTATED})
  void innerServerSpansWithoutAMerchantAreIgnoredAndNotRejected(int flags) {
    Export export =
        read(
            bare(span(4, "", under(3, flags))),
            span(3, "filter", under(2, flags) + ", 'kind': 1"),
            bare(span(2, "", under(1, flags))),
            span(1, "server", "'flags': " + flags));

    assertThat(merchantsOf(export)).containsExactly("server");
    assertThat(omittedOf(export)).containsEntry(Omission.NESTED, 2);
    assertThat(export.report().rejected()).isZero();
    assertThat(export.report().message()).contains("2 ignored").doesNotContain("doubtful");
  }

  @Test
  void aMerchantThatOnlyAnInnerSpanHasIsFound() {
    String outer = span(1, "", "").replace("merchant.id", "other");

    assertThat(merchantsOf(read(span(2, "inner", under(1, LOCAL)), outer)))
        .containsExactly("inner");
  }

  @ParameterizedTest
  @ValueSource(ints = {REMOTE, UNSTATED})
  void aServerSpanThatAnotherProcessCalledCounts(int flags) {
    assertThat(merchantsOf(read(span(2, "m", under(1, flags))))).containsExactly("m");
  }

  @Test
  void aServerSpanThatOnlyAnInternalSpanSurroundsCounts() {
    assertThat(merchantsOf(read(span(2, "m", under(1, LOCAL)), span(1, "", "'kind': 1"))))
        .containsExactly("m");
  }

  @Test
  void aSpanWhoseLocalParentIsNotInTheExportCounts() {
    Export export = read(span(3, "inner", under(2, LOCAL)), span(2, "outer", under(1, LOCAL)));

    assertThat(merchantsOf(export)).containsExactly("inner", "outer");
    assertThat(export.report().withLocalParent()).isEqualTo(2);
  }

  @Test
  void anInnerSpanIsSampledByItsOwnRate() {
    String rate =
        ", 'attributes': [{'key': 'SampleRate', 'value': {'intValue': 20}},"
            + " {'key': 'merchant.id', 'value': {'stringValue': 'm'}}]";

    assertThat(read(span(2, "m", under(1, LOCAL) + rate), span(1, "m", "")).report().message())
        .contains("1 sampled");
  }

  @Test
  void aProcessThatCallsItselfServesTwoRequests() {
    Export export =
        read(
            span(3, "second", under(2, UNSTATED)),
            span(2, "", under(1, UNSTATED) + ", 'kind': 3"),
            span(1, "first", ""));

    assertThat(merchantsOf(export)).containsExactlyInAnyOrder("first", "second");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'traceState': 'ot=th:f'                                         | true
          'traceState': 'ot=th:008'                                       | true
          'traceState': 'vendor=x, ot=rv:6e6d1a75832a2f;th:c,other=y'     | true
          'traceState': 'ot=p:3;r:10'                                     | true
          'attributes': [{'key': 'SampleRate', 'value': {'intValue': 20}}] | true
          'attributes': [{'key': 'SampleRate', 'value': {'intValue': 1}}] | false
          'attributes': [{'key': 'SampleRate', 'value': {'doubleValue': 1.5}}] | true
          'attributes': [{'key': 'SampleRate', 'value': {'doubleValue': 1.0}}] | false
          'attributes': [{'key': 'sampleRate', 'value': {'stringValue': '1e1'}}] | true
          'attributes': [{'key': 'SampleRate', 'value': {'stringValue': 'no'}}] | false
          'attributes': [{'key': 'sampler.param', 'value': {'doubleValue': 0.1}}] | true
          'attributes': [{'key': 'sampler.param', 'value': {'boolValue': true}}] | false
          'traceState': 'ot=th:0'                                         | false
          'traceState': 'ot=th:000;rv:6e6d1a75832a2f'                     | false
          'traceState': 'ot=p:0;r:10'                                     | false
          'traceState': 'robot=th:f,ot=rv:1,x=a;th:f'                     | false
          """)
  void aSpanIsSampledIfItStatesAProbabilityBelowOne(String fields, boolean sampled) {
    Export export = read(span(1, "m", fields), GOOD);

    assertThat(export.report().message().contains("1 sampled")).isEqualTo(sampled);
    assertThat(merchantsOf(export)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRateOnAResourceOrAScopeHoldsForItsSpans(boolean onResource) {
    String rate = "{'key': 'SampleRate', 'value': {'doubleValue': 10}}";
    String json =
        """
        {'resourceSpans': [{'resource': {'attributes': [%s, %s]}, 'scopeSpans': [
          {'spans': [%s]}, {'spans': [%s], 'scope': {'attributes': [%s]}}]}]}"""
            .formatted(
                REGION, onResource ? rate : "{}", GOOD, span(1, "m", ""), onResource ? "" : rate);

    assertThat(parse(json).report().message()).startsWith(onResource ? "2 sampled" : "1 sampled");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'instrumentationLibrarySpans': [{'spans': [S]}]                                 | 2 | 0
          'instrumentation_library_spans': [{'spans': [S]}], 'scopeSpans': []             | 2 | 0
          'instrumentationLibrarySpans': [{'spans': [S]}], 'scopeSpans': [{'spans': [S]}] | 2 | 1
          'spans': [S]                                                                    | 1 | 1
          'scopeSpans': [{'Spans': [S]}]                                                  | 1 | 1
          'scopeSpans': [S]                                                               | 1 | 1
          'scopeSpans': [{'scope': {'name': 'x'}, 'schemaUrl': 'u'}], 'schemaUrl': 'u'    | 1 | 0
          'scopeSpans': [{'spans': [S], 'future': 1}], 'future': 1                        | 2 | 0
          """)
  void spansInAnotherFieldAreReadOrReportedAlsoBesideUsualOnes(
      String entry, int events, int warnings) {
    String resource = "'resource': {'attributes': [" + REGION + "]}";
    Export export =
        parse(
            "{'resourceSpans': [{%s, 'scopeSpans': [{'spans': [%s]}]}, {%s, %s}]}"
                .formatted(
                    resource, GOOD, resource, entry.replace("[S]", "[" + span(1, "m", "") + "]")));

    assertThat(merchantsOf(export)).hasSize(events);
    assertThat(omittedOf(export).getOrDefault(Omission.UNKNOWN_FIELDS, 0)).isEqualTo(warnings);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'status': {'message': 'timeout', 'code': 2} | true
          'status': {'code': 'STATUS_CODE_ERROR'}     | true
          'status': {'code': 1}                       | false
          'status': {}                                | false
          """)
  void aSpanHasFailedIfItsStatusIsAnError(String fields, boolean failed) {
    assertThat(read(span(1, "m", fields)).takeBatches().get(0).events().get(0).failed())
        .isEqualTo(failed);
  }

  /** A process that samples as its caller says sends the same bytes as one that keeps all spans. */
  @ParameterizedTest
  @ValueSource(ints = {REMOTE, UNSTATED})
  void aCallersTraceStateMarksItsOwnSpanAsSampledAndChangesNoEvent(int flags) {
    String plain = span(1, "m", under(9, flags));
    String stated = span(1, "m", under(9, flags) + ", 'traceState': 'ot=th:8'");

    Batch batch = read(GOOD, stated).takeBatches().get(0);

    assertThat(batch.events()).isEqualTo(read(GOOD, plain).takeBatches().get(0).events());
    assertThat(List.of(batch.flagsOf(0), batch.flagsOf(1))).containsExactly(0, EventFlags.SAMPLED);
  }

  @Test
  void anInnerSpansRegionDoesNotChangeTheOuterOnes() {
    String inner = span(2, "us", under(1, LOCAL)).replace("merchant.id", "cloud.region");

    assertThat(read(inner, span(1, "m", "")).takeBatches().get(0).regions()).containsExactly("eu");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'endTimeUnixNano': 0",
        "'attributes': [{'key': 'merchant.id', 'value': {'boolValue': true}}]"
      })
  void aRequestCountsThoughItsOuterSpanIsOdd(String fields) {
    assertThat(merchantsOf(read(span(2, "m", under(1, LOCAL)), span(1, "m", fields))))
        .containsExactly("m");
  }

  @Test
  void spansThatAreEachOthersParentsBothCountAndOneIsSure() {
    Export export = read(span(2, "a", under(1, UNSTATED)), span(1, "b", under(2, UNSTATED)));

    assertThat(merchantsOf(export)).containsExactly("a", "b");
    assertThat(export.report().nestedWithoutFlags()).isOne();
  }

  @Test
  void aTraceStateIsBelievedIfTheTraceBeginsInTheExport() {
    String state = "'traceState': 'ot=th:8', ";
    Export export = read(span(2, "m", state + under(1, LOCAL)), span(1, "", state + "'kind': 1"));

    assertThat(export.report().message()).contains("1 sampled");
  }

  @Test
  void aTraceStateIsBelievedIfManyTracesHaveIt() {
    String one = span(2, "m", "'traceState': 'ot=th:8', " + under(1, REMOTE));
    String many =
        IntStream.range(10, 30)
            .mapToObj(trace -> one.replaceFirst("01", Integer.toString(trace)))
            .collect(Collectors.joining(","));

    assertThat(read(many).report().message()).startsWith("20 sampled");
    assertThat(read(many, GOOD).report().message()).startsWith("20 sampled");
  }

  @Test
  void aTraceStateInSmallExportsIsBelievedThoughTheProcessLatelyLackedIt() {
    String one = span(2, "m", "'traceState': 'ot=th:8', " + under(1, REMOTE));
    assertThat(read(one).report().message()).startsWith("1 sampled");

    read(GOOD);
    for (int trace = 10; trace < 25; trace++) {
      assertThat(read(one.replaceFirst("01", "" + trace)).report().message())
          .startsWith("1 sampled");
    }
    assertThat(read(one).report().message()).startsWith("1 sampled");
  }

  @Test
  void aHealthCheckWithoutAMerchantDoesNotHideSampling() {
    String one = span(2, "m", "'traceState': 'ot=th:8', " + under(1, REMOTE));

    assertThat(read(one, GOOD.replace("merchant.id", "probe")).report().message())
        .contains("1 sampled");
  }

  @Test
  void samplingIsSeenBesideARequestWithoutItsSign() {
    String one = span(2, "m", "'traceState': 'ot=th:8', " + under(1, REMOTE));

    assertThat(read(one, GOOD).report().message()).contains("1 sampled");
  }

  @Test
  void anInnerSpanWithoutARegionIsRejectedThoughItsOuterOneHasOne() {
    String outer = span(1, "eu", "").replace("merchant.id", "cloud.region");

    assertInAnyOrder(FALLBACK, "fallback", span(2, "real", under(1, LOCAL)), outer);
  }

  @Test
  void theResourcesMerchantCountsForTheOuterSpanBesideAnInnerSpansOwn() {
    String outer = bare(span(1, "", under(9, REMOTE)));
    String inner = span(2, "real", under(1, LOCAL));
    String resource = REGION + ", " + FALLBACK;

    assertInAnyOrder(resource, "fallback real?", outer, inner);
    assertInAnyOrder(
        resource, "fallback real? next?", outer, inner, span(3, "next", under(1, LOCAL)));
    assertInAnyOrder(resource, "own real?", span(1, "own", under(9, REMOTE)), inner);
  }

  @Test
  void theInnermostOfThreeSpansCountsForItsOwnMerchant() {
    assertInAnyOrder(
        REGION + ", " + FALLBACK,
        "real?",
        bare(span(1, "", under(9, LOCAL))),
        bare(span(2, "", under(1, LOCAL))),
        span(3, "real", under(2, LOCAL)));
  }

  /** The connection's span has failed, and its requests have not. */
  @ParameterizedTest
  @CsvSource({LOCAL + ", a?, a? b? c?", UNSTATED + ", a, a b c"})
  void aConnectionsSpanChangesNoneOfItsRequests(int flags, String ofOne, String ofThree) {
    String first = span(2, "a", under(1, flags));
    String second = span(3, "b", under(1, flags));

    assertInAnyOrder(REGION, ofOne, CONNECTION, first);
    assertInAnyOrder(REGION, ofThree, CONNECTION, first, second, span(4, "c", under(1, flags)));
  }

  /**
   * Each span is an export of its own, which is later sent again. An event is written as its
   * merchant, with a question mark if it is doubtful. None may have failed.
   */
  private void assertInAnyOrder(String resource, String events, String... spans) {
    String json =
        "{'resourceSpans': [{'scopeSpans': [{'spans': [%s]}], 'resource': {'attributes': [%s]}}]}";
    for (List<String> order : Collections2.permutations(List.of(spans))) {
      SpanGroups groups = new SpanGroups(read(GOOD).takeBatches().get(0).latestMs(), 20 << 20);
      for (int i = 0; i < 2 * spans.length; i++) {
        groups.save(parse(json.formatted(order.get(i % spans.length), resource)));
      }
      assertThat(groups.saved)
          .as("%s", order)
          .noneMatch(saved -> saved.event().failed())
          .map(saved -> saved.event().merchant() + (saved.doubtful() ? "?" : ""))
          .containsExactlyInAnyOrder(events.split(" "));
    }
  }

  private static String bare(String span) {
    return span.replace("merchant.id", "other");
  }

  @Test
  void aByteOrderMarkOrABareNanCostsNoSpan() {
    String json =
        """
        \uFEFF{'resourceSpans': [{'scopeSpans': [{'spans': [%s]}], 'resource': {'attributes': [
          %s, {'key': 'a', 'value': {'doubleValue': NaN}},
          {'key': 'b', 'value': {'doubleValue': -Infinity}}]}}]}""";

    assertThat(merchantsOf(parse(json.formatted(GOOD, REGION)))).containsExactly("good");
  }

  @Test
  @Tag("slow")
  void noShapeOfParentsAndNoHugeValueTakesLong() {
    for (byte huge = 0; huge < ExportFuzzer.HUGE_VALUES; huge++) {
      ExportFuzzer.fuzzerTestOneInput(new byte[] {0, huge, 0});
    }
    for (byte shape = 1; shape < ExportFuzzer.SHAPES; shape++) {
      ExportFuzzer.fuzzerTestOneInput(new byte[] {shape, -1, 0});
      ExportFuzzer.fuzzerTestOneInput(new byte[] {shape, -1, 2});
    }
  }

  private static String under(int parent, int flags) {
    return "'parentSpanId': '%016x', 'flags': %d".formatted(parent, flags);
  }

  /** The further fields come last, and so overrule the usual ones. */
  private static String span(int id, String merchant, String fields) {
    return String.format(
        "{'traceId': '01', 'spanId': '%016x', 'kind': 2, 'startTimeUnixNano': '1700000000001000000',"
            + " 'endTimeUnixNano': '1700000000006000000',"
            + " 'attributes': [{'key': 'merchant.id', 'value': {'stringValue': '%s'}}]%s}",
        id, merchant, fields.isEmpty() ? "" : ", " + fields);
  }

  private Export read(String... spans) {
    return parse(
        "{'resourceSpans': [{'resource': {'attributes': [%s]}, 'scopeSpans': [{'spans': [%s]}]}]}"
            .formatted(REGION, String.join(",", spans)));
  }

  private Export parse(String json) {
    return Export.read(Encoding.JSON, json.replace('\'', '"').getBytes(UTF_8), ATTRIBUTES);
  }

  private static List<String> merchantsOf(Export export) {
    return export.takeBatches().stream()
        .flatMap(batch -> batch.events().stream())
        .map(Event::merchant)
        .toList();
  }

  private static Map<Omission, Integer> omittedOf(Export export) {
    return export.report().omitted().entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().spans()));
  }
}
