package dev.magpie.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Restore;
import dev.magpie.protocol.Restore.Kind;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.List;

/** Copies a cluster's results as exact text, by requests that every release answers. */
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

  /** Adds each result before {@code end} that the cluster has and the backup lacks. */
  static void copy(
      ClusterApi cluster, Fetcher fetcher, BackupFolder backup, Activity activity, long end)
      throws IOException, InterruptedException {
    long oldest = fetcher.oldest(0, end, window -> node -> isKept(node, window));
    RangeSet<Long> lacking =
        WindowSets.minus(Range.closedOpen(oldest, end), backup.holdings().covered(Kind.RESULTS));
    RangeSet<Long> gaps = null;
    try (PartWriter files = new PartWriter(backup, Kind.RESULTS)) {
      for (Range<Long> row : lacking.asRanges()) {
        for (long next = row.lowerEndpoint(); next < row.upperEndpoint(); ) {
          activity.update("Backing up results: " + (end - next) + " to go");
          Page page =
              fetcher
                  .fetch(Kind.RESULTS, WindowSets.spanOf(next), pageOf(next, row.upperEndpoint()))
                  .orElse(new Page(next + 1, List.of()));
          next = page.from();
          for (String result : page.results()) {
            files.add(next++, 1, result);
          }
          if (page.results().isEmpty()) {
            gaps = gaps == null ? gapsOfRestore(cluster) : gaps;
            Range<Long> gap = gaps.rangeContaining(next);
            next = gap == null ? next : gap.upperEndpoint();
          }
        }
      }
    }
  }

  /** All of {@code [from, end)} must be published. The page always ends above {@code from}. */
  static ClusterApi.Read<Page> pageOf(long from, long end) {
    return node -> readMany(node, from, end - 1);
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
    return results.isEmpty() ? readOne(node, from) : new Page(first, results);
  }

  private static Page readOne(NodeApi node, long window) throws IOException {
    try {
      return new Page(window, List.of(new String(node.get("/v1/windows/" + window), UTF_8)));
    } catch (Refusal refusal) {
      if (isLost(refusal) || isBeforeOldest(refusal)) {
        return new Page(window + 1, List.of());
      }
      throw refusal;
    }
  }

  /** These never get a result, and can be too many to try each. */
  private static RangeSet<Long> gapsOfRestore(ClusterApi cluster) throws InterruptedException {
    RangeSet<Long> gaps = TreeRangeSet.create();
    Restore restore;
    try {
      restore = Json.read(cluster.read(node -> node.get("/v1/restore")), Restore.class);
    } catch (IOException | Refusal earlierReleaseOrBusy) {
      return gaps;
    }
    if (restore.done() && restore.plan() != null) {
      gaps.add(Range.closedOpen(0L, restore.firstWindow()));
      restore.plan().runs().stream()
          .filter(run -> run.kind() == Kind.RESULTS)
          .forEach(run -> gaps.remove(WindowSets.spanOf(run)));
    }
    return gaps;
  }

  /** Whether the window is the cluster's oldest or a later one, lost or not. */
  private static boolean isKept(NodeApi node, long window) throws IOException {
    try {
      node.get("/v1/windows/" + window);
      return true;
    } catch (Refusal refusal) {
      if (isLost(refusal) || isBeforeOldest(refusal)) {
        return isLost(refusal);
      }
      throw refusal;
    }
  }

  /** The releases that state no reason are fixed, and so are their words. */
  private static boolean isLost(Refusal refusal) {
    return refusal.gone() == Gone.LOST
        || (refusal.gone() == Gone.UNSTATED && !refusal.detail().contains("has expired"));
  }

  private static boolean isBeforeOldest(Refusal refusal) {
    return refusal.status() == Refusal.NOT_FOUND || (refusal.gone() != null && !isLost(refusal));
  }
}
