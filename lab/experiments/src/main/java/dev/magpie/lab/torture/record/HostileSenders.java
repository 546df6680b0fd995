package dev.magpie.lab.torture.record;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.torture.history.Cell;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Senders of valid batches that are made to hurt. The cluster may refuse them, but what it
 * acknowledges goes into the record, and must be kept and counted like any other event.
 *
 * <p>A method with a boolean result is one round of an attack, and returns whether the cluster took
 * part in it. Thread-safe.
 */
public final class HostileSenders {
  private static final String PREFIX = Receipts.ODD_SOURCE + "hostile-";
  // With the load's own, nearly the 1,024 that a cluster admits.
  private static final int REGIONS = 1_000;
  private static final int CROWD_PER_ROUND = 250;
  private static final int NAME_ROUNDS = 8;
  private static final int SILENCE_MS = 3_000;
  private static final int RETIRING_MS = 90_000;
  private static final int RETIRING_WINDOWS = 4;
  // Each refused batch is in doubt and is recorded whole, so they must not come at full speed.
  private static final int REFUSED_PAUSE_MS = 500;

  private final Layout layout;
  private final List<URI> urls;
  private final Receipts receipts;
  private final Notebook notebook;
  // Together they reach every shard.
  private final List<String> sources;
  private final List<String> merchants;
  private final AtomicLong sequences = new AtomicLong();
  private final AtomicLong crowd = new AtomicLong();

  HostileSenders(Layout layout, List<URI> urls, Receipts receipts, Notebook notebook) {
    this.layout = layout;
    this.urls = urls;
    this.receipts = receipts;
    this.notebook = notebook;
    sources = oneNameForEach(layout.shards() / layout.columns(), layout::rowStartOf);
    merchants =
        oneNameForEach(
            layout.columns(),
            name -> layout.columnOf(name.getBytes(StandardCharsets.UTF_8), 0, name.length()));
  }

  /**
   * A flood may take all the room for sessions, so those of the other attacks must exist before.
   */
  public void openSessions() throws InterruptedException {
    List<Event> events =
        merchants.stream().map(name -> new Event(notebook.nowMs(), name, PREFIX, 1)).toList();
    SplittableRandom random = new SplittableRandom(0);
    send(sources.stream().map(source -> batchOf(source, events)).toList(), random);
  }

  /** One event each in new sessions with the longest names, of new sources or of a few. */
  public boolean floodSessions(SplittableRandom random) throws InterruptedException {
    boolean newSources = random.nextInt(8) > 0;
    List<Batch> batches = new ArrayList<>();
    for (int i = 0; i < CROWD_PER_ROUND; i++) {
      long number = crowd.getAndIncrement();
      // One character beyond Latin-1 doubles the size of a Java string.
      String source = longest(Cell.CROWD + "Ā", 'x', newSources ? number : number % 64);
      BatchId id = new BatchId(source, longest("Ā", 'x', number), number);
      batches.add(Batch.of(id, List.of(new Event(notebook.nowMs(), "m", PREFIX, 1))));
    }
    return send(batches, random);
  }

  /** Latencies of all sizes up to the longest, in many regions of one source's shards. */
  public boolean spreadLatencies(SplittableRandom random) throws InterruptedException {
    long timeMs = notebook.nowMs() + random.nextInt(2) * layout.windowMs();
    List<Event> events = new ArrayList<>();
    // A cluster that refuses the widest batches is filled to its limit by the narrower ones.
    int regions = pick(List.of(REGIONS, REGIONS, REGIONS / 5, REGIONS / 25), random);
    int firstRegion = random.nextInt(REGIONS - regions + 1);
    // Each shard and region gets several, since a summary may keep its first values as they are.
    for (int i = 0; i < Batch.MAX_EVENTS / REGIONS * regions; i++) {
      String merchant = merchants.get(i / regions % merchants.size());
      long latencyUs = (1L << random.nextInt(32, 41)) - 1 - random.nextInt(1 << 20);
      events.add(new Event(timeMs, merchant, PREFIX + (firstRegion + i % regions), latencyUs));
    }
    boolean answered = send(List.of(batchOf(pick(sources, random), events)), random);
    // This attacks memory. At full speed it would only measure how fast the recorder is.
    Thread.sleep(layout.windowMs() / 8);
    return answered;
  }

  /**
   * Names that grow sixfold in JSON. The regions are retired and others registered several times in
   * one window, so that its result lists far more than the limit.
   */
  public boolean escapeNames(SplittableRandom random) throws InterruptedException {
    // A window opens one window before its start, and each round takes a while.
    long window = layout.windowOf(notebook.nowMs()) + 2;
    Thread.sleep(Math.max(0, layout.startOf(window - 1) - notebook.nowMs()));
    long timeMs = layout.startOf(window);
    boolean answered = false;
    int regions = REGIONS;
    for (int round = 0; round < NAME_ROUNDS; round++) {
      tryToRetireRegions(random);
      List<Event> events = new ArrayList<>();
      for (int i = 0; i < regions; i++) {
        String merchant = longest("\"\\\n,\u2028😀", '\u0002', i % 100);
        events.add(new Event(timeMs, merchant, longest("", '\u0001', round * REGIONS + i), i));
      }
      answered |= send(List.of(batchOf(pick(sources, random), events)), random);
      // A token may register fewer regions than the cluster holds.
      regions = answered ? regions : regions / 2;
    }
    return answered;
  }

