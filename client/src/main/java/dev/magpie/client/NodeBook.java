package dev.magpie.client;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes that a client knows, and which of them failed it lately. */
final class NodeBook {
  private static final long FIRST_SHUN_MS = 4_000;
  private static final long MAX_SHUN_MS = 64_000;
  private static final int MOST_LEARNT = 64;

  private record Failure(long atMs, long shunMs) {}

  private final List<String> given;
  private final RandomGenerator random;
  private final Map<String, Failure> failures = new HashMap<>();
  private List<String> known;
  private @Nullable String preferred;

  NodeBook(List<String> given, RandomGenerator random) {
    this.given = given;
    this.random = random;
    known = given;
  }

  /** Replaces what was learnt before. The given nodes are never forgotten. */
  void learn(List<String> urls) {
    known = Stream.concat(given.stream(), urls.stream()).distinct().toList();
  }

  /** Keeps the most recent of what was learnt before. */
  void learnMore(List<String> urls) {
    learn(Stream.concat(urls.stream(), known.stream()).distinct().limit(MOST_LEARNT).toList());
  }

  /** The first of these, if any, is tried before all others. */
  void prefer(List<String> urls) {
    preferred = urls.isEmpty() ? null : urls.get(0);
  }

  void failed(String url, long nowMs) {
    failures.values().removeIf(failure -> nowMs - failure.atMs > 2 * MAX_SHUN_MS);
    Failure last = failures.get(url);
    // Failing again while shunned is the same outage, which proves nothing new.
    long shunMs = last == null ? FIRST_SHUN_MS : last.shunMs * (shuns(url, nowMs) ? 1 : 2);
    failures.put(url, new Failure(nowMs, Math.min(shunMs, MAX_SHUN_MS)));
  }

  /** The node has saved a batch after it was left, so it was only slow. */
  void forgive(String url) {
    failures.remove(url);
  }

  /** The node works. Once it has done so for as long as it was shunned, it starts afresh. */
  void works(String url, long nowMs) {
    Failure failure = failures.get(url);
    if (failure != null && nowMs >= failure.atMs + 2 * failure.shunMs) {
      forgive(url);
    }
  }

  boolean shuns(String url, long nowMs) {
    Failure failure = failures.get(url);
    return failure != null && nowMs < failure.atMs + failure.shunMs;
  }

  boolean trustsSeveral(long nowMs) {
    return known.stream().filter(url -> !shuns(url, nowMs)).limit(2).count() > 1;
  }

  /**
   * The preferred node, or any in good standing, so that a dead node's clients spread out; else
   * each in turn.
   */
  String pick(long nowMs) {
    if (preferred != null && !shuns(preferred, nowMs)) {
      return preferred;
    }
    List<String> trusted = known.stream().filter(url -> !shuns(url, nowMs)).toList();
    if (!trusted.isEmpty()) {
      return trusted.get(random.nextInt(trusted.size()));
    }
    return known.stream().min(Comparator.comparingLong(this::failedAtMs)).orElseThrow();
  }

  private long failedAtMs(String url) {
    Failure failure = failures.get(url);
    return failure == null ? 0 : failure.atMs;
  }
}
