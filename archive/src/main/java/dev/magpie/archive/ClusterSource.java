package dev.magpie.archive;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Restore;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A running cluster, through its HTTP API. */
public final class ClusterSource implements Source {
  private static final EventFilter NO_EVENT =
      new EventFilter(null, null, null, null, Event.LATENCY_LIMIT_US);

  private final ClusterApi cluster;

  public ClusterSource(ClusterApi cluster) {
    this.cluster = cluster;
  }

  @Override
  public long first() throws IOException, InterruptedException {
    return Json.read(cluster.read(node -> node.get("/v1/restore")), Restore.class).firstWindow();
  }

  @Override
  public long latest() throws IOException, InterruptedException {
    return cluster
        .read(
            node -> node.latest().orElseThrow(() -> new IOException("no window is published yet")))
        .window();
  }

  @Override
  public Optional<WindowResult> result(long window) throws IOException, InterruptedException {
    try {
      return cluster.read(node -> node.result(window));
    } catch (Refusal refusal) {
      whyGone(refusal);
      return Optional.empty();
    }
  }

  @Override
  public <T extends Consumer<SavedBatch>> T replay(int group, long from, long to, Supplier<T> sinks)
      throws IOException, InterruptedException, Missing {
    try {
      return cluster.read(node -> replay(node, group, from, to, EventFilter.ALL, sinks.get()));
    } catch (Refusal refusal) {
      Refusal best = whyGone(refusal) == Gone.UNSTATED ? stated(refusal, group, from, to) : refusal;
      throw new Missing(whyGone(best), best.detail());
    }
  }

  private static <T extends Consumer<SavedBatch>> T replay(
      NodeApi node, int group, long from, long to, EventFilter filter, T sink) throws IOException {
    AtomicBoolean begun = new AtomicBoolean();
    try {
      Consumer<SavedBatch> noting = batch -> begun.set(true);
      node.patient().replayWithLabels(group, from, to, filter, noting.andThen(sink));
      return sink;
    } catch (IOException brokenOff) {
      if (begun.get()) {
        requireKept(node, group, from, to);
      }
      throw brokenOff;
    }
  }

  /**
   * A replay's status is sent before it meets an entry that is lost. As CSV, one without events
   * sends nothing until it has read all entries, so its status speaks for them all.
   */
  private static void requireKept(NodeApi node, int group, long from, long to) throws IOException {
    String path = "/v1/replay?format=csv&group=%s&from=%s&to=%s".formatted(group, from, to);
    try {
      node.patient().get(path + NO_EVENT.toParameters());
    } catch (Refusal refusal) {
      if (refusal.gone() != null) {
        throw refusal;
      }
    }
  }

  private static Consumer<SavedBatch> probe(NodeApi node, int group, long from, long to)
      throws IOException {
    return replay(node, group, from, to, NO_EVENT, empty -> {});
  }

  /** The same refusal from a node that says why, if there is one. That is then asked first. */
  private Refusal stated(Refusal unstated, int group, long from, long to) {
    try {
      cluster.readOnce(
          node -> {
            try {
              return probe(node, group, from, to);
            } catch (Refusal refusal) {
              if (refusal.gone() == Gone.UNSTATED) {
                throw new IOException(refusal);
              }
              throw refusal;
            }
          });
      throw Refusal.unavailable("one node has the events that another calls gone");
    } catch (IOException noneSays) {
      return unstated;
    } catch (Refusal refusal) {
      return refusal;
    }
  }

  @Override
  public Optional<Gone> gone(int group, long window) throws IOException, InterruptedException {
    try {
      cluster.read(node -> probe(node, group, window, window));
      return Optional.empty();
    } catch (Refusal refusal) {
      return Optional.of(whyGone(refusal));
    }
  }

  /** Throws any other refusal, and so also a 410 that is a proxy's. */
  private static Gone whyGone(Refusal refusal) {
    Gone why = refusal.gone();
    if (why == null) {
      throw refusal;
    }
    return why;
  }
}
