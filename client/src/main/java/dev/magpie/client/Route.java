package dev.magpie.client;

import dev.magpie.client.Host.Link;
import dev.magpie.protocol.Reply;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which node gets the batches. A link starts as the candidate, becomes current once its
 * node has greeted, and then lingers as the previous one until its successor gives a receipt. So
 * trying a dead node costs nothing, and leaving one that was merely slow wastes none of its work.
 */
final class Route {
  private static final Logger LOG = LoggerFactory.getLogger(Route.class);
  private static final long HINT_GAP_MS = 2_000;

  private final Function<String, Link> connect;
  private final NodeBook nodes;
  private final Patience patience;
  private final boolean discover;

  private @Nullable Link candidate;
  private volatile @Nullable Link current;
  private @Nullable Link previous;
  private long candidateDeadlineMs;
  private long connectAtMs;
  private long hintsFromMs;
  // True from the start, and from the current link's failure, until a candidate greets.
  private boolean searching = true;

  Route(Function<String, Link> connect, NodeBook nodes, Patience patience, boolean discover) {
    this.connect = connect;
    this.nodes = nodes;
    this.patience = patience;
    this.discover = discover;
  }

  @Nullable Link current() {
    return current;
  }

  boolean searching() {
    return searching;
  }

  /** Does what is due, and returns when more will be. */
  long advance(long nowMs) {
    if (candidate != null && nowMs >= candidateDeadlineMs) {
      if (searching) {
        patience.timedOut();
      }
      broke(candidate, "no greeting", nowMs);
    }
    if (candidate == null && searching && nowMs >= connectAtMs) {
      approach(nodes.pick(nowMs), nowMs);
    }
    return candidate != null ? candidateDeadlineMs : searching ? connectAtMs : Long.MAX_VALUE;
  }

  /** Time in which this process stood still is not held against a node. */
  void excuse(long stalledMs) {
    candidateDeadlineMs += stalledMs;
  }

  /** Returns whether the link has become the current one. */
  boolean greeted(Link link, Reply.Greeting greeting) {
    if (!link.equals(candidate)) {
      return false;
    }
    if (discover) {
      nodes.learn(greeting.nodes());
    }
    if (current != null) {
      closePrevious();
      previous = current;
    }
    current = link;
    candidate = null;
    searching = false;
    return true;
  }

  /** The current node names a better one. */
  void hinted(@Nullable String url, long nowMs) {
    if (url != null
        && discover
        && candidate == null
        && nowMs >= hintsFromMs
        && !(current != null && current.url().equals(url))
        && !nodes.shuns(url, nowMs)) {
      hintsFromMs = nowMs + HINT_GAP_MS;
      approach(url, nowMs);
    }
  }

  /** The current node has saved nothing for too long. It is used until another greets. */
  void stalled(long nowMs) {
    if (current != null) {
      LOG.debug("{} saves nothing; looking for another node", current.url());
      nodes.failed(current.url(), nowMs);
      patience.timedOut();
      searching = true;
    }
  }

  void broke(Link link, String reason, long nowMs) {
    link.close();
    if (link.equals(current)) {
      current = null;
      searching = true;
    } else if (link.equals(candidate)) {
      candidate = null;
    } else {
      return;
    }
    LOG.debug("{}: {}", link.url(), reason);
    nodes.failed(link.url(), nowMs);
    if (searching) {
      connectAtMs = nowMs + patience.pauseMs(nowMs);
    }
  }

  void closePrevious() {
    if (previous != null) {
      previous.close();
      previous = null;
    }
  }

  void close() {
    closePrevious();
    if (current != null) {
      current.close();
      current = null;
    }
    if (candidate != null) {
      candidate.close();
    }
  }

  private void approach(String url, long nowMs) {
    candidate = connect.apply(url);
    candidateDeadlineMs = nowMs + patience.timeoutMs();
  }
}
