package dev.magpie.lab.torture.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.load.Part;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.lab.verify.ExactTally;
import dev.magpie.lab.verify.GroupTally;
import dev.magpie.lab.verify.ResultChecker;
import dev.magpie.lab.verify.Verdict;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Replays each window as soon as it is published, before its events expire, and holds the result
 * against it. Each group has a thread, so one that is unreachable holds up no other.
 */
final class Auditor {
  // A tally takes about four bytes an event. There is room for four large ones, or more small ones.
  private static final int TALLY_PERMITS = 32;
  private static final int LARGE_TALLY_PERMITS = 8;
  private static final long EVENTS_PER_PERMIT = 500_000;
  // After an outage many windows are published at once. Replayed singly, they might expire first.
  private static final int WINDOWS_PER_REPLAY = 8;
  // The machines of a run do not start and stop together, so each takes all windows at its ends.
  private static final int SHARED_AT_ENDS = 3;
  // Each holds a table of its merchants.
  private static final int REPLAYS_AT_ONCE = 16;
  private static final int SILENCE_MS = 4_000;
  private static final int RETRY_MS = 200;

  private final Layout layout;
  private final List<NodeApi> nodes;
  private final Part part;
  private final Duties duties;
  private final Notebook notebook;
  private final List<BlockingQueue<Window>> queues = new ArrayList<>();
  private final Semaphore tallies = new Semaphore(TALLY_PERMITS);
  private final Semaphore replays = new Semaphore(REPLAYS_AT_ONCE, true);
  private final CountDownLatch ended = new CountDownLatch(1);
  private final AtomicInteger replaysDue = new AtomicInteger();
  private volatile long next;
  private volatile long lastWindow = Long.MAX_VALUE;
  private volatile long audited;
  private volatile String lastFailure = "";

  Auditor(
      Layout layout,
      List<URI> urls,
      Part part,
      Duties duties,
      long firstWindow,
      Notebook notebook) {
    this.layout = layout;
    this.nodes = urls.stream().map(url -> new NodeApi(url, SILENCE_MS)).toList();
    this.part = part;
    this.duties = duties;
    this.notebook = notebook;
    next = firstWindow;
    audited = firstWindow - 1;
  }

  void start(Readers readers) {
    for (int i = 0; i < layout.groups(); i++) {
      int group = i;
      BlockingQueue<Window> queue = new LinkedBlockingQueue<>();
      queues.add(queue);
      notebook.start("replay-" + group, Promise.NONE_LOST, () -> replayAll(group, queue));
    }
    notebook.start("audit", Promise.RESULTS_HOLD, () -> follow(readers));
  }

  void endWith(long window) {
    lastWindow = window;
    ended.countDown();
  }

  /** An event may be dated a window ahead, by a clock that is not quite ours. */
  static long lastWindowOf(Layout layout, long loadEndMs) {
    return layout.windowOf(loadEndMs + 1000) + 1;
  }

  boolean isDone() {
    return next > lastWindow && replaysDue.get() == 0;
  }

  long audited() {
    return audited;
  }

  String lastFailure() {
    return lastFailure;
  }

  private void follow(Readers readers) throws InterruptedException {
    long firstWindow = next;
    if (duties.replay() == Duties.Replay.AFTERWARDS) {
      ended.await();
      readers.awaitShown(lastWindow);
    }
    for (long window = firstWindow; window <= lastWindow; next = ++window) {
      readers.awaitShown(window);
      if (duties.replay() == Duties.Replay.NEVER) {
        audited = window;
      } else if (part.number() == 0
          || isAtAnEnd(window, firstWindow)
          || window % part.count() == part.number() - 1) {
        byte[] json = fetch(window);
        tallies.acquire(permitsFor(Json.read(json, WindowResult.class)));
        Window job = new Window(json);
        replaysDue.addAndGet(queues.size());
        queues.forEach(queue -> queue.add(job));
      }
    }
  }

  /** Whether the machine whose share this window is may not see it as part of the run. */
  private boolean isAtAnEnd(long window, long firstWindow) {
    Duties.Span span = duties.span();
    return span == null
        ? window <= firstWindow + SHARED_AT_ENDS || window >= lastWindow - SHARED_AT_ENDS - 2
        : window > lastWindowOf(layout, span.endMs());
  }

