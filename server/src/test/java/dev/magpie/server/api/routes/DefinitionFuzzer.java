package dev.magpie.server.api.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Slo;
import dev.magpie.protocol.ViewDefinition;
import dev.magpie.server.history.views.ViewCatalog;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A body is refused in plain words, or else is a definition that every node can read back. */
public final class DefinitionFuzzer {
  private DefinitionFuzzer() {}

  public static void fuzzerTestOneInput(byte[] body) {
    orRefused(() -> RegionChange.parse(body));
    orRefused(() -> check(ViewDefinition.parse(body)));
    orRefused(() -> check(Slo.parse(body).toDefinition("a", 1)));
  }

  private static void check(ViewDefinition definition) {
    ViewCatalog.Defined defined = ViewCatalog.Defined.of(definition);
    ViewDefinition stored = Json.read(Json.toBytes(definition), ViewDefinition.class);
    assertThat(ViewCatalog.Defined.of(stored)).isEqualTo(defined);
  }

  private static void orRefused(Runnable read) {
    try {
      read.run();
    } catch (Refusal refusal) {
      assertThat(refusal.status()).isIn(Refusal.INVALID, Refusal.TOO_LARGE);
      assertThat(refusal.detail()).hasSizeLessThan(1000);
    }
  }

  public static void main(String[] args) throws IOException {
    for (int count : new int[] {2, Slo.MAX_MERCHANTS}) {
      Set<String> names =
          IntStream.range(0, count).mapToObj(i -> "é" + i).collect(Collectors.toSet());
      Slo slo = new Slo(Map.of("k", Set.of("v", "w")), names, 5, new BigDecimal("0.999"), 7);
      ViewDefinition view =
          new ViewDefinition(
              "a", List.of("k", "region"), Map.of("l", List.copyOf(names)), List.of(), null, 0);
      Files.write(Path.of(args[0], "slo-" + count), Json.toBytes(slo));
      Files.write(Path.of(args[0], "objective-" + count), Json.toBytes(slo.toDefinition("a", 3)));
      Files.write(Path.of(args[0], "view-" + count), Json.toBytes(view));
      Files.write(
          Path.of(args[0], "regions-" + count),
          Json.toBytes(Map.of("regions", names, "limit", 9, "fixed", true)));
    }
  }
}
