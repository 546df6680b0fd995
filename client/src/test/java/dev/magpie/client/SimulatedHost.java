package dev.magpie.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Frames;
import dev.magpie.protocol.ListPiece;
import dev.magpie.protocol.ListProgress;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Simulated time, and scripted nodes that share one store. It checks every batch that is sent. */
final class SimulatedHost implements Host {
  static final long WINDOW_MS = 10_000;

  /** A paused node accepts connections and says nothing; a dead one refuses them. */
  enum State {
    UP,
    PAUSED,
    DEAD
  }

  static final class Node {
    State state = State.UP;
    String cluster = "ours";
    long generation;
    long roundTripMs = 2;
    long saveMs = 15;
    // If positive, it says this often that it holds a batch, until it has saved it.
    long heldEveryMs;
    int quietMs;
    @Nullable String hint;
    Function<Batch, @Nullable Refusal> refuse = batch -> null;
    int form = Batch.CODED_FORM;
    int wishedIntervalMs;
    // If positive, it saves only at multiples of this, and tells the time in its receipts.
    long flushEveryMs;
    // Each receipt carries its next piece.
    NameList offered = NameList.NONE;
    boolean backedUp;
    int connections;
    int batches;
  }

  record Stored(Batch batch, long atMs, int bytes) {}

  private record Task(long atMs, long order, Runnable action) {}

