package dev.magpie.lab.torture.nemesis;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Network and mount namespaces for a whole run, in which each node gets a network and a disk of its
 * own. They need no privileges, touch nothing outside, and vanish with their last process.
 */
public final class Sandbox {
  static final String SUBNET = "198.18.0.";
  static final String CLIENTS = SUBNET + "254";

  private static final String OUTSIDE = "magpie.torture.outside";
  private static final String UNSHARE = "unshare --user --map-root-user --net --mount";
  private static final String PREPARE =
      """
      mount -t tmpfs run /run
      ip link set lo up
      ip link add name switch type bridge
      ip address add %s/24 dev switch
      ip link set switch up
      """
          .formatted(CLIENTS);
  private static final String PLUG_IN =
      """
      ip netns add "$1"
      ip link add name "$1" type veth peer name eth0 netns "$1"
      ip link set "$1" master switch up
      nsenter --net="/run/netns/$1" sh -ec "
        ip link set lo up; ip address add $2/24 dev eth0; ip link set eth0 up"
      mkdir "/run/$1"
      mount -t tmpfs -o "size=$3" disk "/run/$1"
      """;
  private static final String TRY_TOOLS =
      """
      nft 'add table bridge t; add chain bridge t c; add rule bridge t c numgen random mod 2 < 1 drop'
      tc qdisc add dev "$1" root tbf rate 1mbit burst 64k latency 1s
      """;

  private Sandbox() {}

  /** Why this machine cannot make one, if it cannot. */
  public static Optional<String> obstacle() throws InterruptedException {
    try {
      Shell.run(UNSHARE + " sh -ec \"$1\" sh n1 $2 1m", PREPARE + PLUG_IN + TRY_TOOLS, SUBNET + 1);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** Runs this program again within a new sandbox, and returns its exit status. */
  public static int rerun(Class<?> main, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(UNSHARE.split(" ")));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.add("-D" + OUTSIDE + "=" + networkNamespace());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    command.addAll(arguments);
    return new ProcessBuilder(command)
        .redirectOutput(ProcessBuilder.Redirect.INHERIT)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start()
        .waitFor();
  }

  /** Whether {@link #rerun} started this process. Only then may networks and mounts be changed. */
  public static boolean isInside() throws IOException {
    String outside = System.getProperty(OUTSIDE);
    return outside != null && outside.startsWith("net:") && !outside.equals(networkNamespace());
  }

  static void prepare() throws IOException, InterruptedException {
    // The pipe closes however the process outside ends.
    Thread orphaned =
        new Thread(
            () -> {
              try {
                System.in.transferTo(OutputStream.nullOutputStream());
              } catch (IOException closed) {
                // The same news.
              }
              Runtime.getRuntime().exit(1);
            },
            "end-with-parent");
    orphaned.setDaemon(true);
    orphaned.start();
    Shell.run(PREPARE);
  }

  /** Gives a node its address and its disk, and returns where that is mounted. */
  static Path plugIn(String node, String address, long diskBytes)
      throws IOException, InterruptedException {
    Shell.run(PLUG_IN, node, address, diskBytes);
    return Path.of("/run", node);
  }

  static List<String> enter(String node) {
    return List.of("nsenter", "--net=/run/netns/" + node);
  }

  private static String networkNamespace() throws IOException {
    return Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
  }
}
