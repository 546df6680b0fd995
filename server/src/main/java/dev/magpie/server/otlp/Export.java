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
import dev.magpie.server.otlp.SpanReader.Named;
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
 * The batches that one export becomes, and the spans that it cannot use. The same spans give the
 * same batches under the same names, on any node and at any time, which is how a retry is known.
 *
 * <p>Each entry of the export's list of resources makes batches of its own. An SDK's export is one
 * such entry, and a Collector that joins exports keeps the entries as they are. So a retry is known
 * in whatever company it comes. Spans without ids are the exception: two entries of them can be
 * equal though they tell of different requests, so each source's are joined.
 */
public final class Export {
  static final int MAX_SOURCES = 10_000;

  /** Fits {@link Batch#MAX_BYTES} even if every name is as long as it may be. */
  static final int EVENTS_PER_BATCH = 5_000;

  /** Beyond this many batches, a source's entries are joined, or tiny ones could fill the heap. */
  private static final int MAX_BATCHES_APART = 4_096;

  /** A span's event and its identity, without their names. */
  private static final int SPAN_BYTES = 48;

  /**
   * A small span can take its names from its resource, and so be far larger as an event. Its
   * buffers are at least half full.
   */
  private static final int MAX_BYTES = HeapShares.ofThisProcess().largestBody();

  private static final String UNNAMED = "";

  private final SpanAttributes keys;
  // By source: the spans of the entry that is being read, and those that are joined to the end.
  private final Map<String, Draft> ofEntry = new LinkedHashMap<>();
  private final Map<String, Draft> joined = new LinkedHashMap<>();
  private final List<Batch> batches = new ArrayList<>();
  private final Set<String> sources = new HashSet<>();
  private long bytes;
  private int rejected;
  private String reason = "";

  private Export(SpanAttributes keys) {
    this.keys = keys;
  }

  /** Throws a {@link Refusal} if the body cannot be read at all. */
  public static Export read(Encoding encoding, byte[] body, SpanAttributes keys) {
    Export export = new Export(keys);
    try {
      // An empty request is a success, in JSON too.
      if (body.length > 0) {
        new SpanReader(encoding.decoderOf(body), keys)
            .read(export::add, () -> finish(export.ofEntry));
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
    finish(export.joined);
    export.sources.clear();
    return export;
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

  private void add(Named resource, Span span) {
    Event event;
    try {
      event = eventOf(resource, span);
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
    String source = sourceOf(resource);
    boolean apart = span.hasId() && (!ofEntry.isEmpty() || batches.size() < MAX_BATCHES_APART);
    (apart ? ofEntry : joined).computeIfAbsent(source, Draft::new).add(span, event);
    if (sources.add(source) && sources.size() > MAX_SOURCES) {
      throw new Refusal(
          Refusal.TOO_LARGE, null, "an export holds at most " + MAX_SOURCES + " sources");
    }
  }

  private static void finish(Map<String, Draft> drafts) {
    drafts.values().forEach(Draft::finish);
    drafts.clear();
  }

  /** Dated by its end, so that the grace need not cover the request's own duration. */
  private Event eventOf(Named resource, Span span) {
    if (span.startNanos <= 0 || span.endNanos < span.startNanos) {
      throw Refusal.invalid("times", "are missing, or it ends before it starts");
    }
    return new Event(
        span.endNanos / 1_000_000,
        name(keys.merchant(), span.merchant != null ? span.merchant : resource.merchant),
        name(keys.region(), span.region != null ? span.region : resource.region),
        (span.endNanos - span.startNanos) / 1000);
  }

  private static String name(String key, @Nullable String value) {
    if (value == null) {
      throw Refusal.invalid("attribute " + key, "is missing, on its resource too");
    }
    return Names.check("attribute " + key, value);
  }

  /** A source only picks the shards, so a bad one is no reason to lose the span. */
  private static String sourceOf(Named resource) {
    try {
      return resource.source == null ? UNNAMED : Names.check("source", resource.source);
    } catch (Refusal invalid) {
      return UNNAMED;
    }
  }

  /** One source's next batch. */
  private final class Draft {
    private final String source;
    private final BatchBuilder events = new BatchBuilder();
    private final ByteSink identities = new ByteSink(256);
    private int earlierBatches;

    Draft(String source) {
      this.source = source;
    }

    void add(Span span, Event event) {
      events.add(event);
      identities.sized(span.traceId).sized(span.spanId);
      identities.unsigned(span.startNanos).unsigned(span.endNanos);
      identities.text(event.merchant()).text(event.region());
      if (events.size() == EVENTS_PER_BATCH) {
        finish();
      }
    }

    void finish() {
      if (events.size() == 0) {
        return;
      }
      ByteSink named =
          new ByteSink(160 + identities.size()).text(source).unsigned(earlierBatches++);
      byte[] digest = Hashing.sha256().hashBytes(named.raw(identities).toBytes()).asBytes();
      // Under one name, all that have none would crowd into one row of shards.
      String name =
          source.equals(UNNAMED) ? "otlp-" + Byte.toUnsignedInt(digest[Fingerprint.BYTES]) : source;
      batches.add(Batch.parse(events.toBytes(Fingerprint.toId(name, digest), 0)));
      events.clear();
      identities.clear();
    }
  }
}
