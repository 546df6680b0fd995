package dev.magpie.lab.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Fold;
import dev.magpie.protocol.WindowResult.Merchant;
import dev.magpie.protocol.WindowResult.Percentile;
import dev.magpie.protocol.WindowResult.Region;
import dev.magpie.protocol.WindowResult.Tree;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Merchant mN has N events for N up to 120, and the 7,260 latencies are 1, 2, 3 and so on. */
class ResultCheckerTest {
  private static final Layout LAYOUT = Layout.of(1000, 256, 16);
  private static final Fold FOLD = new Fold(new Tree("flat", 1), new Tree("chain", 255));

  private final ExactTally truth = new ExactTally();
  private final ObjectNode result;

  ResultCheckerTest() {
    List<Merchant> top = new ArrayList<>();
    for (int n = 120; n >= 1; n--) {
      for (int i = 0; i < n; i++) {
        truth.add(new Event(7000, "m" + n, "eu", truth.events() + 1), n == 3);
      }
      top.add(new Merchant("m" + n, n, n, n, true));
    }
    List<Percentile> percentiles =
        List.of(
            new Percentile(0.5, 3630, 3630, 3630),
            new Percentile(0.99, 7188, 7188, 7188),
            new Percentile(0.999, 7253, 7253, 7253));
    List<Region> regions = List.of(new Region("eu", 7260, percentiles));
    result =
        Json.MAPPER.valueToTree(
            new WindowResult(
                7,
                7000,
                8000,
                "complete",
                List.of(),
                false,
                7260,
                3,
                0,
                0,
                null,
                top.subList(0, 100),
                20,
                regions,
                FOLD));
  }

  @Test
  void anExactResultHolds() {
    assertThat(check()).isEqualTo(new Verdict(7, true, 7260, List.of(), 100, 0, 0));
  }

  @Test
  void anEmptyWindowHolds() {
    WindowResult empty =
        new WindowResult(
            7,
            7000,
            8000,
            "complete",
            List.of(),
            false,
            0,
            0,
            0,
            0,
            null,
            List.of(),
            0,
            List.of(),
            FOLD);
    assertThat(ResultChecker.check(LAYOUT, empty, new ExactTally()).violations()).isEmpty();
  }

  @Test
  void theSourcesThatReportedAreCounted() throws IOException {
    truth.addSource("a");
    truth.addSource("b");
    edit("", "{'sources':{'reporting':2,'behind':5}}");
    assertThat(check().violations()).isEmpty();
    edit("", "{'sources':{'reporting':3,'behind':0}}");
    assertThat(check().violations()).containsExactly("sources.reporting is 3, not 2");
  }

  @Test
  void noMerchantMayBeCertainBesideASampledSpan() {
    BatchBuilder builder = new BatchBuilder();
    builder.add(new Event(7000, "m1", "eu", 1));
    builder.flagLast(EventFlags.SAMPLED);
    Batch batch = Batch.parse(builder.toBytes(new BatchId("a", "s", 0), 0));
    Batch.Cursor span = batch.cursor();
    span.next();
    truth.add(batch, span, false);

    assertThat(check().violations())
        .anyMatch(violation -> violation.contains("sampled_events is 0"))
        .anyMatch(violation -> violation.contains("is certain, but some events are sampled"));
  }

  @Test
  void wideBoundsHoldAndAreMeasured() throws IOException {
    edit("/top_merchants/0", "{'lower':90,'upper':150}");
    edit("/regions/0/percentiles/0", "{'upper_us':3993}");
    edit("", "{'status':'partial','missing_shards':[0,255]}");
    assertThat(check()).isEqualTo(new Verdict(7, false, 7260, List.of(), 100, 0.5, 0.1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ""| {'events':7261} | events is 7261
          ""| {'redated_events':0} | redated_events is 0
          ""| {'sampled_events':1} | sampled_events is 1
          ""| {'failed_events':1} | failed_events is 1
          /regions/0 | {'failed_events':1} | eu: failed_events is 1
          ""| {'start_ms':6000} | start_ms
          ""| {'end_ms':7999} | end_ms
          ""| {'status':'partial'} | status is partial
          ""| {'missing_shards':[4]} | status is complete
          ""| {'status':'partial','missing_shards':[256]} | not a set of shards
          ""| {'status':'partial','missing_shards':[4,4]} | not a set of shards
          ""| {'unlisted_upper':19} | unlisted_upper is 19
          ""| {'regions':[]} | eu has events but is not listed
          /top_merchants/0 | {'lower':121,'count':121,'upper':130} | true count 120
          /top_merchants/0 | {'lower':0,'count':119,'upper':119} | true count 120
          /top_merchants/0 | {'count':121} | m120: count 121
          /top_merchants/9 | {'count':113,'upper':113} | after a smaller count
          /top_merchants/99 | {'merchant':'m22','upper':22} | listed twice
          /top_merchants/99 | {'merchant':'m20','lower':0} | m20 is certain
          /top_merchants/99 | {'merchant':'m20','lower':0,'certain':false} | unlisted_upper is 20
          /top_merchants/99 | {'merchant':'ghost','lower':0} | ghost is listed but has no events
          /regions/0 | {'events':7259} | eu: events
          /regions/0 | {'region':'us'} | us is listed but has no events
          /regions/0/percentiles/2 | {'q':0.9} | has the percentiles
          /regions/0/percentiles/0 | {'lower_us':3631,'value_us':3631,'upper_us':4000} | true latency 3630
          /regions/0/percentiles/1 | {'lower_us':0,'value_us':7187,'upper_us':7187} | true latency 7188
          /regions/0/percentiles/2 | {'value_us':7254} | value_us 7254
          """)
  void aFalseClaimIsNamed(String where, String change, String violation) throws IOException {
    edit(where, change);
    assertThat(check().violations()).anyMatch(found -> found.contains(violation));
  }

  @Test
  void aShortListAndARepeatedRegionAreNamed() {
    ((ArrayNode) result.at("/top_merchants")).remove(99);
    result.put("unlisted_upper", 21);
    ((ArrayNode) result.at("/regions")).add(result.at("/regions/0"));
    assertThat(check().violations())
        .containsExactly("the length of top_merchants is 99, not 100", "region eu is listed twice");
  }

  @Test
  void aTieWithTheHundredthIsCertain() throws IOException {
    truth.add(new Event(7000, "m20", "us", 1), false);
    edit("/top_merchants/99", "{'merchant':'m20'}");
    assertThat(check().violations()).noneMatch(found -> found.contains("m20"));
  }

  @Test
  void ranksAreNotRoundedInBinary() {
    assertThat(Math.ceil(0.07 * 100)).isEqualTo(8);
    assertThat(ResultChecker.rankOf(0.07, 100)).isEqualTo(7);
    assertThat(ResultChecker.rankOf(0.999, 1001)).isEqualTo(1000);
    assertThat(ResultChecker.rankOf(0.5, 1)).isEqualTo(1);
  }

  private void edit(String where, String change) throws IOException {
    ((ObjectNode) result.at(where))
        .setAll((ObjectNode) Json.MAPPER.readTree(change.replace('\'', '"')));
  }

  private Verdict check() {
    return ResultChecker.check(LAYOUT, Json.MAPPER.convertValue(result, WindowResult.class), truth);
  }
}
