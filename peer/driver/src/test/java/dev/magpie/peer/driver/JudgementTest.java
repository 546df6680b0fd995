package dev.magpie.peer.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.verify.ExactTally;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JudgementTest {
  private static final String RIGHT =
      """
      {"events": 1000, "unlisted_upper": 0,
       "top_merchants": [{"merchant": "a", "count": 765, "lower": 750, "upper": 780},
                         {"merchant": "b", "count": 250, "lower": 250, "upper": 250}],
       "regions": [{"region": "r", "events":  1000, "percentiles": [
         {"q": 0.5, "value_us": 505, "lower_us": 500, "upper_us": 510},
         {"q": 0.99, "value_us": 990, "lower_us": 990, "upper_us": 990},
         {"q": 0.999, "value_us": 999, "lower_us": 999, "upper_us": 999}]}]}
      """;

  @Test
  void measuresARightAnswer() throws IOException {
    Judgement right = judge(RIGHT);
    assertThat(right.broken).isZero();
    assertThat(right.absent).isZero();
    assertThat(right.countWidth).isEqualTo(0.04);
    assertThat(right.countError).isEqualTo(0.02);
    assertThat(right.latencyWidth).isEqualTo(0.02);
    assertThat(right.latencyError).isEqualTo(0.01);
  }

  @ParameterizedTest
  @CsvSource({
    "'events\": 1000', 'events\": 1001'",
    "'events\":  1000', 'events\": 1001'",
    "'lower\": 750', 'lower\": 751'",
    "'upper\": 250', 'upper\": 249'",
    "'\"b\"', '\"a\"'",
    "'\"r\"', '\"s\"'",
    "'lower_us\": 500', 'lower_us\": 501'",
    "'upper_us\": 999', 'upper_us\": 998'"
  })
  void catchesEachFalseClaim(String right, String wrong) throws IOException {
    assertThat(judge(RIGHT.replace(right, wrong)).broken).isPositive();
  }

  @Test
  void anAbsentEventExcusesAnErrorOfOneOnly() throws IOException {
    String shorter = RIGHT.replace("1000", "999");
    assertThat(judge(shorter.replace("250", "249")).broken).isZero();
    assertThat(judge(shorter.replace("250", "248")).broken).isPositive();
  }

  private static Judgement judge(String result) throws IOException {
    ExactTally truth = new ExactTally();
    for (int latency = 1; latency <= 1000; latency++) {
      truth.add(new Event(0, latency % 4 == 0 ? "b" : "a", "r", latency), false);
    }
    return new Judgement(Json.MAPPER.readTree(result), truth);
  }
}
