package dev.magpie.client;

import dev.magpie.client.Host.Link;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Frames;
import dev.magpie.protocol.Reply;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which node gets the batches. A link starts as a candidate, becomes current once its node
 * has greeted, and then lingers as the previous one until its successor gives a receipt. So trying
 * a dead node costs nothing, and leaving one that was merely slow wastes none of its work. If the
 * successors give none either, one older link stays open for long. So receipts get through a very
 * slow network, and yet the client never waits long before it tries another node.
 *
 * <p>Any node will do after a failure, since it holds the batches until their group has a new owner
 * and then passes them on. The one that will be that owner is tried first, if it is known.
 *
 * <p>But to go round an owner that is only slow would double its work. So after a silence the other
 * node gets a question at first, and no batch. Its link is a spare, until it names another owner or
 * the silence has lasted much longer.
 */
final class Route {
  private static final Logger LOG = LoggerFactory.getLogger(Route.class);
  private static final long HINT_GAP_MS = 2_000;
  private static final int MAX_CANDIDATES = 3;
  private static final long KEEP_OLDEST_MS = 20_000;
  private static final long KEEP_SPARE_MS = 30_000;

  /** Hears that another link has become the current one. */
  interface Mover {
    void moved(Reply.Greeting greeting, long greetedAtMs);
  }

  private record Greeted(Link link, Reply.Greeting greeting, long atMs) {}

  private final Function<String, Link> connect;
  private final NodeBook nodes;
  private final Patience patience;
  private final RandomGenerator random;
  private final boolean discover;
  private final String source;
  private final Mover mover;

  // Oldest first. One that is slow to greet gets a rival, and stays: a busy node that was always
  // hung up on would spend all its time on handshakes.
  private final Deque<Link> candidates = new ArrayDeque<>();
  private volatile @Nullable Link current;
  private @Nullable Link previous;
  private @Nullable Link oldest;
  private long keepOldestUntilMs;
  private @Nullable Greeted spare;
  private long keepSpareUntilMs;
  private boolean takesQuestions;
  private boolean hasSought;
  // The last node that was named as the owner, in a hint or an answer.
  private @Nullable String named;
  // Of the present silence: whether the spare has answered, the owner that it has named, and when
  // the current node is left: unless it is named as the owner, and in any case.
  private boolean answered;
  private @Nullable String owner;
  private long patientUntilMs;
  private long leaveAtMs;
  // Unless it is given, that of the first greeting, which comes from a given URL. Any address can
  // lead to a node of another cluster, whose receipts would be for events that our results never
  // count.
  private @Nullable String clusterId;
  // The latest that a node has told. Former voters that were restored from backups serve the past
  // under the right id, and only this gives them away.
  private long generation;
  private long connectAtMs;
  private long hintsFromMs;
  // True from the start, and from the current link's failure, until some node answers.
  private boolean searching = true;

  Route(
      Function<String, Link> connect,
      NodeBook nodes,
      Patience patience,
      RandomGenerator random,
      Settings settings,
      Mover mover) {
    this.mover = mover;
    this.source = settings.source();
    this.random = random;
    this.connect = connect;
    this.nodes = nodes;
    this.patience = patience;
    this.discover = settings.discover();
    this.clusterId = settings.clusterId();
  }

  @Nullable Link current() {
    return current;
  }

  boolean searching() {
    return searching;
  }

  /** Whether a silence would lead to a question to another node, and it has not just moved. */
  boolean canAsk(long nowMs) {
    return discover && takesQuestions && previous == null && nodes.trustsSeveral(nowMs);
  }

  boolean hasSpare() {
    return spare != null;
  }

  /** Does what is due, and returns when more will be. */
  long advance(long nowMs) {
    if (spare != null && searching) {
      if (current == null || (answered && nowMs >= leaveAtMs)) {
        moveTo(spare, nowMs);
      } else if (answered) {
        return leaveAtMs;
      } else if (nowMs < connectAtMs) {
        return connectAtMs;
      } else {
        nodes.failed(spare.link.url(), nowMs);
        patience.timedOut();
        closeSpare();
      }
    } else if (nowMs >= keepSpareUntilMs) {
      closeSpare();
    }
    if (nowMs >= connectAtMs) {
      if (!candidates.isEmpty()) {
        LOG.debug("{}: no greeting", candidates.getLast().url());
        nodes.failed(candidates.getLast().url(), nowMs);
        if (searching) {
          patience.timedOut();
        }
      }
      if (searching) {
        approach(nodes.pick(nowMs), nowMs);
      } else {
        closeCandidates();
      }
    }
    return searching || !candidates.isEmpty() ? connectAtMs : Long.MAX_VALUE;
  }

