package dev.magpie.server.config;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.LabelAttributes;
import dev.magpie.protocol.Layout;
import dev.magpie.server.contracts.cluster.Copies;
import dev.magpie.server.contracts.cluster.FailoverSettings;
import dev.magpie.server.contracts.cluster.Readiness;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.log.StorageEngine;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The file's keys and their defaults. */
public final class ConfigReader {
  private static final String ENDPOINT_KEYS =
      "id host port peer_port storage_port metadata_port quorum_port election_port";
  private static final String SECURITY_KEYS = "ca certificate key tokens api_certificate api_key";
  private static final Pattern SIZE = Pattern.compile("(\\d{1,18}) ?(?:([KMGT])(i?))?B");

  private ConfigReader() {}

  public static NodeConfig read(TomlTable file, Path folder) {
    refuseExternalStores(file);
    file.only(
        ENDPOINT_KEYS
            + " machine zone roles data_dir listen insecure voters security storage cluster"
            + " otlp standby failure_timeout small");
    TomlTable storage = file.table("storage").only("copies max_bytes replace_after engine");
    TomlTable cluster =
        file.table("cluster")
            .only(
                "window shards spread groups counter_tree latency_tree histogram_only"
                    + " second_round grace partial_after max_wait retention results_retention region_limit slow");
    List<Endpoint> voters = file.tables("voters").stream().map(ConfigReader::voter).toList();
    Endpoint self = self(file, voters);
    if (!file.has("voters")) {
      voters = List.of(self);
    }
    TomlTable otlp = file.table("otlp");
    return new NodeConfig(
        self,
        file.has("machine") ? file.text("machine") : hostName(),
        // Spreads copies and standbys over zones, so that the cluster outlives the loss of one.
        // That gain was not measured, and no journal entry weighs it;
        // docs/reference/configuration.md
        // describes
        // it. Off, since a node cannot find out its zone. Set it where machines share racks or
        // availability zones.
        file.textOrNull("zone"),
        file.has("roles")
            ? Set.copyOf(file.list("roles", ConfigReader::role))
            : NodeConfig.possibleRoles(self, voters),
        // Fits a shard node into 235 to 243 MiB instead of 886 to 1,239 (one run each). Off, since
        // it leaves the node one core and no optimising compiler, without which the code for each
        // event takes 1.9 times the CPU. Turn it on for many nodes that each do little, and neither
        // store nor vote. See journal/decisions/operations/deployment.md and
        // journal/decisions/failover/cold-starts.md.
        file.flag("small"),
        new FailoverSettings(
            file.parsed(
                "failure_timeout", Durations::parseMs, FailoverSettings.DEFAULT.timeoutMs()),
            file.parsed("standby", ConfigReader::readiness, FailoverSettings.DEFAULT.readiness())),
        folder.resolve(path(file, "data_dir")),
        file.text("listen", self.host()),
        // Lets a node without TLS and tokens listen beyond loopback, which spares the certificates
        // and the 17% that TLS added to the nodes' CPU. Off, since whoever reaches a port could
        // then read and change everything. Turn it on only in a test network that nobody else
        // reaches. See journal/decisions/security/security.md.
        file.flag("insecure"),
        voters,
        storage.is("copies", "auto") ? Copies.AUTO : storage.number("copies", Copies.AUTO),
        // A cap keeps room for others on a shared disk. Nothing was measured, and no journal entry
        // weighs it. Off, since a node at its cap refuses writes although its disk has room. Set it
        // where the node does not have the disk to itself.
        storage.parsed("max_bytes", ConfigReader::bytes, NodeConfig.NO_CAP),
        storage.parsed(
            "replace_after", Durations::parseLimitMs, NodeConfig.DEFAULT_REPLACE_AFTER_MS),
        storage.parsed("engine", ConfigReader::engine, StorageEngine.DIRECT),
        settings(cluster),
        spanAttributes(otlp),
        otlp.parsed("grace", Durations::parseMs, NodeConfig.DEFAULT_SPAN_GRACE_MS),
        cluster.parsed(
            "results_retention", Durations::parseLimitMs, NodeConfig.DEFAULT_RESULTS_RETENTION_MS),
        cluster.number("region_limit", NodeConfig.DEFAULT_REGION_LIMIT),
        // Turns strangers away at every port. Off, since it needs certificates and tokens that a
        // node cannot make up, and it added 17% to the nodes' CPU. Turn it on whenever other
        // machines or users can reach a port; magpie setup does so by itself. See
        // journal/decisions/security/security.md.
        file.has("security") || file.table("security").hasAny(SECURITY_KEYS)
            ? security(file.table("security"), folder)
            : null);
  }

  public static void refuseExternalStores(TomlTable file) {
    NodeConfig.require(
        !file.has("zookeeper"),
        "zookeeper is no longer supported. List voters in its place, and move the metadata of the"
            + " stopped cluster to them with `magpie migrate` of Magpie 0.5.0");
    NodeConfig.require(
        !file.table("storage").has("bookkeeper"),
        "storage.bookkeeper is no longer supported. Remove it, and move the logs of the stopped"
            + " cluster to its own storage with `magpie migrate` of Magpie 0.5.0");
  }

  private static Path path(TomlTable table, String key) {
    String text = table.text(key);
    return table.parsed(key, LocalPaths::parse, Path.of(text));
  }

