package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's view of the cluster, as {@code /v1/status} gives it.
 *
 * @param node the node that answered
 * @param clusterId absent until the node or its data folder has joined
 * @param format in which that node writes and speaks; absent until it has joined
 * @param ready whether it is serving, and every group has room for new events
 * @param serving whether every group has a serving owner and results are being published
 * @param waitingFor in plain words, whatever holds the cluster or this node up
 * @param settings absent until the node has joined
 * @param clock absent until the node has joined
 * @param lagMs how long ago the oldest unpublished window ended, or 0 if it has not
 * @param copies on how many machines new events should be stored, or 0 until the node has joined
 * @param receiptCopies how many of those must be on disk before a receipt is given, or 0 likewise
 */
public record ClusterStatus(
    String node,
    @Nullable String clusterId,
    @Nullable Integer format,
    boolean ready,
    boolean serving,
    List<String> waitingFor,
    @Nullable ClusterSettings settings,
    @Nullable String publisher,
    @Nullable Long latestWindow,
    long lagMs,
    @Nullable Clock clock,
    int copies,
    int receiptCopies,
    List<Node> nodes,
    List<Group> groups) {

  /** In plain words, what limits the cluster without holding it up. */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public List<String> warnings() {
    long machines =
        nodes.stream()
            .filter(member -> member.has("shard") && !member.draining())
            .map(Node::machine)
            .distinct()
            .count();
    if (settings == null || machines <= settings.layout().suitedMachines()) {
      return List.of();
    }
    return List.of(
        "%d groups are enough for %d machines, and %d have the role shard."
                .formatted(settings.layout().groups(), settings.layout().suitedMachines(), machines)
            + " A group cannot be split, so further machines add little or nothing."
            + " To grow, set up a new cluster with a larger max_machines.");
  }

  /** How events are stored, in plain sentences. A node of 0.5 gives no {@code receiptCopies}. */
  public static String describeCopies(int copies, int receiptCopies) {
    if (copies == 1) {
      return "Events have 1 copy, so a lost disk loses them.";
    }
    if (receiptCopies == 0) {
      return "Events have %d copies.".formatted(copies);
    }
    String sentence =
        "Events have %d copies, and a receipt takes %d of them.".formatted(copies, receiptCopies);
    return receiptCopies < 3
        ? sentence + " Never resume a machine from a snapshot with its memory."
        : sentence;
  }

  /**
   * The cluster's time, and how the voters' clocks stand to it.
   *
   * @param halfSpeed whether it runs at half speed, so that the clocks can catch up with it
   * @param votersAheadMs how far a majority of the clocks is ahead of it; absent if none agrees
   * @param voters those that answered just now
   * @param disagreement in plain words, if that majority is more than a second away
   */
  public record Clock(
      long timeMs,
      boolean halfSpeed,
      @Nullable Long votersAheadMs,
      List<VoterClock> voters,
      @Nullable String disagreement) {}

  /** How far one voter's clock is ahead of the cluster's time. */
  public record VoterClock(String node, long aheadMs) {}

  /**
   * A member of the cluster.
   *
   * @param release absent while it is down
   * @param handicap {@link #ONE_LOG} for each log that it takes fewer than the busiest node has,
   *     because it has been late or has just started
   * @param cpuMs the CPU time of the node's process so far
   * @param storedBytes what its storage holds on disk
   * @param shortSegments its log segments of which it has no whole copy yet, or which too few
   *     machines serve; and one more while its voter has not caught up
   */
  public record Node(
      String id,
      String url,
      String machine,
      @Nullable String zone,
      List<String> roles,
      boolean up,
      @Nullable Release release,
      boolean draining,
      int handicap,
      long cpuMs,
      long storedBytes,
      int shortSegments,
      Traffic traffic) {
    public static final int ONE_LOG = 10;

    public boolean has(String role) {
      return roles.contains(role);
    }
  }

  /**
   * A node's dealings with the others, apart from storage. Requests count from its start.
   *
   * @param peerRequests sent and received
   */
  public record Traffic(int peerConnections, long peerRequests, long metadataRequests) {
    public static final Traffic NONE = new Traffic(0, 0, 0);
  }

  /**
   * The shards from {@code firstShard} to {@code lastShard}, which share a log.
   *
   * @param epoch rises at each takeover
   * @param copies how many nodes its new entries reach
   */
  public record Group(
      int group,
      int firstShard,
      int lastShard,
      @Nullable String owner,
      long epoch,
      boolean serving,
      int copies) {}
}
