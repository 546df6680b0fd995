package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The definitions of views and objectives are read strictly. */
class DefinitionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'name':'a','by':['k'],'wher':{'k':['v']}} | wher",
        "{'name':'a','by':['k'],'by':['l']} | by",
        "{'name':'a','where':{'k':['v'],'k':['w']}} | where.k",
        "{'name':'a','where':{'k':[402]}} | where.k[0]",
        "{'name':'a','where':{'k':null}} | where.k",
        "{'name':'a','where':['k']} | where",
        "{'name':'a','by':'k'} | by",
        "{'name':'a','by':['k'],'former':17} | former",
        "{'name':1,'by':['k']} | name",
        "{'name':'a','merchants':['m',true]} | merchants[1]",
        "{'name':'a','from_window':'5'} | from_window",
        "{'name':'a','objective':{'under':1,'target':0.9,'period_ms':1}} | objective.under",
        "{'name':'a','objective':{'under_us':1,'target':0.9999999999,'period_ms':1}} | target",
        "{'name':'a','by':['k'],'objective':{'under_us':1,'target':0.9,'period_ms':1}} | by",
        "{'name':'a','by':['k']} {} |",
        "{'name':'a','by':['k']} x |",
        "[] |"
      })
  void aFaultInAViewIsNamed(String json, String field) {
    assertRefused(() -> ViewDefinition.parse(bytesOf(json)), 400, field);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'under_us':1.5,'target':0.9,'period_ms':1} | under_us",
        "{'under_us':'1','target':0.9,'period_ms':1} | under_us",
        "{'under_us':18446744073709551617,'target':0.9,'period_ms':1} | under_us",
        "{'under_us':1,'target':'0.9','period_ms':1} | target",
        "{'under_us':1,'target':0.9,'period_ms':1,'target':0.5} | target",
        "{'under_us':1,'target':0.9} | period_ms",
        "{'under_us':1,'target':100e2147483647,'period_ms':1} | target",
        "{'under_us':1,'target':0.9,'period_ms':1,'merchant':['a']} | merchant",
        "{'under_us':1,'target':1e99999999999,'period_ms':1} |"
      })
  void aFaultInAnObjectiveIsNamed(String json, String field) {
    assertRefused(() -> Slo.parse(bytesOf(json)), 400, field);
  }

  @Test
  void aBodyOfManyShortValuesIsRefusedBeforeItBecomesATree() {
    String json = "{'name':'a','merchants':[" + "'m',".repeat(100_000) + "'m']}";
    assertRefused(() -> ViewDefinition.parse(bytesOf(json)), 413, null);
  }

  @Test
  void whatTheCommandsWriteIsReadAsItWas() {
    Set<String> merchants =
        IntStream.range(0, Slo.MAX_MERCHANTS).mapToObj(i -> "é" + i).collect(Collectors.toSet());
    Slo slo = new Slo(Map.of("k", Set.of("v")), merchants, 5, new BigDecimal("0.999999999"), 7);
    assertThat(Slo.parse(Json.toBytes(slo))).isEqualTo(slo);
    for (ViewDefinition one :
        List.of(
            slo.toDefinition("a", 0),
            new ViewDefinition("a", List.of("k"), Map.of("l", List.of("v")), List.of(), null, 0))) {
      assertThat(ViewDefinition.parse(Json.toBytes(one))).isEqualTo(one);
    }
  }

  @Test
  void anObjectiveThatAnEarlierReleaseTookCanBeRestored() {
    ViewDefinition.Objective fine = new ViewDefinition.Objective(1, 0.99999999999, 1);
    ViewDefinition saved = new ViewDefinition("a", List.of("k"), Map.of(), List.of(), fine, 9);
    assertThat(ViewDefinition.parse(Json.toBytes(saved))).isEqualTo(saved);
  }

  private static void assertRefused(ThrowingCallable call, int status, @Nullable String field) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            Refusal.class,
            why -> {
              assertThat(why.status()).isEqualTo(status);
              assertThat(why.field()).isEqualTo(field);
              assertThat(why.detail()).doesNotContain("java.", "dev.magpie", "jackson");
            });
  }

  private static byte[] bytesOf(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
