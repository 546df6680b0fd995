package dev.magpie.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MINUTES;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a new group from one whose offsets are gone, which Kafka cannot. The cluster remembers
 * which beginning of each topic and partition it saw first. Thread-safe.
 */
final class FeedClaims {
  private static final Logger LOG = LoggerFactory.getLogger(FeedClaims.class);
  private static final long PAUSE_NANOS = MINUTES.toNanos(10);

  private final ClusterApi cluster;
  private final String group;
  // The paths of the claims that the cluster has answered, or refused for good.
  private final Set<String> settled = ConcurrentHashMap.newKeySet();
  // After a failure, only first plans claim before this time. Guarded by this.
  private long pausedUntilNanos = System.nanoTime();

  FeedClaims(ClusterApi cluster, String group) {
    this.cluster = cluster;
    this.group = group;
  }

  /**
   * Stops the bridge if the plan is a first one, but the group has begun this topic or partition
   * before.
   *
   * @throws IOException if it is such a first plan, and the cluster cannot tell now
   */
  void check(String log, String source, Beginning beginning, Mark plan) throws IOException {
    String reader = beginning.reader();
    boolean begins = reader != null && plan.counts().equals(Counts.NONE);
    String feed = String.join("\n", group, plan.topicId(), log);
    // Kafka's names have no character that a URL must escape.
    String path =
        "/v1/feeds?source=%s&feed=%s&reader=%s"
            .formatted(
                source,
                UUID.nameUUIDFromBytes(feed.getBytes(UTF_8)),
                requireNonNullElse(reader, "earlier"));
    if (!settled.contains(path)) {
      claim(log, path, begins);
    }
  }

  /** One at a time, since a node takes only a few at once. */
  private synchronized void claim(String log, String path, boolean begins) throws IOException {
    if (settled.contains(path) || (!begins && System.nanoTime() - pausedUntilNanos < 0)) {
      return;
    }
    try {
      ClusterApi.Read<byte[]> claim = node -> node.send("POST", path, new byte[0]);
      byte[] answer = cluster.readOnce(begins ? claim : ClusterApi.hurried(claim));
      if (begins && !Json.MAPPER.readTree(answer).path("first").asBoolean(true)) {
        throw new IllegalStateException(
            ("the group %s has fed %s into this cluster before, but its offset there was lost or has"
                    + " expired. Stop all bridges, and reset the group's offsets to where they"
                    + " should go on. To begin anew on purpose, give another --group")
                .formatted(group, log));
      }
      settled.add(path);
    } catch (IOException | Refusal e) {
      if (begins && e instanceof IOException passing) {
        throw passing;
      }
      LOG.warn(
          "The cluster has not noted {}, so a loss of its offset could go unseen: {}",
          log,
          e.getMessage());
      pausedUntilNanos = System.nanoTime() + PAUSE_NANOS;
      if (begins) {
        settled.add(path);
      }
    }
  }
}
