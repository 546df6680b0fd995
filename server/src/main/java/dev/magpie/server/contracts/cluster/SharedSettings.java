package dev.magpie.server.contracts.cluster;

import dev.magpie.protocol.Durations;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * The settings of one node's file that all nodes should share, but that an operator may change by
 * restarting one node after another. Each member publishes its own, so that no node acts on its
 * file alone where that cannot be undone.
 *
 * @param spanAttributes the keys of a span's merchant, region and source
 * @param spanGraceMs the least grace while the cluster takes spans. A node of 0.5.0 leaves it 0
 * @param copies as in {@link Copies}
 */
public record SharedSettings(
    long graceMs,
    long partialAfterMs,
    long maxWaitMs,
    long retentionMs,
    long resultsRetentionMs,
    int regionLimit,
    List<String> spanAttributes,
    long spanGraceMs,
    int copies) {
  private static final int NODES_NAMED = 3;

  public SharedSettings {
    spanAttributes = List.copyOf(spanAttributes);
  }

  /**
   * The longest that this node or any member, up or not, has been told. It is for the times after
   * which something happens for good, so a shorter one counts only once every member has it.
   */
  public static long longest(ClusterView view, ToLongFunction<SharedSettings> setting, long ownMs) {
    long longestMs = ownMs;
    for (Member member : view.members().values()) {
      SharedSettings its = member.settings();
      longestMs = its == null ? longestMs : Math.max(longestMs, setting.applyAsLong(its));
    }
    return longestMs;
  }

  /**
   * The value of most members that take events, or in a tie that of the one with the lowest id. It
   * is for settings by which a request, or its retry, must fare alike on every node.
   */
  public static <T> Optional<T> usual(ClusterView view, Function<SharedSettings, T> setting) {
    Map<T, Integer> votes = new LinkedHashMap<>();
    for (Member member : view.members().values()) {
      SharedSettings its = member.settings();
      if (its != null && member.has(Role.INGEST)) {
        votes.merge(setting.apply(its), 1, Integer::sum);
      }
    }
    return votes.keySet().stream().max(Comparator.comparing(votes::get));
  }

  /** One sentence for each setting in which the members differ. */
  public static List<String> differences(ClusterView view) {
    SortedMap<String, SortedMap<String, List<String>>> nodesByKeyAndValue = new TreeMap<>();
    for (Member member : view.members().values()) {
      SharedSettings its = member.settings();
      if (its != null) {
        its.byKey()
            .forEach(
                (key, value) ->
                    nodesByKeyAndValue
                        .computeIfAbsent(key, unused -> new TreeMap<>())
                        .computeIfAbsent(value, unused -> new ArrayList<>())
                        .add(member.id()));
      }
    }
    return nodesByKeyAndValue.entrySet().stream()
        .filter(setting -> setting.getValue().size() > 1)
        .map(
            setting ->
                "The nodes differ in " + setting.getKey() + ": " + describe(setting.getValue()))
        .toList();
  }

  private static String describe(Map<String, List<String>> nodesByValue) {
    return nodesByValue.entrySet().stream()
        .map(value -> value.getKey() + " on " + nameSome(value.getValue()))
        .collect(Collectors.joining("; ", "", "."));
  }

  private static String nameSome(List<String> nodes) {
    return nodes.size() <= NODES_NAMED
        ? String.join(", ", nodes)
        : String.join(", ", nodes.subList(0, NODES_NAMED))
            + " and "
            + (nodes.size() - NODES_NAMED)
            + " more";
  }

  private Map<String, String> byKey() {
    Map<String, String> values =
        new TreeMap<>(
            Map.of(
                "cluster.grace",
                Durations.format(graceMs),
                "cluster.partial_after",
                Durations.format(partialAfterMs),
                "cluster.max_wait",
                Durations.format(maxWaitMs),
                "cluster.retention",
                Durations.format(retentionMs),
                "cluster.results_retention",
                Durations.format(resultsRetentionMs),
                "cluster.region_limit",
                String.valueOf(regionLimit),
                "storage.copies",
                Copies.format(copies),
                "otlp",
                spanAttributes.toString()));
    if (spanGraceMs > 0) {
      values.put("otlp.grace", Durations.format(spanGraceMs));
    }
    return values;
  }
}
