package dev.magpie.lab.torture.nemesis;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Faults of the sandbox's switch. Packets vanish, so senders learn nothing but by waiting. */
final class Network {
  private static final String TABLE =
      """
      add table bridge faults
      delete table bridge faults
      add table bridge faults
      add chain bridge faults links
      add chain bridge faults between { type filter hook forward priority 0; }
      add chain bridge faults to_clients { type filter hook input priority 0; }
      add chain bridge faults from_clients { type filter hook output priority 0; }
      add rule bridge faults between jump links
      add rule bridge faults to_clients jump links
      add rule bridge faults from_clients jump links
      """;

  private final List<String> rules = new ArrayList<>();
  private final Set<String> throttled = new HashSet<>();

  /** Loses all that the first addresses send to the second. */
  Network cut(Collection<String> from, Collection<String> to) {
    return lose(100, from, to);
  }

  Network cutBothWays(Collection<String> one, Collection<String> other) {
    return cut(one, other).cut(other, one);
  }

  Network lose(int percent, Collection<String> from, Collection<String> to) {
    rules.add(
        "ip saddr {%s} ip daddr {%s} numgen random mod 100 <= %d drop"
            .formatted(String.join(",", from), String.join(",", to), percent - 1));
    return this;
  }

  Network closePort(String address, int port) {
    rules.add("ip daddr %s tcp dport %d drop".formatted(address, port));
    return this;
  }

  /** Puts all the rules in force at one moment. */
  void apply() throws IOException, InterruptedException {
    StringBuilder script = new StringBuilder(TABLE);
    rules.forEach(rule -> script.append("add rule bridge faults links ").append(rule).append('\n'));
    Shell.run("printf %s \"$1\" | nft -f -", script);
  }

  /** Narrows a node's link both ways. Its queue then delays every packet, by up to this much. */
  void throttle(String node, int kilobits, int queueMs) throws IOException, InterruptedException {
    throttled.add(node);
    Shell.run(
        """
        tc qdisc replace dev "$1" root tbf rate "$2kbit" burst 16k latency "$3ms"
        nsenter --net="/run/netns/$1" tc qdisc replace dev eth0 root tbf rate "$2kbit" burst 16k latency "$3ms"
        """,
        node,
        kilobits,
        queueMs);
  }

  void heal() throws IOException, InterruptedException {
    if (!rules.isEmpty()) {
      rules.clear();
      apply();
    }
    for (String node : throttled) {
      Shell.run(
          """
          tc qdisc del dev "$1" root
          nsenter --net="/run/netns/$1" tc qdisc del dev eth0 root
          """,
          node);
    }
    throttled.clear();
  }
}
