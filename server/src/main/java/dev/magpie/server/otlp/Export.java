package dev.magpie.server.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.hash.Hashing;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.cluster.AttributeSchedule;
import dev.magpie.server.otlp.SpanReader.Span;
import dev.magpie.server.runtime.HeapShares;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The batches that one export becomes, and the spans that it cannot use. A span gives the same
 * event, source and fingerprint on any node, at any time and in any company, which is how its group
 * knows it again.
 *
 * <p>Spans without ids are the exception. Two of them can be equal though they tell of different
 * requests, so each is known by its place among those of its source in the export.
 */
public final class Export {
  static final int MAX_SOURCES = 10_000;

  /** Fits {@link Batch#MAX_BYTES} even if every name is as long as it may be. */
  static final int EVENTS_PER_BATCH = 5_000;

  /** Beyond this many batches, a source's regions are joined, or tiny ones could fill the heap. */
  private static final int MAX_BATCHES_APART = 4_096;

  /** A span's event and its identity, without their names. */
  private static final int SPAN_BYTES = 48;

  /**
   * A small span can take its names from its resource, and so be far larger as an event. Its
   * buffers are at least half full.
   */
  private static final int MAX_BYTES = HeapShares.ofThisProcess().largestBody();

  private static final String UNNAMED = "";
  private static final String ANY_REGION = "";