  /** Time in which this process stood still is not held against a node. */
  void excuse(long stalledMs) {
    connectAtMs += candidates.isEmpty() && spare == null ? 0 : stalledMs;
    patientUntilMs += stalledMs;
    leaveAtMs += stalledMs;
  }

  void greeted(Link link, Reply.Greeting greeting, long nowMs) {
    if (!candidates.contains(link)) {
      if (link.equals(current)) {
        if (greeting.generation() > generation) {
          generation = greeting.generation();
          closeSpare();
        }
        takesQuestions = greeting.form() >= Batch.CODED_FORM;
        nodes.learnMore(discover ? greeting.nodes() : List.of());
        // Now that it knows the source, it names the next owner of its group first.
        nodes.prefer(discover ? greeting.nodes() : List.of());
      }
      return;
    }
    if (clusterId != null && !clusterId.equals(greeting.clusterId())) {
      Warnings.OTHER_CLUSTER.warn(
          "{} is a node of another cluster than {}, and gets no events. To send to it, build a new client",
          link.url(),
          clusterId);
      broke(link, "it belongs to another cluster", nowMs);
      return;
    }
    if (greeting.generation() < generation) {
      Warnings.OTHER_CLUSTER.warn(
          "{} gets no events until it knows generation {} of the voters. If the whole cluster was restored from a backup, build a new client",
          link.url(),
          generation);
      broke(link, "it knows only former voters", nowMs);
      return;
    }
    clusterId = greeting.clusterId();
    generation = greeting.generation();
    if (discover) {
      nodes.learn(greeting.nodes());
    }
    candidates.remove(link);
    Greeted greeted = new Greeted(link, greeting, nowMs);
    if (searching
        && current != null
        && nowMs < leaveAtMs
        && discover
        && greeting.form() >= Batch.CODED_FORM
        && !link.url().equals(owner)) {
      spare = greeted;
      ask(link, nowMs);
    } else {
      moveTo(greeted, nowMs);
    }
  }

  private void ask(Link link, long nowMs) {
    closeCandidates();
    answered = false;
    connectAtMs = nowMs + patience.timeoutMs();
    keepSpareUntilMs = nowMs + KEEP_SPARE_MS;
    link.send(Frames.question(source));
  }

  /**
   * For a client that has had nothing to send. Otherwise a fleet's first batches would be
   * forwarded, and all its clients would move, just when the load comes.
   */
  void seekOwner(long nowMs) {
    if (current != null && !hasSought && canAsk(nowMs)) {
      hasSought = true;
      hintsFromMs = nowMs;
      current.send(Frames.question(source));
    }
  }

  /** The answer to the question, or news of a change. Null if no one node is the best. */
  void heardOfOwner(Link link, @Nullable String url, long nowMs) {
    if (link.equals(current) && hasSought && !searching) {
      hinted(url, nowMs);
    }
    if (spare == null || !link.equals(spare.link) || !searching || current == null) {
      return;
    }
    answered = true;
    boolean isNews = url != null && !url.equals(named);
    named = url;
    if (url == null) {
      leaveAtMs = Math.min(leaveAtMs, patientUntilMs);
    } else if (url.equals(link.url())) {
      moveTo(spare, nowMs);
    } else if (!url.equals(current.url()) && !nodes.shuns(url, nowMs)) {
      closeSpare();
      owner = url;
      approach(url, nowMs);
    } else if (!url.equals(current.url()) && isNews) {
      // A new owner may have been too busy to greet. The spare passes the batches on to it.
      moveTo(spare, nowMs);
    }
  }