  /** Other events under the number of a saved batch must be refused, and a true retry must not. */
  public boolean reuseSequence(SplittableRandom random) throws InterruptedException {
    long nowMs = notebook.nowMs();
    List<Event> events = new ArrayList<>();
    merchants.forEach(name -> events.add(new Event(nowMs, name, PREFIX, random.nextInt(1_000))));
    Batch first = batchOf(pick(sources, random), events);
    if (!send(List.of(first), random) || !(repeat(first, random) instanceof Reply.Saved)) {
      return false;
    }
    int index = random.nextInt(events.size());
    Event old = events.get(index);
    switch (random.nextInt(3)) {
      case 0 -> events.add(old);
      case 1 -> events.set(index, new Event(nowMs + 1, old.merchant(), PREFIX, old.latencyUs()));
      default -> events.set(index, new Event(nowMs, old.merchant(), PREFIX, old.latencyUs() + 1));
    }
    Reply reply =
        Wire.send(pick(urls, random), List.of(Batch.of(first.id(), events)))
            .get(first.id().sequence());
    if (reply != null) {
      notebook.write(new Fact.Reused(notebook.nowMs(), first.id(), statusOf(reply)));
    }
    repeat(first, random);
    Thread.sleep(random.nextInt(200));
    return reply != null;
  }

  /**
   * Gives the places of the hostile regions back, as an operator would. The cluster limits how many
   * are retired within a window's life, so this may have to wait for that long.
   */
  public void retireRegions(SplittableRandom random) throws InterruptedException {
    long deadlineMs = notebook.nowMs() + RETIRING_MS + RETIRING_WINDOWS * layout.windowMs();
    while (!tryToRetireRegions(random)) {
      if (notebook.nowMs() > deadlineMs) {
        notebook.cannotTell(Promise.RESUMES, "the hostile regions could not be retired");
        return;
      }
      Thread.sleep(REFUSED_PAUSE_MS);
    }
  }

  private boolean tryToRetireRegions(SplittableRandom random) {
    NodeApi node = new NodeApi(pick(urls, random), SILENCE_MS);
    try {
      List<String> kept = new ArrayList<>();
      for (JsonNode region : Json.MAPPER.readTree(node.get("/v1/regions")).path("regions")) {
        if (!region.asText().matches("(" + PREFIX + "|\\x01).+")) {
          kept.add(region.asText());
        }
      }
      node.send("PUT", "/v1/regions", Json.toBytes(Map.of("regions", kept)));
      return true;
    } catch (IOException | Refusal notNow) {
      return false;
    }
  }

  /** Tries each batch once, and records what came of it. */
  private boolean send(List<Batch> batches, SplittableRandom random) throws InterruptedException {
    Map<Long, Reply> replies = Wire.send(pick(urls, random), batches);
    int saved = 0;
    boolean limited = false;
    for (Batch batch : batches) {
      Reply reply = replies.get(batch.id().sequence());
      int status = reply == null ? Refusal.UNAVAILABLE : statusOf(reply);
      limited |= status == Refusal.OVERLOADED;
      if (reply instanceof Reply.Saved receipt) {
        receipts.acknowledged(batch, receipt.receipt());
        saved++;
      } else if (status == Refusal.INVALID || status == Refusal.TOO_LARGE) {
        notebook.write(new Fact.Refused(notebook.nowMs(), batch.id()));
      } else {
        receipts.unanswered(batch, false);
      }
    }
    Thread.sleep((long) REFUSED_PAUSE_MS * (batches.size() - saved) / batches.size());
    return saved > 0 || limited;
  }

  /** Sends a batch again, and records the answer to be compared with the others that it gets. */
  private @Nullable Reply repeat(Batch batch, SplittableRandom random) {
    URI node = pick(urls, random);
    Reply reply = Wire.send(node, List.of(batch)).get(batch.id().sequence());
    if (reply != null) {
      long hash = reply instanceof Reply.Saved saved ? saved.receipt().hashCode() : 0;
      notebook.write(
          new Fact.Posted(
              notebook.nowMs(), batch.id(), node.getAuthority(), statusOf(reply), hash));
    }
    return reply;
  }

  private Batch batchOf(String source, List<Event> events) {
    return Batch.of(new BatchId(source, "hostile", sequences.getAndIncrement()), events);
  }

  private static int statusOf(Reply reply) {
    return reply instanceof Reply.Refused refused ? refused.refusal().status() : 200;
  }

  private static <T> T pick(List<T> choices, SplittableRandom random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String longest(String start, char padding, long number) {
    int bytes = (start + number).getBytes(StandardCharsets.UTF_8).length;
    return start + String.valueOf(padding).repeat(Names.MAX_BYTES - bytes) + number;
  }

  private static List<String> oneNameForEach(int places, ToIntFunction<String> placeOf) {
    Map<Integer, String> names = new TreeMap<>();
    for (int i = 0; names.size() < places; i++) {
      names.putIfAbsent(placeOf.applyAsInt(PREFIX + i), PREFIX + i);
    }
    return List.copyOf(names.values());
  }
}