  final Map<String, Node> nodes = new TreeMap<>();
  final Map<Long, Stored> stored = new TreeMap<>();
  final Map<Long, NameList> liveLists = new HashMap<>(Map.of(NameList.NO_ID, NameList.NONE));
  long clusterAheadMs = 1L << 40;
  long recordedUntilMs = Long.MAX_VALUE;
  private final Map<Long, byte[]> sent = new HashMap<>();
  private final List<Pipe> pipes = new ArrayList<>();
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::atMs).thenComparingLong(Task::order));
  int questions;
  // Null if no one node owns the source's shards.
  private @Nullable String owner;
  private long nowMs;
  private long order;
  private long timer;

  Node node(String url) {
    return nodes.computeIfAbsent(url, absent -> new Node());
  }

  void kill(String url) {
    node(url).state = State.DEAD;
    pipes.stream().filter(pipe -> pipe.url.equals(url)).forEach(Pipe::reset);
  }

  /** All nodes learn of it at once, and tell those that have asked. */
  void makeOwner(String url) {
    owner = url;
    pipes.stream()
        .filter(pipe -> nowMs < pipe.askedAtMs + Frames.QUESTION_MS)
        .forEach(pipe -> pipe.reply(node(pipe.url).roundTripMs / 2, new Reply.Owner(url)));
  }

  long clusterTimeMs() {
    return nowMs + clusterAheadMs;
  }

  int sent() {
    return sent.size();
  }

  long openLinks() {
    return pipes.stream().filter(pipe -> pipe.open).count();
  }

  /** Time passes, and nothing runs. */
  void freeze(long durationMs) {
    nowMs += durationMs;
  }

  void run(long durationMs) {
    long endMs = nowMs + durationMs;
    while (!tasks.isEmpty() && tasks.element().atMs <= endMs) {
      Task task = tasks.remove();
      nowMs = Math.max(nowMs, task.atMs);
      task.action.run();
    }
    nowMs = endMs;
  }

  private void after(long delayMs, Runnable action) {
    tasks.add(new Task(nowMs + delayMs, order++, action));
  }

  @Override
  public long nowMs() {
    return nowMs;
  }

  @Override
  public long wallClockMs() {
    return nowMs;
  }

  @Override
  public long recordedUntilMs() {
    return recordedUntilMs;
  }

  @Override
  public void wakeAt(long timeMs, Guest guest) {
    long mine = ++timer;
    after(
        timeMs - nowMs,
        () -> {
          if (mine == timer) {
            guest.wake();
          }
        });
  }

  @Override
  public Link connect(String url, Guest guest) {
    Pipe pipe = new Pipe(url, guest);
    pipes.add(pipe);
    Node node = node(url);
    node.connections++;
    if (node.state == State.DEAD) {
      pipe.reset();
    }
    pipe.reply(2 * node.roundTripMs, greetingOf(node));
    return pipe;
  }

  /** The node hears of a handover, and tells those that are connected. */
  void raiseGeneration(String url) {
    Node node = node(url);
    node.generation++;
    pipes.stream()
        .filter(pipe -> pipe.url.equals(url))
        .forEach(pipe -> pipe.reply(node.roundTripMs, greetingOf(node)));
  }

  /** The node tells those that are connected which other would take their groups over. */
  void nameNext(String url, String next) {
    Node node = node(url);
    pipes.stream()
        .filter(pipe -> pipe.url.equals(url))
        .forEach(pipe -> pipe.reply(node.roundTripMs, greetingOf(node, List.of(next, url))));
  }

  private Reply greetingOf(Node node) {
    return greetingOf(node, List.copyOf(nodes.keySet()));
  }

  private Reply greetingOf(Node node, List<String> urls) {
    return new Reply.Greeting(
        WINDOW_MS, urls, clusterTimeMs(), node.cluster, node.generation, node.form);
  }

  private final class Pipe implements Link {
    final String url;
    final Guest guest;
    boolean open = true;
    long askedAtMs = -Frames.QUESTION_MS;

    Pipe(String url, Guest guest) {
      this.url = url;
      this.guest = guest;
    }

    @Override
    public String url() {
      return url;
    }

    @Override
    public boolean isBackedUp() {
      return node(url).backedUp;
    }

    @Override
    public void send(byte[] bytes) {
      if (Frames.sourceAskedFor(bytes) != null) {
        questions++;
        askedAtMs = nowMs;
        reply(node(url).roundTripMs, new Reply.Owner(owner));
        return;
      }
      Batch batch = Batch.parse(bytes);
      long sequence = batch.id().sequence();
      assertThat(sent.computeIfAbsent(sequence, first -> bytes.clone())).isEqualTo(bytes);
      assertThat(sequence - batch.settledBelow()).isLessThan(Sequences.MAX_UNSETTLED);
      Node node = node(url);
      node.batches++;
      if (node.state != State.UP) {
        return;
      }
      NameList list = liveLists.get(batch.listId());
      if (batch.coded() != null && list != null) {
        batch = batch.withList(list);
      }
      Refusal refusal = list == null ? null : node.refuse.apply(batch);
      if (batch.coded() != null && node.form < Batch.CODED_FORM) {
        refusal = Refusal.unavailable("this node has yet to hear of the upgrade");
      } else if (list == null && !stored.containsKey(sequence)) {
        refusal = Refusal.retiredList();
      }
      if (refusal != null) {
        reply(node.roundTripMs, new Reply.Refused(sequence, refusal, node.hint));
        return;
      }
      stored.putIfAbsent(sequence, new Stored(batch, nowMs + node.roundTripMs / 2, bytes.length));
      for (long ms = node.heldEveryMs; ms > 0 && ms < node.saveMs; ms += node.heldEveryMs) {
        reply(node.roundTripMs + ms, new Reply.Held(node.hint, node.quietMs));
      }
      Receipt receipt = new Receipt(batch.size(), List.of());
      List<ListPiece> pieces = nextPiece(node.offered, batch.heldList());
      long arrivalMs = clusterTimeMs() + node.roundTripMs / 2;
      boolean flushes = node.flushEveryMs > 0;
      long takesMs = node.saveMs + (flushes ? Math.floorMod(-arrivalMs, node.flushEveryMs) : 0);
      reply(
          node.roundTripMs + takesMs,
          new Reply.Saved(
              sequence,
              receipt,
              node.hint,
              flushes ? arrivalMs + takesMs : 0,
              node.wishedIntervalMs,
              pieces,
              node.quietMs));
    }

    private static List<ListPiece> nextPiece(NameList offered, @Nullable ListProgress held) {
      int next = held != null && held.listId() == offered.id() ? held.pieces() : 0;
      return held != null && next < offered.pieceCount() ? List.of(offered.piece(next)) : List.of();
    }

    @Override
    public void close() {
      open = false;
    }

    void reset() {
      after(node(url).roundTripMs, () -> guest.broke(this, "reset"));
    }

    void reply(long delayMs, Reply reply) {
      after(
          delayMs,
          () -> {
            if (open && node(url).state == State.UP) {
              guest.replied(this, reply);
            }
          });
    }
  }
}
