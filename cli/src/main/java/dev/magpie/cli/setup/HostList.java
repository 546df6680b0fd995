package dev.magpie.cli.setup;

import com.google.common.net.InetAddresses;
import dev.magpie.server.config.ConfigReader;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.Ports;
import dev.magpie.server.config.SecurityFiles;
import dev.magpie.server.config.TomlTable;
import dev.magpie.server.config.VoterPlacement;
import dev.magpie.server.contracts.cluster.Copies;
import dev.magpie.server.contracts.cluster.FixedSettings;
import dev.magpie.server.contracts.cluster.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A list of hosts and their roles, and the nodes that follow from it.
 * docs/reference/configuration.md describes the file.
 *
 * @param installDir where a host keeps the program
 * @param configDir where it keeps a folder for each of its nodes
 */
public record HostList(Path installDir, Path configDir, List<Node> nodes) {
  /**
   * One node of the list.
   *
   * @param javaOptions they overrule the launcher's
   * @param certificateNames by which clients reach it, beside its host
   */
  public record Node(NodeConfig config, List<String> javaOptions, List<String> certificateNames) {}

  private record Place(TomlTable group, String id, String host, int port, List<String> roles) {
    String zone() {
      return group.text("zone", "");
    }

    Place voting() {
      return new Place(
          group, id, host, port, Stream.concat(Stream.of("voter"), roles.stream()).toList());
    }
  }

  // The default ports of a node lie 100 apart.
  private static final int MAX_NODES_ON_A_HOST = 100;
  private static final String SHARED = "insecure failure_timeout storage cluster otlp";

  static final String FIXED =
      "That cannot change once a cluster has run. If it never has, delete the folder hosts that"
          + " setup made, and try again.";

  public static HostList parse(String toml) {
    return parse(toml, List.of(), null);
  }

  /** What a node's file fixes for its cluster. Its other keys may be those of an older release. */
  public static FixedSettings fixedIn(String nodeToml) {
    return FixedSettings.of(ConfigReader.settings(TomlTable.parse(nodeToml).table("cluster")));
  }

  /** If the cluster has been set up before, its voters' ids and its fixed settings stay. */
  public static HostList parse(
      String toml, List<String> earlierVoters, @Nullable FixedSettings earlier) {
    TomlTable file = TomlTable.parse(toml);
    ConfigReader.refuseExternalStores(file);
    file.only("machines max_machines port install_dir config_dir data_dir " + SHARED);
    Path configDir = folder(file, "config_dir", "/etc/magpie");
    List<Place> places = new ArrayList<>();
    for (TomlTable group : file.tables("machines")) {
      places.addAll(
          placesOf(
              group.only("hosts roles zone nodes port small java_options certificate_names"),
              file));
    }
    requireOneSpelling(places);
    requireDistinct(places, Place::id, "two nodes would be called ");
    requireDistinct(
        places, place -> place.host() + ":" + place.port(), "two nodes would listen at ");
    if (places.stream().noneMatch(one -> one.roles().contains("voter"))) {
      List<String> voters = earlierVoters.isEmpty() ? chooseVoters(places) : earlierVoters;
      for (String voter : voters) {
        NodeConfig.require(
            places.stream().anyMatch(place -> place.id().equals(voter)),
            "the voter %s is no longer listed; give today's voters the role voter"
                .formatted(voter));
      }
      places.replaceAll(place -> voters.contains(place.id()) ? place.voting() : place);
    }
    long owners =
        places.stream()
            .filter(one -> one.roles().contains("shard"))
            .map(Place::host)
            .distinct()
            .count();
    TomlTable whole =
        LayoutChoice.complete(file, (int) owners, earlier == null ? null : earlier.layout());
    HostList inventory =
        new HostList(
            folder(file, "install_dir", "/opt/magpie"),
            configDir,
            places.stream().map(place -> nodeAt(place, places, whole, configDir)).toList());
    inventory.requireEveryRole();
    if (earlier != null) {
      List<String> changes = inventory.fixed().differencesFrom(earlier);
      NodeConfig.require(changes.isEmpty(), String.join("; ", changes) + ". " + FIXED);
    }
    return inventory;
  }

  /** A voter needs a disk, so only storage nodes are chosen, and one on a host. */
  private static List<String> chooseVoters(List<Place> places) {
    Set<String> hosts = new HashSet<>();
    List<Place> eligible =
        places.stream()
            .filter(place -> place.roles().contains("storage") && hosts.add(place.host()))
            .toList();
    return VoterPlacement.choose(eligible, Place::zone).stream().map(Place::id).toList();
  }

  public FixedSettings fixed() {
    return FixedSettings.of(nodes.get(0).config().settings());
  }

  /** The ids of the voters, in the order of their seats. */
  public List<String> voters() {
    return nodes.get(0).config().voters().stream().map(Endpoint::id).toList();
  }

  /** What the number and the zones of the voters mean, where they are not the best possible. */
  public List<String> voterWarnings() {
    List<NodeConfig> configs = nodes.stream().map(Node::config).toList();
    List<String> zones =
        configs.stream()
            .filter(node -> node.has(Role.VOTER))
            .map(node -> String.valueOf(node.zone()))
            .toList();
    List<String> warnings = new ArrayList<>();
    if (zones.size() == 3) {
      warnings.add(
          "With three voters, the metadata waits if one is lost and another restarts, and a machine"
              + " must never be resumed from a snapshot. Four or more have neither limit.");
    }
    if (configs.stream().map(NodeConfig::zone).distinct().count() > 1) {
      VoterPlacement.indispensable(zones)
          .forEach(
              zone -> warnings.add("The voters have no quorum without the zone " + zone + "."));
    }
    return warnings;
  }

