package dev.magpie.server.storage.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LedgerIdsTest {
  @Test
  void theCounterOfTheFirstReleaseIsStillRead() {
    byte[] stored = "{\"next\":7,\"logs\":[\"results\"]}".getBytes(UTF_8);
    assertThat(Json.read(stored, LedgerIds.Counter.class))
        .isEqualTo(new LedgerIds.Counter(7, List.of("results"), Map.of()));
  }
}
