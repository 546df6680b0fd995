package dev.magpie.lab.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.magpie.protocol.Event;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IncidentTest {
  private final Traffic traffic =
      new Traffic(new Mix(1, 1, 100, 1.1, 0.2, 0, Mix.Latency.REFERENCE), 1);

  @ParameterizedTest
  @CsvSource({
    "slow-server=api-0, 20000",
    "slow-merchant=corner shop, 10",
    "failing-merchant=a@b, 10",
    "surge=sale, 2000",
    "vanished-merchant=0, 4000",
    "silent-region=us-east-1, 20000",
    "fast-failures=us-east-1, 4000"
  })
  void eachKindStrikesItsShareOf20000Events(String text, int expected) {
    Incident incident = Incident.parse(text + "@0s").in(traffic);
    Traffic.Generator generator = traffic.generator(0);
    int struck = 0;
    for (int i = 0; i < 20_000; i++) {
      Event event = generator.next().event(0);
      struck += event.equals(incident.strike(event, generator, i)) ? 0 : 1;
    }
    assertThat(struck).isCloseTo(expected, withinPercentage(5));
  }

  @Test
  void aBadDeploySlowsOnlyOneEndpointOfTheNewVersion() {
    Traffic labelled = new Traffic(traffic.mix().withLabels(60, 1), 1);
    Incident deploy = Incident.parse("bad-deploy=/refunds@0s").in(labelled);
    Traffic.Generator generator = labelled.generator(0);
    int deployed = 0;
    int slowed = 0;
    for (int i = 0; i < 16_000; i++) {
      Event event = generator.next().event(0);
      Event struck = Objects.requireNonNull(deploy.strike(event, generator, i));
      boolean isNew = "v42".equals(struck.labels().get("version"));
      boolean isSlow = isNew && "/refunds".equals(event.labels().get("endpoint"));
      assertThat(struck.latencyUs()).isEqualTo(event.latencyUs() * (isSlow ? 20 : 1));
      assertThat(struck.amount()).isEqualTo(event.amount());
      deployed += isNew ? 1 : 0;
      slowed += isSlow ? 1 : 0;
    }
    assertThat(deployed).isEqualTo(1000);
    assertThat(slowed).isPositive();
  }

  @Test
  void itLastsForItsTimeOrElseForEver() {
    Incident brief = Incident.parse("surge=sale@1m+30s");
    assertThat(new Long[] {59_999L, 60_000L, 89_999L, 90_000L})
        .filteredOn(brief::isOnAfter)
        .containsExactly(60_000L, 89_999L);
    assertThat(Incident.parse("surge=sale@1m").isOnAfter(1L << 40)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "surge, not an incident",
    "flood=x@1s, fast-failures",
    "slow-server=api-9@1s, api-9",
    "bad-deploy=/refunds@1s, /refunds",
    "silent-region=mars@1s, mars",
    "vanished-merchant=101@1s, 101"
  })
  void aMistakeIsNamed(String text, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Incident.parse(text).in(traffic))
        .withMessageContaining(message);
  }
}
