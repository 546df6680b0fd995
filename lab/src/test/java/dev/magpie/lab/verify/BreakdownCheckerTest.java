package dev.magpie.lab.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Layout;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BreakdownCheckerTest {
  private static final String TRUE =
      """
      {"missing":[],"cut_short":[],"by":["endpoint"],"events":3,"events_upper":3,"unlisted_upper":1,
       "rows":[{"labels":{"endpoint":"/a"},"events":{"lower":2,"upper":2},
         "failed_events":{"lower":1,"upper":1},
         "percentiles":[{"q":0.5,"value_us":10,"lower_us":10,"upper_us":10},
           {"q":0.99,"value_us":20,"lower_us":20,"upper_us":20},
           {"q":0.999,"value_us":21,"lower_us":19,"upper_us":21}],
         "amounts":[{"unit":"USD","sum":{"lower":"30","upper":"30"},
           "failed_sum":{"lower":"20","upper":"20"}}],"unlisted_unit_upper":"0"}]}
      """;

  private static List<String> violationsOf(String json) {
    BreakdownAnswer answer = Json.read(json.getBytes(UTF_8), BreakdownAnswer.class);
    BreakdownChecker checker =
        new BreakdownChecker(Layout.of(1000, 1, 1), Map.of("source", Set.of("api")), answer);
    checker.add("api", eventOf("/a", 10, false));
    checker.add("api", eventOf("/a", 20, true));
    checker.add("api", eventOf("/b", 30, false));
    checker.add("api", new Event(0, "m", "eu", 40));
    checker.add("other", eventOf("/a", 50, true));
    return checker.verdict().violations();
  }

  private static Event eventOf(String endpoint, long size, boolean failed) {
    return new Event(0, "m", "eu", size, failed)
        .describedBy(Labels.of(Map.of("endpoint", endpoint)), new Amount(size, "USD"));
  }

  @Test
  void aTrueAnswerPasses() {
    assertThat(violationsOf(TRUE)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "events":3,"events_upper":3 | "events":4,"events_upper":4 | all rows has 3
          "unlisted_upper":1          | "unlisted_upper":0          | is not listed
          "lower":2,"upper":2         | "lower":3,"upper":3         | has 2 events
          "lower":1,"upper":1         | "lower":0,"upper":0         | 1 failed events
          "q":0.5,                    | "q":0.51,                   | q = 0.51
          "value_us":21               | "value_us":22               | q = 0.999
          "q":0.999                   | "q":0.998                   | lacks a percentile
          "lower":"30","upper":"30"   | "lower":"29","upper":"29"   | a sum of USD
          "lower":"20"                | "lower":"21"                | a failed sum
          "USD"                       | "EUR"                       | does not list its sum
          "/a"                        | "/c"                        | has no events
          """)
  void eachFalseClaimIsNamed(String right, String wrong, String violation) {
    assertThat(violationsOf(TRUE.replace(right, wrong))).anyMatch(line -> line.contains(violation));
  }
}