  private static SecurityFiles security(TomlTable table, Path folder) {
    table.only(SECURITY_KEYS);
    Function<String, Path> path = key -> folder.resolve(path(table, key)).normalize();
    String api = table.has("api_certificate") || table.has("api_key") ? "api_" : "";
    return new SecurityFiles(
        path.apply("ca"),
        path.apply("certificate"),
        path.apply("key"),
        path.apply("tokens"),
        path.apply(api + "certificate"),
        path.apply(api + "key"));
  }

  /** A voter need not repeat what the list says of it. */
  private static Endpoint self(TomlTable file, List<Endpoint> voters) {
    String id = file.text("id");
    Endpoint fallback =
        voters.stream()
            .filter(voter -> voter.id().equals(id))
            .findFirst()
            .orElseGet(() -> new Endpoint(id, "127.0.0.1", Ports.from(Ports.DEFAULT)));
    return new Endpoint(id, file.text("host", fallback.host()), ports(file, fallback.ports()));
  }

  private static Endpoint voter(TomlTable entry) {
    entry.only(ENDPOINT_KEYS);
    return new Endpoint(
        entry.text("id"), entry.text("host"), ports(entry, Ports.from(Ports.DEFAULT)));
  }

  private static Ports ports(TomlTable table, Ports fallback) {
    int port = table.number("port", fallback.client());
    // Not Ports.from(port): near the top of the range, a default that is not used may be invalid.
    int shift = port - fallback.client();
    return new Ports(
        port,
        table.number("peer_port", fallback.peer() + shift),
        table.number("storage_port", fallback.storage() + shift),
        table.number("metadata_port", fallback.metadata() + shift),
        table.number("quorum_port", fallback.quorum() + shift),
        table.number("election_port", fallback.election() + shift));
  }

  public static ClusterSettings settings(TomlTable cluster) {
    int shards = cluster.number("shards", 256);
    long windowMs = cluster.parsed("window", Durations::parseMs, 10_000L);
    Layout usual = Layout.of(windowMs, shards, Layout.defaultSpread(shards));
    return new ClusterSettings(
        new Layout(
            windowMs,
            shards,
            cluster.number("spread", usual.spread()),
            cluster.number("groups", usual.groups())),
        cluster.text("counter_tree", "auto"),
        cluster.text("latency_tree", "auto"),
        // Without GK, folding took 17 to 27% less CPU and the root was sent 379 KB instead of 702.
        // Off, since percentiles lose their bound on ranks, and their intervals were 170 times
        // wider on bunched latencies. Turn it on for a new cluster with very many regions or slow
        // links. See journal/decisions/summaries/gk-or-histogram.md.
        cluster.flag("histogram_only"),
        !cluster.has("second_round") || cluster.flag("second_round"),
        cluster.parsed("grace", Durations::parseMs, 500L),
        cluster.parsed("partial_after", Durations::parseLimitMs, 8_000L),
        cluster.parsed("max_wait", Durations::parseMs, ClusterSettings.DEFAULT_MAX_WAIT_MS),
        cluster.parsed("retention", Durations::parseLimitMs, 3_600_000L),
        // Judges requests by an objective, such as 300 ms, and costs nothing. Off, since Magpie
        // cannot know the objective, and the usual p99 needs no setting. Set it where there is one.
        // See journal/decisions/results/suspects.md.
        cluster.table("slow").parsedByKey(Durations::parseMs));
  }

  private static SpanAttributes spanAttributes(TomlTable otlp) {
    otlp.only(
        "merchant_attribute region_attribute source_attribute grace labels amount_attribute unit_attribute");
    return new SpanAttributes(
        otlp.text("merchant_attribute", SpanAttributes.DEFAULT.merchant()),
        otlp.text("region_attribute", SpanAttributes.DEFAULT.region()),
        otlp.text("source_attribute", SpanAttributes.DEFAULT.source()),
        LabelAttributes.parse(
            otlp.text("labels", LabelAttributes.DEFAULT.labelsAsText()),
            otlp.text("amount_attribute", ""),
            otlp.text("unit_attribute", "")));
  }

  private static Readiness readiness(String name) {
    return named(Readiness.values(), name, "early, follow or replay");
  }

  private static StorageEngine engine(String name) {
    return named(StorageEngine.values(), name, "direct, buffered or bookkeeper");
  }

  private static Role role(String name) {
    return named(Role.values(), name, "ingest, shard, storage, voter or api");
  }

  private static <E extends Enum<E>> E named(E[] choices, String name, String expected) {
    for (E choice : choices) {
      if (choice.name().toLowerCase(Locale.ROOT).equals(name)) {
        return choice;
      }
    }
    throw new IllegalArgumentException("'" + name + "' is not " + expected);
  }

  private static long bytes(String text) {
    Matcher size = SIZE.matcher(text);
    NodeConfig.require(size.matches(), "'" + text + "' is not a size like 500MB or 2TiB");
    long bytes = Long.parseLong(size.group(1));
    int powers = size.group(2) == null ? 0 : "KMGT".indexOf(size.group(2)) + 1;
    for (int i = 0; i < powers; i++) {
      NodeConfig.require(bytes < Long.MAX_VALUE / 1024, "'" + text + "' is too large");
      bytes *= size.group(3).isEmpty() ? 1000 : 1024;
    }
    return bytes;
  }

  private static String hostName() {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException unknown) {
      throw new IllegalArgumentException("machine must be given: this host has no name", unknown);
    }
  }
}
