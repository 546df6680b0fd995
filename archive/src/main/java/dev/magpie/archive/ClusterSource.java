package dev.magpie.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A running cluster, through its HTTP API. */
public final class ClusterSource implements Source {
  private final ClusterApi cluster;

  public ClusterSource(ClusterApi cluster) {
    this.cluster = cluster;
  }

  @Override
  public long latest() throws IOException, InterruptedException {
    return cluster
        .read(
            node -> node.latest().orElseThrow(() -> new IOException("no window is published yet")))
        .window();
  }

  /** The first window from this one on that has a result. There must be one. */
  public long firstPublishedFrom(long window) throws IOException, InterruptedException {
    String path = "/v1/windows?from=" + window + "&to=" + latest();
    return cluster.read(
        node -> {
          try (BufferedReader in =
              new BufferedReader(new InputStreamReader(node.open(path), UTF_8))) {
            String line = in.readLine();
            if (line == null) {
              throw new IOException("no window is published from " + window + " on");
            }
            return Json.MAPPER.readValue(line, WindowResult.class).window();
          }
        });
  }

  @Override
  public Optional<WindowResult> result(long window) throws IOException, InterruptedException {
    try {
      return cluster.read(node -> node.result(window));
    } catch (Refusal refusal) {
      if (refusal.status() == Refusal.EXPIRED) {
        return Optional.empty();
      }
      throw refusal;
    }
  }

  @Override
  public List<SavedBatch> batches(int group, long window)
      throws IOException, InterruptedException, Gone {
    try {
      return cluster.read(node -> replay(node, group, window));
    } catch (Refusal refusal) {
      if (refusal.status() == Refusal.EXPIRED) {
        // A lost entry has the same status. Other words than these cost only time, and no events.
        throw new Gone(refusal.detail().endsWith("have expired"), refusal.detail());
      }
      throw refusal;
    }
  }

  private static List<SavedBatch> replay(NodeApi node, int group, long window) throws IOException {
    List<SavedBatch> batches = new ArrayList<>();
    node.patient().replayWithLabels(group, window, window, EventFilter.ALL, batches::add);
    return batches;
  }
}
