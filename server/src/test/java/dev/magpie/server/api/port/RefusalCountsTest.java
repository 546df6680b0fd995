package dev.magpie.server.api.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.metrics.Page;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class RefusalCountsTest {
  @Test
  void anyNumberOfTokensMakesABoundedNumberOfSeries() {
    RefusalCounts counts = new RefusalCounts();
    Refusal refusal = Refusal.overloaded("no room").because(Reason.TOKEN_LIMIT);
    for (int i = 0; i < 2000; i++) {
      counts.ofReason(refusal, "token-" + i % 1000, new InetSocketAddress(0));
    }
    Page page = new Page();
    counts.writeTo(page);

    assertThat(
            new String(page.toBytes(), UTF_8).lines().filter(line -> line.contains("token_limit")))
        .hasSize(RefusalCounts.MAX_TOKENS + 1)
        .contains(
            "magpie_refusal_reasons_total{reason=\"token_limit\",token=\"token-7\"} 2.0",
            "magpie_refusal_reasons_total{reason=\"token_limit\",token=\"(other)\"} 1802.0");
  }
}
