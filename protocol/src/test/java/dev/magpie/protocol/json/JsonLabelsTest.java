package dev.magpie.protocol.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLabelsTest {
  private static final Event BARE = new Event(7, "m", "eu", 9);
  private static final String PLAIN =
      body(
          ",'labels':{'version':'v42','zone':'a'}",
          ",'labels':{'endpoint':'/a/{id}','status':402},'amount':12900,'unit':'USD'",
          "",
          ",'labels':{'endpoint':'/a/{id}','status':402},'amount':0",
          ",'unit':'EUR','amount':281474976710655,'labels':{ 'zone' : 'ü' }",
          ",'labels':{}",
          ",'labels':{ 'zone' : 'ü' }");

  /** The batch's own fields come after its events. */
  private static String body(String batchFields, String... eventFields) {
    String events =
        Stream.of(eventFields)
            .map(more -> "{'time_ms':7,'merchant':'m','region':'eu','latency_us':9" + more + "}")
            .collect(joining(","));
    return ("{'source':'a','session':'s','sequence':1,'events':["
            + events
            + "]"
            + batchFields
            + "}")
        .replace('\'', '"');
  }

  private static BatchJson.Parsed read(String body) {
    return BatchJson.read(body.getBytes(UTF_8));
  }

  private static List<String> ignoredIn(BatchJson.Parsed parsed) {
    return parsed.ignored().stream().map(one -> one.index() + " " + one.field()).toList();
  }

  @Test
  void anEventHasItsBatchsLabelsAndItsOwn() {
    Labels common = Labels.of(Map.of("version", "v42", "zone", "a"));
    Labels refund =
        Labels.of(Map.of("version", "v42", "zone", "a", "endpoint", "/a/{id}", "status", "402"));
    Labels moved = Labels.of(Map.of("version", "v42", "zone", "ü"));
    List<Event> expected =
        List.of(
            BARE.describedBy(refund, new Amount(12900, "USD")),
            BARE.describedBy(common, null),
            BARE.describedBy(refund, new Amount(0, "")),
            BARE.describedBy(moved, new Amount(Amount.LIMIT - 1, "EUR")),
            BARE.describedBy(common, null),
            BARE.describedBy(moved, null));

    assertThat(BatchJson.parseAny(PLAIN.getBytes(UTF_8)).events()).isEqualTo(expected);
    assertThat(PlainBatchJson.tryParse(PLAIN.getBytes(UTF_8)))
        .extracting(Batch::events)
        .isEqualTo(expected);
    assertThat(read(PLAIN).ignored()).isEmpty();
  }

  static Stream<Arguments> faults() {
    return Stream.of(
        Arguments.of("'labels':{'Bad':'x'}", "labels.Bad"),
        Arguments.of("'labels':{'':'x'}", "labels."),
        Arguments.of("'labels':{'" + "k".repeat(33) + "':'x'}", "labels." + "k".repeat(33)),
        Arguments.of("'labels':{'" + "k".repeat(5000) + "':'x'}", "labels."),
        Arguments.of("'labels':{'k':''}", "labels.k"),
        Arguments.of("'labels':{'k':'" + "é".repeat(65) + "'}", "labels.k"),
        Arguments.of("'labels':{'k':'" + "x".repeat(200_000) + "'}", "labels.k"),
        Arguments.of("'labels':{'k':" + "1".repeat(5000) + "}", "labels.k"),
        Arguments.of("'labels':{'k':'\\ud800'}", "labels.k"),
        Arguments.of("'labels':{'k':true}", "labels.k"),
        Arguments.of("'labels':{'k':null}", "labels.k"),
        Arguments.of("'labels':{'k':" + "[".repeat(99) + "]".repeat(99) + "}", "labels.k"),
        Arguments.of("'labels':['a','b']", "labels"),
        Arguments.of("'labels':'a'", "labels"),
        Arguments.of("'labels':{},'labels':{'a':'b'}", "labels"),
        Arguments.of("'amount':-1,'unit':'USD'", "amount"),
        Arguments.of("'amount':281474976710656", "amount"),
        Arguments.of("'amount':99999999999999999999", "amount"),
        Arguments.of("'amount':12.5", "amount"),
        Arguments.of("'amount':'12'", "amount"),
        Arguments.of("'amount':{'value':1}", "amount"),
        Arguments.of("'amount':1,'unit':840", "unit"),
        Arguments.of("'amount':1,'unit':'" + "x".repeat(129) + "'", "unit"),
        Arguments.of("'unit':'USD'", "unit"));
  }

  @ParameterizedTest(name = "[{index}] {1}")
  @MethodSource("faults")
  void aBadFieldIsReportedAndCostsNothingElse(String fields, String blamed) {
    BatchJson.Parsed parsed = read(body(",'labels':{'v':1.50}", ",'amount':null", "," + fields));

    Event kept = BARE.describedBy(Labels.of(Map.of("v", "1.50")), null);
    assertThat(parsed.batch().events()).containsExactly(kept, kept);
    assertThat(ignoredIn(parsed)).containsExactly("1 " + blamed);
  }

  @Test
  void aBadLabelOfTheBatchIsReportedForEachEvent() {
    BatchJson.Parsed parsed = read(body(",'labels':{'X':'1','a':'1','a':'2'}", "", ""));

    assertThat(ignoredIn(parsed))
        .containsExactly("0 labels.a", "0 labels.X", "1 labels.a", "1 labels.X");
    assertThat(parsed.batch().events())
        .containsOnly(BARE.describedBy(Labels.of(Map.of("a", "1")), null));
  }

  @Test
  void beyondEightLabelsTheBatchsStayAndThenTheFirstByKey() {
    BatchJson.Parsed parsed =
        read(
            body(
                ",'labels':{'t':1,'u':1,'v':1,'w':1,'x':1,'y':1,'z':1}",
                ",'labels':{'b':1,'a':1,'z':2}"));

    assertThat(parsed.batch().events().get(0).labels())
        .hasToString("{a=1, t=1, u=1, v=1, w=1, x=1, y=1, z=2}");
    assertThat(ignoredIn(parsed)).containsExactly("0 labels.b");
  }

  /** The last release skipped those fields, so its digest is that of the body without them. */
  @ParameterizedTest
  @ValueSource(strings = {"s", "stamped:raw:s"})
  void labelsDoNotChangeWhatARetryIsKnownBy(String session) {
    String named = "\"stamp_ms\":5,\"session\":\"" + session + "\"";
    Batch bare = read(body("", "", "", "", "", "", "").replace("\"session\":\"s\"", named)).batch();

    assertThat(read(PLAIN.replace("\"session\":\"s\"", named)).batch().retryInfo())
        .isEqualTo(bare.retryInfo());
  }

  @Test
  void labelsThatNoBatchCanHoldGetItRefusedAndLeaveItFitForAWithdrawal() {
    String common =
        IntStream.range(0, 7)
            .mapToObj(i -> "'k" + i + "':'" + "x".repeat(128) + "'")
            .collect(joining(","));
    String[] own =
        IntStream.range(0, 12_000)
            .mapToObj(i -> ",'labels':{'id':" + i + "}")
            .toArray(String[]::new);
    BatchJson.Parsed parsed = read(body(",'labels':{" + common + "}", own));

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(parsed::batch)
        .matches(refusal -> refusal.status() == Refusal.TOO_LARGE);
    assertThat(parsed.bare().events()).hasSize(12_000).containsOnly(BARE);
  }

  @Test
  void aWholeNumberIsOneLabelHoweverItIsWritten() {
    BatchJson.Parsed parsed =
        read(body("", ",'labels':{'s':402.0}", ",'labels':{'s':402e0}", ",'labels':{'s':'402.0'}"));

    assertThat(parsed.batch().events())
        .map(event -> event.labels().toString())
        .containsExactly("{s=402}", "{s=402}", "{s=402.0}");
    assertThat(Labels.of(Map.of("s", 402.0, "t", 1e7, "v", 1.5)))
        .hasToString("{s=402, t=10000000, v=1.5}");
  }

  @Test
  void badLabelsCostNoEventAndTheReceiptStaysSmall() {
    String[] own = Collections.nCopies(12_000, ",'labels':{'id':true}").toArray(String[]::new);
    BatchJson.Parsed parsed = read(body("", own));

    assertThat(parsed.batch().events()).hasSize(12_000).containsOnly(BARE);
    assertThat(parsed.ignored()).hasSize(Receipt.MAX_IGNORED);
    assertThat(parsed.ignoredUnlisted()).isEqualTo(2_000);
  }

  @Test
  void whateverTheQuickWayTakesOfADamagedBodyIsWhatTheGeneralOneReads() {
    List<String> pieces =
        List.of("", " ", "\\", "\"", ",", "0", "-", ".5", "}", "{", "A", "\"a\":1,");
    Random random = new Random(1);
    int taken = 0;
    for (int i = 0; i < 40_000; i++) {
      int at = random.nextInt(PLAIN.length());
      byte[] body =
          new StringBuilder(PLAIN)
              .replace(
                  at,
                  at + random.nextInt(random.nextInt(4) == 0 ? 40 : 2),
                  pieces.get(random.nextInt(pieces.size())))
              .toString()
              .getBytes(UTF_8);
      BatchJson.Parsed quick = PlainBatchJson.tryRead(body);
      if (quick != null) {
        BatchJson.Parsed general = BatchJson.readAny(body);
        assertThat(quick.batch().bytes()).isEqualTo(general.batch().bytes());
        assertThat(quick.ignored()).isEqualTo(general.ignored());
        taken++;
      }
    }
    assertThat(taken).isGreaterThan(4_000);
  }
}
