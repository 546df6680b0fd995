package dev.magpie.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Restore;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.List;

/** Reads a cluster's results as exact text, by requests that every release answers. */
final class ResultCopier {
  /**
   * The results of consecutive windows, or none. Those that were asked for and lie before {@code
   * from} have expired, are lost, or never were.
   */
  record Page(long from, List<String> results) {
    long end() {
      return from + results.size();
    }
  }

  private record Head(long window) {}

  private static final int PAGE_CHARACTERS = 8 << 20;

  private ResultCopier() {}

  /** Both windows must be published. The page always ends above {@code from}. */
  static Page read(ClusterApi cluster, long from, long to)
      throws IOException, InterruptedException {
    return cluster.read(node -> readMany(node, from, to));
  }

  /** All that are left of these published windows. */
  static List<String> readAll(ClusterApi cluster, long from, long to)
      throws IOException, InterruptedException {
    List<String> results = new ArrayList<>();
    for (long next = from; next <= to; ) {
      Page page = read(cluster, next, to);
      results.addAll(page.results());
      next = page.end();
    }
    return results;
  }

  /** False if the cluster has another result for this past window, or began after it. */
  static boolean mayHavePublished(ClusterApi cluster, long window, String result)
      throws IOException, InterruptedException {
    try {
      byte[] published = cluster.read(node -> node.get("/v1/windows/" + window));
      return new String(published, UTF_8).equals(result);
    } catch (Refusal refusal) {
      return switch (refusal.status()) {
        case Refusal.EXPIRED -> true;
        case Refusal.NOT_FOUND -> false;
        default -> throw refusal;
      };
    }
  }

  private static Page readMany(NodeApi node, long from, long to) throws IOException {
    List<String> results = new ArrayList<>();
    long first = from;
    String path = "/v1/windows?from=" + from + "&to=" + to;
    try (BufferedReader in = new BufferedReader(new InputStreamReader(node.open(path), UTF_8))) {
      long characters = 0;
      for (String line = in.readLine();
          line != null && characters < PAGE_CHARACTERS;
          line = in.readLine()) {
        // This also fails for a line that was cut.
        long window = Json.MAPPER.readValue(line, Head.class).window();
        first = results.isEmpty() ? window : first;
        if (window != first + results.size()) {
          break;
        }
        results.add(line);
        characters += line.length();
      }
    } catch (IOException | Refusal brokenOff) {
      // What came is good. A range breaks off at a lost window, and only that one's answer says so.
    }
    return results.isEmpty() ? readOne(node, from, to) : new Page(first, results);
  }

  private static Page readOne(NodeApi node, long window, long to) throws IOException {
    try {
      return new Page(window, List.of(new String(node.get("/v1/windows/" + window), UTF_8)));
    } catch (Refusal refusal) {
      if (isLost(refusal)) {
        return new Page(afterLoss(node, window), List.of());
      } else if (isBeforeOldest(refusal)) {
        return new Page(oldestIn(node, window + 1, to + 1), List.of());
      }
      throw refusal;
    }
  }

  /** The gaps that a restore leaves can be too long to try each of their windows. */
  private static long afterLoss(NodeApi node, long window) throws IOException {
    Restore restore;
    try {
      restore = Json.read(node.get("/v1/restore"), Restore.class);
    } catch (Refusal earlierReleaseOrBusy) {
      return window + 1;
    }
    if (restore.plan() == null || window >= restore.firstWindow()) {
      return window + 1;
    }
    return restore.plan().runs().stream()
        .filter(run -> run.kind() == Restore.Kind.RESULTS && run.end() > window + 1)
        .mapToLong(run -> Math.max(run.from(), window + 1))
        .min()
        .orElse(restore.firstWindow());
  }

  /** The first window of {@code [from, end)} that is not before the oldest, or {@code end}. */
  private static long oldestIn(NodeApi node, long from, long end) throws IOException {
    if (from >= end) {
      return end;
    }
    long middle = from + (end - from) / 2;
    try {
      node.get("/v1/windows/" + middle);
    } catch (Refusal refusal) {
      if (isBeforeOldest(refusal)) {
        return oldestIn(node, middle + 1, end);
      } else if (!isLost(refusal)) {
        throw refusal;
      }
    }
    return oldestIn(node, from, middle);
  }

  private static boolean isLost(Refusal refusal) {
    return refusal.status() == Refusal.EXPIRED && !refusal.detail().contains("has expired");
  }

  private static boolean isBeforeOldest(Refusal refusal) {
    return refusal.status() == Refusal.NOT_FOUND
        || (refusal.status() == Refusal.EXPIRED && !isLost(refusal));
  }
}
