package dev.magpie.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class RateSearchTest {
  private static BenchReport report(long rate, boolean slow, boolean wrong) {
    String json =
        """
        {"ok": %b, "problems": ["wrong"], "rate": %d, "saved_per_second": %d,
         "windows": {"wrong": %d}, "ack_ms": {"p99": %d}, "freshness_ms": {"max": 600}}
        """
            .formatted(!wrong, rate, rate, wrong ? 1 : 0, slow ? 900 : 30);
    return Json.read(json.getBytes(UTF_8), BenchReport.class);
  }

  @Test
  void itFindsTheLimitFromAboveAndFromBelow() throws Exception {
    for (long limit : List.of(200_000L, 3_000_000L, 20_000_000L)) {
      RateSearch.Report found =
          RateSearch.run(3_000_000, 500, rate -> report(rate, rate > limit, false), line -> {});
      assertThat(found.ok()).isTrue();
      assertThat(found.maxRate()).isBetween(limit * 10 / 11, limit);
    }
  }

  @Test
  void aWrongAnswerAtAnyRateFailsIt() throws Exception {
    RateSearch.Report found =
        RateSearch.run(1000, 500, rate -> report(rate, false, rate > 2000), line -> {});
    assertThat(found.ok()).isFalse();
  }
}
