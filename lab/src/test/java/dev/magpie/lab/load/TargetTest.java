package dev.magpie.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class TargetTest {
  /** A client would take whichever cluster now has that address for the right one. */
  @Test
  void theAddressOfANodeThatIsDownIsNotGivenToClients() {
    ClusterSettings settings =
        new ClusterSettings(Layout.of(10_000, 16, 16), "auto", "auto", 500, 8000, 3_600_000);
    List<URI> given = List.of(URI.create("http://a:1"));

    Target target = new Target(given, null, settings, List.of(node("a", true), node("b", false)));

    assertThat(target.ingestUrls()).isEqualTo(given);
  }

  private static ClusterStatus.Node node(String id, boolean up) {
    String json =
        "{\"url\": \"http://%s:1\", \"roles\": [\"ingest\"], \"up\": %s}".formatted(id, up);
    return Json.read(json.getBytes(UTF_8), ClusterStatus.Node.class);
  }
}
