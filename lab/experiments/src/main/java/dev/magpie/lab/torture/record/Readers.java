package dev.magpie.lab.torture.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.client.http.NodeApi;
import dev.magpie.client.http.ResultStream;
import dev.magpie.lab.torture.history.CellSums;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Reads a few nodes in every way, and writes down each answer. When one node shows a new result the
 * others are asked at once, which is when they are most likely to deny it.
 */
final class Readers {
  private static final int NODES_READ = 8;
  private static final int POLL_MS = 250;
  private static final int STATUS_MS = 1_000;
  private static final int SILENCE_MS = 3_000;
  // A stream sends a comment after five seconds.
  private static final int STREAM_SILENCE_MS = 7_000;

  private final Notebook notebook;
  private long oldest = Long.MAX_VALUE;
  private long newest = Long.MIN_VALUE;

  Readers(Notebook notebook) {
    this.notebook = notebook;
  }

  void start(List<URI> urls, int listeners, boolean firstPart, long seed) {
    SplittableRandom seeds = new SplittableRandom(seed);
    for (URI url : urls.subList(0, Math.min(NODES_READ, urls.size()))) {
      NodeApi node = new NodeApi(url, SILENCE_MS);
      SplittableRandom random = seeds.split();
      notebook.start("stream of " + url, Promise.IN_ORDER, () -> listen(url));
      notebook.start("reader of " + url, Promise.NEVER_CHANGES, () -> poll(node, random));
      // A status asks every member.
      if (urls.size() <= NODES_READ || (firstPart && url.equals(urls.get(0)))) {
        notebook.start("status of " + url, Promise.RESUMES, () -> watch(node));
      }
    }
    for (int i = 0; i < listeners; i++) {
      URI url = urls.get(i % urls.size());
      notebook.start("listener " + i + " of " + url, Promise.IN_ORDER, () -> listen(url));
    }
  }

  static Fact.Shown shown(String json) {
    byte[] bytes = json.strip().getBytes(UTF_8);
    WindowResult result = Json.read(bytes, WindowResult.class);
    return new Fact.Shown(
        result.window(),
        CellSums.hashOf(bytes),
        result.missingShards().size(),
        result.events(),
        result.cutShort());
  }

  synchronized long newest() {
    return newest;
  }

  synchronized void awaitShown(long window) throws InterruptedException {
    while (newest < window) {
      wait();
    }
  }

  private void listen(URI url) throws InterruptedException {
    NodeApi node = new NodeApi(url, STREAM_SILENCE_MS);
    Long next = null;
    while (notebook.isOpen()) {
      long askedMs = notebook.nowMs();
      String path = next == null ? "/v1/stream" : "/v1/stream?from=" + next;
      try (ResultStream stream = new ResultStream(node.open(path))) {
        for (String json; notebook.isOpen() && (json = stream.next()) != null; ) {
          Fact.Shown shown = shown(json);
          note(node, Fact.Way.STREAM, askedMs, next, shown);
          next = shown.window() + 1;
        }
      } catch (IOException | Refusal away) {
        // An outage says nothing about results.
      }
      Thread.sleep(POLL_MS);
    }
  }

  private void poll(NodeApi node, SplittableRandom random) throws InterruptedException {
    long seen = Long.MIN_VALUE;
    while (notebook.isOpen()) {
      long from;
      synchronized (this) {
        if (newest == seen) {
          wait(POLL_MS);
        }
        seen = newest;
        from = oldest;
      }
      // Either may be first, because the first can make the node catch up.
      boolean latestFirst = random.nextBoolean();
      if (latestFirst || from > seen) {
        read(node, null);
      }
      if (from <= seen) {
        read(node, seen);
        read(node, latestFirst ? Long.valueOf(seen + 1) : null);
        read(node, random.nextLong(from, seen + 1));
      }
    }
  }

  private void read(NodeApi node, @Nullable Long window) {
    Fact.Way way = window == null ? Fact.Way.LATEST : Fact.Way.NUMBER;
    long askedMs = notebook.nowMs();
    try {
      byte[] json = node.get("/v1/windows/" + (window == null ? "latest" : window));
      note(node, way, askedMs, window, shown(new String(json, UTF_8)));
    } catch (Refusal refusal) {
      if (refusal.status() == Refusal.NOT_FOUND || refusal.status() == Refusal.EXPIRED) {
        note(node, way, askedMs, window, null);
      }
    } catch (IOException away) {
      // An outage says nothing about results.
    }
  }

  private void note(
      NodeApi node, Fact.Way way, long askedMs, @Nullable Long wanted, Fact.@Nullable Shown shown) {
    notebook.write(new Fact.Read(notebook.nowMs(), askedMs, nameOf(node), way, wanted, shown));
    if (shown != null) {
      synchronized (this) {
        oldest = Math.min(oldest, shown.window());
        if (shown.window() > newest) {
          newest = shown.window();
          notifyAll();
        }
      }
    }
  }

  private void watch(NodeApi node) throws InterruptedException {
    while (notebook.isOpen()) {
      try {
        ClusterStatus status = node.status();
        long epochs = status.groups().stream().mapToLong(ClusterStatus.Group::epoch).sum();
        notebook.write(
            new Fact.Status(
                notebook.nowMs(), nameOf(node), status.ready(), epochs, status.waitingFor()));
      } catch (IOException | Refusal away) {
        // The gap in the record shows it.
      }
      Thread.sleep(STATUS_MS);
    }
  }

  static String nameOf(NodeApi node) {
    return node.url().getAuthority();
  }
}
