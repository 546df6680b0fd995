package dev.magpie.lab.verify;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Checks published results against an exact replay of the saved events, groups in parallel. */
public final class ReplayVerifier implements AutoCloseable {
  private final ClusterApi cluster;
  private final Layout layout;
  private final ExecutorService readers;

  public ReplayVerifier(ClusterApi cluster) throws IOException, InterruptedException {
    this.cluster = cluster;
    layout = cluster.read(NodeApi::settings).layout();
    // More than the cores, because a reader also waits for the network.
    readers = Executors.newFixedThreadPool(2 * Runtime.getRuntime().availableProcessors());
  }

  public Layout layout() {
    return layout;
  }

  /** Throws if the window is not published, or none of it can be replayed: that is never a pass. */
  public Verdict verify(long window) throws IOException, InterruptedException {
    return verify(resultOf(window));
  }

  public Verdict verify(WindowResult result) throws IOException, InterruptedException {
    if (!includesAnyShard(result)) {
      throw new IOException("the result of window " + result.window() + " lacks every shard");
    }
    List<String> violations = new ArrayList<>();
    return ResultChecker.check(layout, result, tally(result, violations)).with(violations);
  }

  /** Replays every window that the rollup includes, and holds four bytes for each event. */
  public Verdict verify(Rollup rollup) throws IOException, InterruptedException {
    RollupChecker checker = new RollupChecker(layout, rollup);
    List<String> violations = new ArrayList<>();
    boolean anyShard = false;
    for (long window = rollup.from(); window <= rollup.to(); window++) {
      if (checker.includes(window)) {
        WindowResult result = resultOf(window);
        checker.add(result, tally(result, violations));
        anyShard |= includesAnyShard(result);
      }
    }
    if (!anyShard) {
      throw new IOException("the rollup lacks every shard of every window");
    }
    return checker.verdict().with(violations);
  }

  /**
   * Replays every window that the breakdown includes, without the node's filter, and holds four
   * bytes for each event.
   */
  public Verdict verify(Map<String, Set<String>> where, BreakdownAnswer breakdown)
      throws IOException, InterruptedException {
    BreakdownChecker checker = new BreakdownChecker(layout, where, breakdown);
    for (long next = breakdown.from(); next <= breakdown.to(); next++) {
      long window = next;
      for (int each = 0; each < layout.groups(); each++) {
        int group = each;
        if (checker.includes(window, group)) {
          cluster
              .read(
                  node -> {
                    List<SavedBatch> batches = new ArrayList<>();
                    node.replayWithLabels(group, window, window, EventFilter.ALL, batches::add);
                    return batches;
                  })
              .forEach(saved -> checker.add(window, saved));
        }
      }
    }
    return checker.verdict();
  }

  private boolean includesAnyShard(WindowResult result) {
    Set<Integer> missing = Set.copyOf(result.missingShards());
    return IntStream.range(0, layout.shards()).anyMatch(shard -> !missing.contains(shard));
  }

  /** Throws if the window is not published. */
  public WindowResult resultOf(long window) throws IOException, InterruptedException {
    WindowResult result =
        cluster
            .read(node -> node.result(window))
            .orElseThrow(() -> new IOException("window " + window + " is not published"));
    if (result.window() != window) {
      throw new IOException("asked for window " + window + " and got " + result.window());
    }
    return result;
  }

  private ExactTally tally(WindowResult result, List<String> violations)
      throws IOException, InterruptedException {
    CompletionService<GroupReplay> replays = new ExecutorCompletionService<>(readers);
    for (int i = 0; i < layout.groups(); i++) {
      int group = i;
      replays.submit(() -> cluster.read(node -> replay(node, group, result)));
    }
    ExactTally truth = new ExactTally();
    for (int i = 0; i < layout.groups(); i++) {
      try {
        GroupReplay replay = replays.take().get();
        truth.addAll(replay.tally());
        violations.addAll(replay.violations());
      } catch (ExecutionException e) {
        Throwable cause = e.getCause() == null ? e : e.getCause();
        throw new IOException(
            "cannot replay window " + result.window() + ": " + cause.getMessage(), cause);
      }
    }
    return truth;
  }

  @Override
  public void close() {
    readers.shutdownNow();
  }

  private GroupReplay replay(NodeApi node, int group, WindowResult result) throws IOException {
    GroupReplay replay = new GroupReplay(layout, group, result);
    if (replay.isIncluded()) {
      node.replay(group, result.window(), result.window(), replay);
    }
    return replay;
  }
}