  private byte[] fetch(long window) throws InterruptedException {
    for (long turn = window; ; turn++) {
      try {
        return nodes.get(Math.floorMod(turn, nodes.size())).get("/v1/windows/" + window);
      } catch (IOException | Refusal e) {
        lastFailure = "result " + window + ": " + e.getMessage();
        Thread.sleep(RETRY_MS);
      }
    }
  }

  private static int permitsFor(WindowResult result) {
    return (int) Math.min(LARGE_TALLY_PERMITS, 1 + result.events() / EVENTS_PER_PERMIT);
  }

  private void replayAll(int group, BlockingQueue<Window> queue) throws InterruptedException {
    // Stays with a node while it answers, since each try at a dead one costs seconds.
    int turn = group;
    List<Window> due = new ArrayList<>();
    while (true) {
      if (due.isEmpty()) {
        due.add(queue.take());
      }
      queue.drainTo(due);
      long first = due.get(0).result.window();
      int count = 1;
      while (count < Math.min(due.size(), WINDOWS_PER_REPLAY)
          && due.get(count).result.window() == first + count) {
        count++;
      }
      int done = replay(nodes.get(turn % nodes.size()), group, due.subList(0, count));
      due.subList(0, done).clear();
      replaysDue.addAndGet(-done);
      if (done == 0) {
        Thread.sleep(RETRY_MS);
      }
      // Now and then another node, so that one which came back is tested too.
      turn += done == 0 || first % layout.groups() == group ? 1 : 0;
    }
  }

  /** Tries consecutive windows in one request, and returns how many of them are dealt with. */
  private int replay(NodeApi node, int group, List<Window> jobs) throws InterruptedException {
    long first = jobs.get(0).result.window();
    replays.acquire();
    List<GroupAudit> audits =
        jobs.stream().map(job -> new GroupAudit(layout, group, job.result)).toList();
    try {
      node.replay(
          group,
          first,
          first + jobs.size() - 1,
          saved -> audits.forEach(each -> each.accept(saved)));
      for (int i = 0; i < jobs.size(); i++) {
        notebook.write(audits.get(i).finish(notebook.nowMs()));
        jobs.get(i).add(audits.get(i), true);
      }
      return jobs.size();
    } catch (IOException | Refusal e) {
      lastFailure = "group " + group + " of window " + first + ": " + e.getMessage();
      if (e instanceof Refusal refusal && refusal.status() == Refusal.EXPIRED) {
        notebook.say("too late to replay " + lastFailure);
        notebook.write(new Fact.Expired(notebook.nowMs(), first, group));
        jobs.get(0).add(audits.get(0), false);
        return 1;
      }
      return 0;
    } finally {
      replays.release();
    }
  }

  /** A result, and the tally of the groups that it includes as they come in. */
  private final class Window {
    final WindowResult result;
    private final long hash;
    private ExactTally truth = new ExactTally();
    private long awaited;
    private boolean whole = true;

    Window(byte[] json) {
      result = Json.read(json, WindowResult.class);
      hash = Readers.shown(new String(json, UTF_8)).hash();
      awaited =
          IntStream.range(0, layout.groups())
              .filter(group -> new GroupTally(layout, group, result).isIncluded())
              .count();
      if (awaited == 0) {
        judge();
      }
    }

    synchronized void add(GroupAudit audit, boolean replayed) {
      if (audit.isIncluded()) {
        truth.addAll(audit.tally());
        whole &= replayed;
        if (--awaited == 0) {
          judge();
        }
      }
    }

    private void judge() {
      if (whole) {
        Verdict verdict = ResultChecker.check(layout, result, truth);
        notebook.write(new Fact.Audited(notebook.nowMs(), hash, verdict));
        if (!verdict.holds()) {
          notebook.say("BROKEN: window " + result.window() + ": " + verdict.violations().get(0));
        }
      }
      audited = result.window();
      truth = new ExactTally();
      tallies.release(permitsFor(result));
    }
  }
}