  private static List<Place> placesOf(TomlTable group, TomlTable file) {
    int nodes = group.number("nodes", 1);
    NodeConfig.require(
        nodes >= 1 && nodes <= MAX_NODES_ON_A_HOST,
        "nodes must lie between 1 and " + MAX_NODES_ON_A_HOST);
    int usualPort = file.number("port", Ports.DEFAULT);
    int firstPort = group.number("port", usualPort);
    List<String> roles = group.list("roles", role -> role);
    List<Place> places = new ArrayList<>();
    for (String host : group.list("hosts", host -> host)) {
      for (int port = firstPort; port < firstPort + nodes; port++) {
        // By the port, so that a node keeps its id when others are added to its host.
        String id = host.replace(':', '-') + (port == usualPort ? "" : "-" + port);
        boolean mayVote = port == firstPort;
        places.add(
            new Place(
                group,
                id,
                host,
                port,
                roles.stream().filter(role -> mayVote || !role.equals("voter")).toList()));
      }
    }
    return places;
  }

  private static Node nodeAt(Place place, List<Place> all, TomlTable file, Path configDir) {
    List<Place> voters = all.stream().filter(other -> other.roles().contains("voter")).toList();
    requireDistinct(voters, Place::host, "two voters would share the host ");
    Map<String, Object> keys = new HashMap<>(endpointOf(place));
    keys.put("machine", place.host());
    keys.put("roles", place.roles());
    // Off by default. It fits a shard node into about a quarter of the memory, but leaves it one
    // core and no optimising compiler. Turn it on for many nodes that each do little. See
    // journal/decisions/operations/deployment.md.
    keys.put("small", place.group().flag("small"));
    keys.put("voters", voters.stream().map(HostList::endpointOf).toList());
    keys.put(
        "data_dir", folder(file, "data_dir", "/var/lib/magpie").resolve(place.id()).toString());
    // On its own machine, a name may stand for loopback alone.
    keys.put("listen", place.host().matches("[0-9.]+|.*:.*") ? place.host() : "0.0.0.0");
    if (place.group().has("zone")) {
      keys.put("zone", place.group().text("zone"));
    }
    // The key insecure spares the certificates, and the 17% that TLS added to the nodes' CPU. Off,
    // since it opens every port to whoever reaches it. Turn it on only in a test network that
    // nobody else reaches. See journal/decisions/operations/deployment.md and
    // journal/decisions/security/security.md.
    boolean insecure = file.flag("insecure");
    Path folder = configDir.resolve(place.id()).normalize();
    keys.put("insecure", true);
    NodeConfig plain = ConfigReader.read(file.select(SHARED, keys), folder);
    return new Node(
        insecure ? plain : plain.withSecurity(SecurityFiles.in(folder, place.id())),
        place.group().list("java_options", option -> option),
        // An endpoint refuses what is no host's name.
        place
            .group()
            .list("certificate_names", name -> Endpoint.checkCertifiable(place.id(), name)));
  }

  private static Map<String, Object> endpointOf(Place place) {
    return Map.of("id", place.id(), "host", place.host(), "port", place.port());
  }

  /** It goes into a shell script and a unit as it is. */
  private static Path folder(TomlTable file, String key, String usual) {
    String path = file.text(key, usual);
    NodeConfig.require(
        path.matches("(/[\\w.-]+)+"),
        key + " must be an absolute path of letters, digits, '.', '_' and '-'");
    return Path.of(path);
  }

  /** A host that is written in two ways would count as two machines, and hold two copies. */
  private static void requireOneSpelling(List<Place> places) {
    Map<String, String> spellings = new HashMap<>();
    for (Place place : places) {
      String host = place.host();
      String meant =
          InetAddresses.isInetAddress(host)
              ? InetAddresses.toAddrString(InetAddresses.forString(host))
              : host.toLowerCase(Locale.ROOT).replaceFirst("\\.$", "");
      String first = spellings.computeIfAbsent(meant, unseen -> host);
      NodeConfig.require(
          first.equals(host), first + " and " + host + " are the same host; write it in one way");
    }
  }

  private static void requireDistinct(
      List<Place> places, Function<Place, String> key, String fault) {
    Set<String> seen = new HashSet<>();
    places.stream().map(key).forEach(value -> NodeConfig.require(seen.add(value), fault + value));
  }

  /** On how many machines these nodes will store each event. */
  public Copies.Choice copies() {
    return Copies.among(
        nodes.stream().map(node -> node.config().member()).toList(),
        nodes.get(0).config().copies());
  }

  private void requireEveryRole() {
    NodeConfig.require(!nodes.isEmpty(), "there are no [[machines]] with hosts");

    for (Role role : List.of(Role.INGEST, Role.SHARD, Role.STORAGE, Role.API)) {
      int needed = role == Role.STORAGE ? copies().copies() : 1;
      long hosts =
          nodes.stream()
              .map(Node::config)
              .filter(node -> node.has(role))
              .map(NodeConfig::machine)
              .distinct()
              .count();
      NodeConfig.require(
          hosts >= needed,
          "the role %s is on %d hosts, and needs %d".formatted(role.label(), hosts, needed));
    }
  }
}
