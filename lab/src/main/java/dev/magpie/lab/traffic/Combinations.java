package dev.magpie.lab.traffic;

import dev.magpie.protocol.Labels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Combinations of the labels {@code endpoint}, {@code status} and {@code version}, whose shares
 * follow Zipf's law. The most frequent are made of each label's first values. They are the same for
 * every seed. Immutable.
 */
final class Combinations {
  static final int MAX_COUNT = 1_000_000;

  private static final double EXPONENT = 1.1;
  private static final List<String> ENDPOINTS =
      List.of(
          "/charges",
          "/payment_intents",
          "/customers",
          "/refunds",
          "/tokens",
          "/invoices",
          "/payouts",
          "/disputes");
  private static final List<String> STATUSES =
      List.of("200", "201", "402", "400", "404", "429", "401", "409");
  private static final List<String> VERSIONS = List.of("v41", "v40", "v39", "v38", "v37");

  private record Place(int endpoint, int status, int version) {
    double rarity() {
      return (endpoint + 1.0) * (status + 1) * (status + 1) * (version + 1) * (version + 1);
    }
  }

  private final Labels[] ranked;
  private final AliasTable shares;

  Combinations(int count) {
    int perEndpoint = STATUSES.size() * VERSIONS.size();
    List<Place> places = new ArrayList<>();
    for (int i = 0; i < Math.max(ENDPOINTS.size() * perEndpoint, count); i++) {
      places.add(
          new Place(i / perEndpoint, i % STATUSES.size(), i / STATUSES.size() % VERSIONS.size()));
    }
    places.sort(Comparator.comparingDouble(Place::rarity));
    ranked = places.stream().limit(count).map(Combinations::labelsAt).toArray(Labels[]::new);
    shares =
        new AliasTable(
            IntStream.rangeClosed(1, count)
                .mapToDouble(n -> StrictMath.pow(n, -EXPONENT))
                .toArray());
  }

  private static Labels labelsAt(Place place) {
    int round = place.endpoint / ENDPOINTS.size();
    String endpoint =
        (round == 0 ? "" : "/v" + (round + 1)) + ENDPOINTS.get(place.endpoint % ENDPOINTS.size());
    return Labels.of(
        Map.of(
            "endpoint", endpoint,
            "status", STATUSES.get(place.status),
            "version", VERSIONS.get(place.version)));
  }

  boolean hasEndpoint(String name) {
    return Arrays.stream(ranked).anyMatch(labels -> name.equals(labels.get("endpoint")));
  }

  Labels pick(long randomBits) {
    return ranked[shares.pick(randomBits)];
  }
}
