package dev.magpie.server.api.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.magpie.protocol.Event;
import dev.magpie.protocol.LabelAttributes;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpanLabelsTest {
  private static final AttributeSchedule SCHEDULE =
      AttributeSchedule.NONE.extended(1L << 42, SpanAttributes.DEFAULT.keys());
  private static final LabelAttributes PAYMENTS =
      LabelAttributes.parse("network=card.network", "cents", "currency");
  private static final String REFUND =
      span(
          1,
          "http.route stringValue '/refunds'",
          "http.status_code intValue 500",
          "http.response.status_code intValue '402'");
  private static final String CALL =
      span(
          2,
          "rpc.grpc.status_code intValue 0",
          "service.version doubleValue 4.5",
          "http.route stringValue ''");

  /** Each attribute is its key, its type and its value. */
  private static String attributes(String... attributes) {
    return Stream.of(attributes)
        .map(one -> "{'key': '%s', 'value': {'%s': %s}}".formatted((Object[]) one.split(" ", 3)))
        .collect(joining(",", "'attributes': [", "]"));
  }

  /** With the id 0 it has none. */
  private static String span(int id, String... attributes) {
    return ("{'traceId': '01', 'spanId': '%016x', 'kind': 2, 'startTimeUnixNano': '1700000000001000000',"
            + " 'endTimeUnixNano': '1700000000006000000', 'status': {'code': %d}, %s}")
        .formatted(id, id % 2 * 2, attributes(attributes));
  }

  private static Export read(LabelAttributes labelled, String... spans) {
    String resource =
        attributes(
            "cloud.region stringValue 'eu'",
            "merchant.id stringValue 'm'",
            "service.instance.id stringValue 'a'",
            "service.version stringValue 'v42'",
            "currency stringValue 'USD'");
    String json =
        "{'resourceSpans': [{'scopeSpans': [{'spans': [%s]}], 'resource': {%s}}]}"
            .formatted(String.join(",", spans), resource);
    return Export.read(Encoding.JSON, json.replace('\'', '"').getBytes(UTF_8), SCHEDULE, labelled);
  }

  private static String describe(Event event) {
    return event.labels() + " " + event.amount() + event.unit() + (event.failed() ? " failed" : "");
  }

  private static List<String> eventsOf(Export export) {
    return export.takeBatches().stream()
        .flatMap(batch -> batch.events().stream())
        .map(SpanLabelsTest::describe)
        .toList();
  }

  @Test
  void theRouteTheStatusAndTheVersionAreLabelsByDefault() {
    Export export = read(LabelAttributes.DEFAULT, REFUND, CALL, span(0));

    assertThat(eventsOf(export))
        .containsExactly(
            "{endpoint=/refunds, status=402, version=v42} null failed",
            "{status=0, version=4.5} null",
            "{version=v42} null");
    assertThat(export.report().message()).isEmpty();
  }

  @Test
  void aBadLabelOrAmountIsToldOfAndCostsNoSpan() {
    Export export =
        read(
            PAYMENTS,
            span(2, "card.network stringValue 'visa'", "cents intValue 12900"),
            span(
                4, "card.network boolValue true", "cents intValue 5", "currency stringValue 'EUR'"),
            span(6, "card.network stringValue '" + "x".repeat(129) + "'", "cents doubleValue 1.5"),
            span(8, "cents intValue -1"),
            span(10, "cents intValue 1", "currency boolValue true"));

    assertThat(eventsOf(export))
        .containsExactly("{network=visa} 12900USD", "{} 5EUR", "{} null", "{} null", "{} null");
    assertThat(export.report().rejected()).isZero();
    assertThat(export.report().message())
        .startsWith("5 labels or amounts left out: labels.network must be");
  }

  @Test
  void aWholeDoubleIsThatIntegerAndTheNewerStatusOfRpcIsRead() {
    assertThat(
            eventsOf(
                read(PAYMENTS, span(2, "card.network doubleValue 402", "cents doubleValue 12"))))
        .containsExactly("{network=402} 12USD");
    assertThat(
            eventsOf(
                read(
                    LabelAttributes.DEFAULT, span(2, "rpc.response.status_code stringValue 'OK'"))))
        .containsExactly("{status=OK, version=v42} null");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void labelsThatOneBatchCannotHoldAreKeptInSeveralAndARetryWithoutThemAddsNothing(boolean hasIds) {
    String keys = "a=id,b=id,c=id,d=id,e=id,f=id,g=id,h=id";
    String[] spans =
        IntStream.range(1, 4001)
            .mapToObj(
                i ->
                    span(
                        hasIds ? i : 0, "id stringValue '%0128d'".formatted(i), "cents intValue 3"))
            .toArray(String[]::new);
    SpanGroups groups = new SpanGroups(1_700_000_000_010L, 20 << 20);

    groups.save(read(LabelAttributes.parse(keys, "cents", "currency"), spans));
    groups.save(read(LabelAttributes.NONE, spans));

    assertThat(groups.saved)
        .map(saved -> saved.event().labels().size() + " " + saved.event().amount())
        .hasSize(spans.length)
        .containsOnly("8 3");
  }

  @Test
  void aRetryCountsOnceWhateverLabelsItGetsAndItsNewNeighboursKeepTheirs() {
    SpanGroups groups = new SpanGroups(1_700_000_000_010L, 20 << 20);
    Export early = read(LabelAttributes.NONE, CALL, span(0));
    groups.save(early);
    groups.save(read(LabelAttributes.DEFAULT, CALL, REFUND, span(0)));
    groups.save(read(PAYMENTS, REFUND, CALL, span(0)));

    assertThat(groups.saved)
        .map(saved -> describe(saved.event()))
        .containsExactly(
            "{} null", "{} null", "{endpoint=/refunds, status=402, version=v42} null failed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http.route",
        "Endpoint=http.route",
        "a=",
        "a=b,",
        "a=x,b=x,c=x,d=x,e=x,f=x,g=x,h=x,i=x"
      })
  void aBadSettingIsRefusedByItsName(String labels) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LabelAttributes.parse(labels, "", ""))
        .withMessageStartingWith("otlp.labels ");
  }
}