  /** The cluster refuses a region for a whole batch, so each region gets batches of its own. */
  private record Key(String source, String region) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      int bySource = source.compareTo(other.source);
      return bySource != 0 ? bySource : region.compareTo(other.region);
    }
  }

  private final AttributeSchedule attributes;
  private final Map<Key, Draft> drafts = new LinkedHashMap<>();
  private final Map<String, DraftWithoutIds> withoutIds = new LinkedHashMap<>();
  private final List<Batch> batches = new ArrayList<>();
  private final Set<String> sources = new HashSet<>();
  private long bytes;
  private int rejected;
  private String reason = "";

  private Export(AttributeSchedule attributes) {
    this.attributes = attributes;
  }

  /** Throws a {@link Refusal} if the body cannot be read at all. */
  public static Export read(Encoding encoding, byte[] body, AttributeSchedule attributes) {
    Export export = new Export(attributes);
    try {
      // An empty request is a success, in JSON too.
      if (body.length > 0) {
        new SpanReader(encoding.decoderOf(body), attributes).read(export::add);
      }
    } catch (IOException malformed) {
      String fault = String.valueOf(malformed.getMessage()).lines().findFirst().orElse("");
      // It may quote the caller's input, lone surrogates included.
      byte[] printable = fault.substring(0, Math.min(200, fault.length())).getBytes(UTF_8);
      throw new Refusal(
          Refusal.INVALID,
          null,
          "the body is not an export of traces: " + new String(printable, UTF_8));
    }
    export.drafts.values().forEach(Draft::finish);
    export.drafts.clear();
    export.withoutIds.values().forEach(DraftWithoutIds::finish);
    export.withoutIds.clear();
    export.sources.clear();
    return export;
  }

  /** By which it was read. */
  public AttributeSchedule attributes() {
    return attributes;
  }

  /** Gives them once. The export lives until its slowest batch is saved, and must not keep all. */
  public List<Batch> takeBatches() {
    List<Batch> taken = List.copyOf(batches);
    batches.clear();
    return taken;
  }

  /** Notes spans that will never be saved. Thread-safe. */
  public synchronized void reject(int spans, String why) {
    reason = rejected == 0 ? why : reason;
    rejected += spans;
  }

  public synchronized int rejected() {
    return rejected;
  }

  /** Why the first rejected span was. */
  public synchronized String reason() {
    return reason;
  }

  private void add(Map<String, String> resource, Span span) {
    SpanAttributes keys;
    Event event;
    try {
      keys = keysOf(span);
      event = eventOf(resource, span, keys);
    } catch (Refusal unusable) {
      reject(1, "a server span's " + unusable.detail());
      return;
    }
    bytes += SPAN_BYTES + Utf8.encodedLength(event.merchant()) + Utf8.encodedLength(event.region());
    if (bytes > MAX_BYTES) {
      throw new Refusal(
          Refusal.TOO_LARGE,
          null,
          "an export's events take at most " + MAX_BYTES + " bytes; send fewer spans");
    }
    String source = sourceOf(resource.get(keys.source()));
    if (span.hasId()) {
      byte[] digest = digestOf(describe(span, event, new ByteSink(128).text(source)));
      draftFor(nameOf(source, digest), event.region()).add(event, digest);
    } else {
      withoutIds.computeIfAbsent(source, DraftWithoutIds::new).add(span, event);
    }
    if (sources.add(source) && sources.size() > MAX_SOURCES) {
      throw new Refusal(
          Refusal.TOO_LARGE, null, "an export holds at most " + MAX_SOURCES + " sources");
    }
  }

  private Draft draftFor(String source, String region) {
    Key key = new Key(source, region);
    boolean apart = drafts.size() < MAX_BATCHES_APART || drafts.containsKey(key);
    return drafts.computeIfAbsent(
        apart ? key : new Key(source, ANY_REGION), first -> new Draft(source));
  }

  /** With more than the ids, so that spans with careless ids are not taken for one. */
  private static ByteSink describe(Span span, Event event, ByteSink out) {
    out.sized(span.traceId).sized(span.spanId).unsigned(span.startNanos).unsigned(span.endNanos);
    return out.text(event.merchant()).text(event.region());
  }

  private static byte[] digestOf(ByteSink content) {
    return Hashing.sha256().hashBytes(content.array(), 0, content.size()).asBytes();
  }

  /** Under one name, all spans that have no source would crowd into one row of shards. */
  private static String nameOf(String source, byte[] digest) {
    return source.equals(UNNAMED)
        ? "otlp-" + Byte.toUnsignedInt(digest[Fingerprint.BYTES])
        : source;
  }

  private SpanAttributes keysOf(Span span) {
    if (span.startNanos <= 0 || span.endNanos < span.startNanos) {
      throw Refusal.invalid("times", "are missing, or it ends before it starts");
    }
    if (span.keys == null) {
      boolean ahead = span.endNanos / 1_000_000 >= attributes.decidedBelowMs();
      throw Refusal.invalid(
          "time",
          ahead
              ? "is too far ahead for a retry to be recognised"
              : "is too old to tell if it is saved");
    }
    return span.keys;
  }

  /** Dated by its end, so that the grace need not cover the request's own duration. */
  private static Event eventOf(Map<String, String> resource, Span span, SpanAttributes keys) {
    return new Event(
        span.endNanos / 1_000_000,
        name(
            keys.merchant(), span.merchant != null ? span.merchant : resource.get(keys.merchant())),
        name(keys.region(), span.region != null ? span.region : resource.get(keys.region())),
        (span.endNanos - span.startNanos) / 1000);
  }

  private static String name(String key, @Nullable String value) {
    if (value == null) {
      throw Refusal.invalid("attribute " + key, "is missing, on its resource too");
    }
    return Names.check("attribute " + key, value);
  }

  /** A source only picks the shards, so a bad one is no reason to lose the span. */
  static String sourceOf(@Nullable String value) {
    try {
      return value == null ? UNNAMED : Names.check("source", value);
    } catch (Refusal invalid) {
      return UNNAMED;
    }
  }

  /** One source's next batch. */
  private final class Draft {
    private final String source;
    private final BatchBuilder events = new BatchBuilder();
    private final ByteSink ids = new ByteSink(SpanIds.BYTES_EACH);

    Draft(String source) {
      this.source = source;
    }

    void add(Event event, byte[] digest) {
      events.add(event);
      SpanIds.write(ids, event.timeMs(), digest);
      if (events.size() == EVENTS_PER_BATCH) {
        finish();
      }
    }

    void finish() {
      if (events.size() > 0) {
        batches.add(Fingerprint.batchOf(source, events, new SpanIds(ids.toBytes())));
        events.clear();
        ids.clear();
      }
    }
  }

  /** One source's next spans without ids, whose fingerprints each depend on all of them. */
  private final class DraftWithoutIds {
    private final String source;
    private final BatchBuilder events = new BatchBuilder();
    private final ByteSink content = new ByteSink(256);
    private int earlierBatches;

    DraftWithoutIds(String source) {
      this.source = source;
    }

    void add(Span span, Event event) {
      events.add(event);
      describe(span, event, content);
      if (events.size() == EVENTS_PER_BATCH) {
        finish();
      }
    }

    void finish() {
      if (events.size() == 0) {
        return;
      }
      byte[] ofAll = digestOf(content.text(source).unsigned(earlierBatches++));
      String name = nameOf(source, ofAll);
      Batch batch = Batch.parse(events.toBytes(Fingerprint.toId(name, ofAll), 0));
      ByteSink ids = new ByteSink(batch.size() * SpanIds.BYTES_EACH);
      for (Batch.Cursor event = batch.cursor(); event.next(); ) {
        byte[] digest = digestOf(new ByteSink(48).sized(ofAll).unsigned(event.index()));
        SpanIds.write(ids, event.timeMs(), digest);
      }
      batches.add(batch.withSpans(new SpanIds(ids.toBytes())));
      events.clear();
      content.clear();
    }
  }
}