  private void moveTo(Greeted next, long nowMs) {
    if (next.equals(spare)) {
      spare = null;
    }
    closeSpare();
    nodes.prefer(List.of());
    if (current != null) {
      leave(current, nowMs);
    }
    if (searching) {
      // A failed node's clients all come at once. Their next handshakes can wait, and spread out.
      hintsFromMs = nowMs + random.nextLong(HINT_GAP_MS);
    }
    current = next.link;
    takesQuestions = next.greeting.form() >= Batch.CODED_FORM;
    endSearch();
    mover.moved(next.greeting, next.atMs);
  }

  /** The current node has given a receipt, so it works, even if it had stalled. */
  void confirmed(Link link, long nowMs) {
    nodes.works(link.url(), nowMs);
    closeEarlierLinks();
    stayWith(link);
  }

  /** The current node has spoken, so a search for another is over. */
  void stayWith(Link link) {
    if (searching) {
      nodes.forgive(link.url());
      endSearch();
      if (spare != null && spare.link.url().equals(link.url())) {
        closeSpare();
      }
    }
  }

  /**
   * A node that was left has given a receipt after all. To go round it would make it no quicker,
   * and carry each batch twice, so the next hint may lead back to it.
   */
  void answeredLate(Link link) {
    nodes.forgive(link.url());
  }

  /** The current node names a better one. */
  void hinted(@Nullable String url, long nowMs) {
    named = url == null ? named : url;
    if (url != null
        && discover
        && candidates.isEmpty()
        && nowMs >= hintsFromMs
        && !(current != null && current.url().equals(url))
        && !nodes.shuns(url, nowMs)) {
      hintsFromMs = nowMs + HINT_GAP_MS;
      approach(url, nowMs);
    }
  }

  /** The current node has saved nothing for too long. It is used until another takes its place. */
  void stalled(long bearUntilMs, long stayUntilMs, long nowMs) {
    if (current != null) {
      LOG.debug("{} saves nothing; looking for another node", current.url());
      nodes.failed(current.url(), nowMs);
      patience.timedOut();
      searching = true;
      patientUntilMs = bearUntilMs;
      leaveAtMs = stayUntilMs;
      connectAtMs = candidates.isEmpty() ? nowMs : connectAtMs;
      if (spare != null) {
        ask(spare.link, nowMs);
      }
    }
  }

  void broke(Link link, String reason, long nowMs) {
    link.close();
    if (link.equals(current)) {
      current = null;
      searching = true;
    } else if (spare != null && link.equals(spare.link)) {
      spare = null;
    } else if (!candidates.remove(link)) {
      return;
    }
    LOG.debug("{}: {}", link.url(), reason);
    nodes.failed(link.url(), nowMs);
    if (searching && candidates.isEmpty()) {
      connectAtMs = nowMs + patience.pauseMs(nowMs);
    }
  }

  private void leave(Link link, long nowMs) {
    if (oldest == null || nowMs >= keepOldestUntilMs) {
      hangUp(oldest);
      oldest = previous;
      keepOldestUntilMs = nowMs + KEEP_OLDEST_MS;
    } else {
      hangUp(previous);
    }
    previous = link;
  }

  /** For when they can owe no receipt that is still wanted. */
  void closeEarlierLinks() {
    hangUp(oldest);
    oldest = null;
    hangUp(previous);
    previous = null;
  }

  private static void hangUp(@Nullable Link link) {
    if (link != null) {
      link.close();
    }
  }

  /** Closes every link. The next {@link #advance} would search afresh. */
  void close() {
    searching = true;
    connectAtMs = 0;
    closeEarlierLinks();
    hangUp(current);
    current = null;
    closeCandidates();
    closeSpare();
  }

  private void closeSpare() {
    if (spare != null) {
      spare.link.close();
      spare = null;
    }
  }

  private void endSearch() {
    searching = false;
    owner = null;
    closeCandidates();
  }

  private void closeCandidates() {
    candidates.forEach(Link::close);
    candidates.clear();
  }

  private void approach(String url, long nowMs) {
    if (candidates.size() == MAX_CANDIDATES) {
      candidates.removeFirst().close();
    }
    candidates.addLast(connect.apply(url));
    // The move that a hint suggests is in no hurry.
    connectAtMs = nowMs + (searching ? patience.timeoutMs() : HINT_GAP_MS);
  }
}
