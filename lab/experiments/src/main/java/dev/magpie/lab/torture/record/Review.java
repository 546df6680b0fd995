package dev.magpie.lab.torture.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads the past again. The {@link Auditor} replays each window while it is new, which cannot show
 * that a later fault lost it, or that it expired too soon.
 */
final class Review {
  private static final int SILENCE_MS = 4_000;
  private static final int RETRY_MS = 200;
  private static final long PATIENCE_MS = 20_000;

  private interface Question {
    void ask(NodeApi node) throws IOException;
  }

  private final Layout layout;
  private final List<NodeApi> nodes;
  private final long firstWindow;
  private final Notebook notebook;
  // By group, the first window that is not known to have expired.
  private final long[] kept;

  Review(Layout layout, List<URI> urls, long firstWindow, Notebook notebook) {
    this.layout = layout;
    this.nodes = urls.stream().map(url -> new NodeApi(url, SILENCE_MS)).toList();
    this.firstWindow = firstWindow;
    this.notebook = notebook;
    kept = new long[layout.groups()];
    Arrays.fill(kept, firstWindow);
  }

  /** Reads every result up to this one, and all their events that have not expired. */
  void upTo(long lastWindow) throws InterruptedException {
    List<WindowResult> results = new ArrayList<>();
    for (long window = firstWindow; window <= lastWindow; window++) {
      long wanted = window;
      Question read = node -> results.add(resultOf(node, wanted));
      if (!insist("the result of window " + window, Promise.NEVER_CHANGES, window, read)) {
        return;
      }
    }
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < layout.groups(); i++) {
      int group = i;
      threads.add(notebook.start("review-" + i, Promise.NONE_LOST, () -> replay(group, results)));
    }
    for (Thread thread : threads) {
      thread.join();
    }
  }

  /** Whether each group has been seen to trim. */
  boolean sawExpiry() {
    return Arrays.stream(kept).allMatch(window -> window > firstWindow);
  }

  private WindowResult resultOf(NodeApi node, long window) throws IOException {
    long askedMs = notebook.nowMs();
    byte[] json = node.get("/v1/windows/" + window);
    Fact.Shown shown = Readers.shown(new String(json, UTF_8));
    notebook.write(
        new Fact.Read(
            notebook.nowMs(), askedMs, Readers.nameOf(node), Fact.Way.NUMBER, window, shown));
    return Json.read(json, WindowResult.class);
  }

  private void replay(int group, List<WindowResult> results) throws InterruptedException {
    for (WindowResult result : results) {
      long window = result.window();
      String what = "group " + group + " of window " + window;
      if (window >= kept[group]
          && !insist(what, Promise.NONE_LOST, group, node -> replay(node, group, result))) {
        return;
      }
    }
  }

  private void replay(NodeApi node, int group, WindowResult result) throws IOException {
    GroupAudit audit = new GroupAudit(layout, group, result);
    try {
      node.replay(group, result.window(), result.window(), audit);
      notebook.write(audit.finish(notebook.nowMs()));
    } catch (Refusal refusal) {
      if (refusal.status() != Refusal.EXPIRED) {
        throw refusal;
      }
      notebook.write(new Fact.Expired(notebook.nowMs(), result.window(), group));
      kept[group] = result.window() + 1;
    }
  }

  /** Asks the nodes in turn. A healthy cluster that never answers has broken the promise. */
  private boolean insist(String what, Promise promise, long firstTurn, Question question)
      throws InterruptedException {
    long deadlineMs = notebook.nowMs() + PATIENCE_MS;
    for (long turn = firstTurn; ; turn++) {
      try {
        question.ask(nodes.get(Math.floorMod(turn, nodes.size())));
        return true;
      } catch (IOException | Refusal e) {
        if (notebook.nowMs() > deadlineMs) {
          notebook.broken(promise, what + " can no longer be read: " + e.getMessage());
          return false;
        }
      }
      Thread.sleep(RETRY_MS);
    }
  }
}
