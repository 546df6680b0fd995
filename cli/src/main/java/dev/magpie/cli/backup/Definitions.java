package dev.magpie.cli.backup;

import com.google.common.collect.Maps;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Version;
import dev.magpie.protocol.ViewDefinition;
import dev.magpie.summary.view.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What became of a backup's views and objectives in a restore. Their contents travel with the
 * summaries.
 *
 * @param displaced the cluster has one of its own under that name, which counts other events
 * @param failures a sentence for each that it did not take
 */
record Definitions(List<String> displaced, List<String> failures) {
  private static final String PATH = "/v1/views";

  /** A cluster before 0.6 has none. */
  static List<ViewDefinition> of(ClusterApi cluster) throws IOException, InterruptedException {
    return Fetcher.ifOffered(cluster, PATH, Version.LABELS_SINCE)
        .map(Definitions::parse)
        .orElse(List.of());
  }

  private static List<ViewDefinition> parse(byte[] json) {
    return Json.read(json, ViewDefinition.All.class).views();
  }

  /**
   * One that the cluster already has stays. If it counts the same events, it gets the backup's
   * first window, or an objective's period would begin anew. It also gets the first windows of the
   * objectives that had its name before.
   */
  static Definitions restore(ClusterApi cluster, List<ViewDefinition> saved)
      throws IOException, InterruptedException {
    Definitions outcome = new Definitions(new ArrayList<>(), new ArrayList<>());
    List<ViewDefinition> present = saved.isEmpty() ? List.of() : of(cluster);
    for (ViewDefinition one : saved) {
      Optional<ViewDefinition> own = namesakeOf(one, present);
      boolean isDisplaced = own.isPresent() && !countTheSame(own.get(), one);
      List<String> former = new ArrayList<>(one.former());
      if (isDisplaced) {
        outcome.displaced.add(titleOf(one));
        asFormer(one).ifPresent(former::add);
      }
      ViewDefinition kept = own.orElse(one);
      long from = isDisplaced ? kept.fromWindow() : Math.min(kept.fromWindow(), one.fromWindow());
      if (countTheSame(kept, one)
          && !one.merchants().isEmpty()
          && !Set.copyOf(one.merchants()).equals(Set.copyOf(kept.merchants()))) {
        outcome.displaced.add("the merchants of " + titleOf(one));
      }
      if (own.isEmpty() || from < kept.fromWindow() || !former.isEmpty()) {
        put(cluster, kept.from(from).withFormer(former))
            .ifPresent(why -> outcome.failures.add("it did not take " + titleOf(one) + ": " + why));
      }
    }
    return outcome;
  }

  private static Optional<String> asFormer(ViewDefinition one) {
    return Optional.ofNullable(one.objective())
        .map(it -> View.objectives(one.where(), it.underUs(), List.of()).get(0))
        .map(view -> ViewDefinition.formerOf(view.id(), one.fromWindow()));
  }

  /** Gives the reason if it fails. */
  private static Optional<String> put(ClusterApi cluster, ViewDefinition wanted)
      throws IOException, InterruptedException {
    byte[] body = Json.toBytes(wanted);
    try {
      byte[] answer = cluster.read(node -> node.send("PUT", PATH + "/" + wanted.name(), body));
      return namesakeOf(wanted, parse(answer))
              .filter(now -> now.fromWindow() <= wanted.fromWindow())
              .isPresent()
          ? Optional.empty()
          : Optional.of("a node of 0.6 keeps the later first window, so remove it there first");
    } catch (Refusal refusal) {
      return Optional.of(refusal.detail());
    }
  }

  private static Optional<ViewDefinition> namesakeOf(ViewDefinition one, List<ViewDefinition> all) {
    return all.stream().filter(it -> it.hasName(one.name(), one.objective() != null)).findAny();
  }

  private static boolean countTheSame(ViewDefinition one, ViewDefinition other) {
    if (!conditionsOf(one).equals(conditionsOf(other))) {
      return false;
    }
    if (one.objective() != null && other.objective() != null) {
      return one.objective().underUs() == other.objective().underUs();
    }
    return Set.copyOf(one.by()).equals(Set.copyOf(other.by()))
        && Set.copyOf(one.merchants()).equals(Set.copyOf(other.merchants()));
  }

  private static Map<String, Set<String>> conditionsOf(ViewDefinition definition) {
    return Maps.transformValues(definition.where(), Set::copyOf);
  }

  private static String titleOf(ViewDefinition one) {
    return (one.objective() == null ? "the view " : "the objective ") + one.name();
  }
}
