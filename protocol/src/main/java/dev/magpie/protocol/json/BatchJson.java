package dev.magpie.protocol.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the body of {@code POST /v1/events}. It guesses nothing, and names the field at fault. */
public final class BatchJson {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          // Keys are the caller's to choose, so they stay out of tables that outlive the request.
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(1 << 16)
                  .maxNameLength(1024)
                  .maxNestingDepth(64)
                  .build())
          .build();

  static final List<String> BATCH_KEYS =
      List.of(
          "source",
          "session",
          "sequence",
          "events",
          "may_differ",
          "watermark_ms",
          "stamp_ms",
          "backlog",
          "labels");
  static final int REQUIRED_BATCH_KEYS = 4;
  static final List<String> EVENT_KEYS =
      List.of("time_ms", "merchant", "region", "latency_us", "failed", "labels", "amount", "unit");
  static final int REQUIRED_EVENT_KEYS = 4;

  /** Nothing about these refuses a batch. */
  private static final Set<String> FORGIVEN_KEYS = Set.of("labels", "amount", "unit");

  /** Of an object with more labels than this, the others are not even looked at. */
  private static final int MAX_READ_LABELS = 64;

  /**
   * A batch, and the bad labels and amounts that it goes without.
   *
   * @param bare its events without any labels and amounts, which is all that a withdrawal needs
   * @param described null if no batch can hold its labels
   */
  public record Parsed(
      Batch bare, @Nullable Batch described, List<Receipt.Ignored> ignored, long ignoredUnlisted) {
    /** Refuses it whole rather than leave good labels out, which would make sums wrong. */
    public Batch batch() {
      if (described == null) {
        throw new Refusal(
            Refusal.TOO_LARGE,
            "labels",
            "a batch with labels holds at most %d bytes and %d regions; send its events in smaller batches"
                .formatted(Batch.MAX_BYTES, Batch.MAX_LISTED_REGIONS));
      }
      return described;
    }

    public Receipt complete(Receipt receipt) {
      return new Receipt(receipt.saved(), receipt.redated(), ignored, ignoredUnlisted);
    }
  }

  /** A batch as far as it has been read. */
  static final class Fields {
    final BatchBuilder events;
    final JsonLabels labels = new JsonLabels();
    String source = "";
    String session = "";
    long sequence;
    boolean mayDiffer;
    long watermarkMs = Batch.NO_WATERMARK;
    long stampMs = Batch.NO_STAMP;
    long backlog;

    Fields(int jsonBytes) {
      events = new BatchBuilder(Math.min(Batch.MAX_BYTES, jsonBytes / 3));
    }

    void checkRoom() {
      if (events.size() == Batch.MAX_EVENTS || events.eventBytes() > Batch.MAX_BYTES) {
        throw Batch.tooLarge();
      }
    }

    Parsed toBatch() {
      Batch batch =
          Batch.parse(events.toBytes(new BatchId(source, session, sequence), 0, stampMs))
              .withWatermark(watermarkMs)
              .withBacklog(backlog);
      Batch bare = Fingerprint.checkAbsent(mayDiffer ? batch.allowedToDiffer() : batch);
      return labels.finish(bare, events);
    }
  }

  private final JsonParser json;
  private final Fields batch = new Fields(0);

  private BatchJson(JsonParser json) {
    this.json = json;
  }

  /** Returns the batch, or throws a {@link Refusal}. */
  public static Parsed read(byte[] body) {
    Parsed plain = PlainBatchJson.tryRead(body);
    return plain != null ? plain : readAny(body);
  }

  public static Batch parse(byte[] body) {
    return read(body).batch();
  }

  /** The same without the quick way for plain bodies. */
  public static Batch parseAny(byte[] body) {
    return readAny(body).batch();
  }

  static Parsed readAny(byte[] body) {
    try {
      // Jackson's own decoder lets overlong forms through, and takes some input for UTF-16.
      return parse(body, UTF_8.newDecoder(), false).toBatch();
    } catch (CharacterCodingException notUtf8) {
      throw blameEncoding(body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads bad bytes as lone surrogates this time, so that a name that holds one is blamed. */
  private static Refusal blameEncoding(byte[] body) {
    CharsetDecoder lenient = UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE);
    try {
      parse(body, lenient.replaceWith(String.valueOf(Character.MIN_LOW_SURROGATE)), false)
          .toBatch();
    } catch (Refusal refusal) {
      if (refusal.field() != null) {
        return refusal;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return notUtf8();
  }

  static Refusal notUtf8() {
    return new Refusal(Refusal.INVALID, null, "the body is not UTF-8");
  }

  private static Fields parse(byte[] body, CharsetDecoder decoder, boolean pruned)
      throws IOException {
    try (JsonParser json =
        FACTORY.createParser(new InputStreamReader(new ByteArrayInputStream(body), decoder))) {
      BatchJson reader = new BatchJson(json);
      try {
        return reader.readBatch();
      } catch (JsonProcessingException e) {
        if (e instanceof StreamConstraintsException && !pruned) {
          return parse(JsonPruner.prune(body), UTF_8.newDecoder(), true);
        }
        // Jackson ends some messages with a place in its source, which it says is redacted.
        String reason = e.getOriginalMessage().replaceFirst(" \\([^(]*\\[Source: .*", "");
        throw reader.invalid("is not valid JSON: " + printable(reason));
      }
    }
  }

  private Fields readBatch() throws IOException {
    json.nextToken();
    Keys keys = new Keys(BATCH_KEYS, REQUIRED_BATCH_KEYS, JsonLabels.BATCH);
    while (keys.next()) {
      switch (json.currentName()) {
        case "source" -> batch.source = text();
        case "session" -> batch.session = text();
        case "sequence" -> batch.sequence = number();
        // Lets a try with other events pass for a retry, instead of getting 409. That is no gain in
        // speed, and none was measured. Off, since a number that is reused by mistake would then
        // lose its events without a sign. Turn it on if, like the Kafka bridge, you cannot repeat a
        // batch exactly but know that one number means one range of input. See
        // journal/decisions/ingest/retries.md.
        case "may_differ" -> batch.mayDiffer = flag();
        case "watermark_ms" -> batch.watermarkMs = number();
        case "stamp_ms" -> batch.stampMs = number();
        case "labels" -> batch.labels.describe(JsonLabels.BATCH, labels(keys), null);
        case "backlog" -> batch.backlog = number();
        default -> readEvents();
      }
    }
    if (json.nextToken() != null) {
      throw invalid("holds more than one JSON value");
    }
    return batch;
  }

  private void readEvents() throws IOException {
    if (!json.isExpectedStartArrayToken()) {
      throw invalid("must be an array");
    }
    while (json.nextToken() != JsonToken.END_ARRAY) {
      batch.checkRoom();
      batch.events.add(readEvent());
    }
  }

  private Event readEvent() throws IOException {
    Keys keys = new Keys(EVENT_KEYS, REQUIRED_EVENT_KEYS, batch.events.size());
    long timeMs = 0;
    String merchant = "";
    String region = "";
    long latencyUs = 0;
    boolean failed = false;
    Labels labels = Labels.NONE;
    Long amount = null;
    String unit = "";
    while (keys.next()) {
      switch (json.currentName()) {
        case "time_ms" -> timeMs = number();
        case "merchant" -> merchant = text();
        case "region" -> region = text();
        case "failed" -> failed = flag();
        case "labels" -> labels = labels(keys);
        case "amount" -> amount = amount();
        case "unit" -> unit = unit();
        default -> latencyUs = number();
      }
    }
    if (amount == null && !unit.isEmpty()) {
      keys.ignore(Amount.onlyUnit());
    }
    batch.labels.describe(
        keys.event, labels, amount == null ? null : Amount.orIgnored(amount, unit, keys::ignore));
    try {
      return new Event(timeMs, merchant, region, latencyUs, failed);
    } catch (Refusal refusal) {
      String event = path() + ".";
      throw new Refusal(refusal.status(), event + refusal.field(), event + refusal.detail());
    }
  }

  private Labels labels(Keys keys) throws IOException {
    if (!json.isExpectedStartObjectToken()) {
      if (!json.hasToken(JsonToken.VALUE_NULL)) {
        keys.ignore(Refusal.invalid("labels", "must be a JSON object"));
      }
      json.skipChildren();
      return Labels.NONE;
    }
    Map<String, String> given = new HashMap<>();
    for (String key; (key = json.nextFieldName()) != null; json.skipChildren()) {
      JsonToken value = json.nextToken();
      if (given.containsKey(key)) {
        keys.ignore(Labels.fault(key, "is given twice"));
      } else if (given.size() == MAX_READ_LABELS) {
        keys.ignore(Labels.tooMany(key));
      } else {
        given.put(
            key,
            value.isNumeric()
                ? Labels.textOfNumber(json.getText())
                : value == JsonToken.VALUE_STRING ? json.getText() : "");
      }
    }
    return Labels.NONE.with(given, keys::ignore);
  }

  /** What is no whole number is given as one that is out of range. */
  private @Nullable Long amount() throws IOException {
    if (json.hasToken(JsonToken.VALUE_NULL)) {
      return null;
    }
    boolean whole =
        json.hasToken(JsonToken.VALUE_NUMBER_INT)
            && json.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
    json.skipChildren();
    return whole ? json.getLongValue() : -1;
  }

  /** What is no string is given as one that is no name. */
  private String unit() throws IOException {
    if (json.hasToken(JsonToken.VALUE_STRING)) {
      return json.getText();
    }
    json.skipChildren();
    return json.hasToken(JsonToken.VALUE_NULL) ? "" : String.valueOf(Character.MIN_SURROGATE);
  }

  private String text() throws IOException {
    if (!json.hasToken(JsonToken.VALUE_STRING)) {
      throw invalid("must be a string");
    }
    return json.getText();
  }

  private boolean flag() throws IOException {
    if (!json.currentToken().isBoolean()) {
      throw invalid("must be true or false");
    }
    return json.getBooleanValue();
  }

  private long number() throws IOException {
    if (!json.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      throw invalid("must be a whole number, without quotes, fraction or exponent");
    }
    if (json.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
      throw invalid("is out of range");
    }
    return json.getLongValue();
  }

  /**
   * Walks the object that begins at the parser. A known key comes at most once, and the first few
   * must come.
   */
  private final class Keys {
    private final List<String> known;
    private final int required;
    private final int event;
    private int seenBits;

    Keys(List<String> known, int required, int event) {
      this.event = event;
      this.known = known;
      this.required = required;
      if (!json.isExpectedStartObjectToken()) {
        throw invalid("must be a JSON object");
      }
    }

    void ignore(Refusal fault) {
      batch.labels.ignore(event, fault);
    }

    /** Moves to the value of the next known key, past any others. */
    boolean next() throws IOException {
      for (String key; (key = json.nextFieldName()) != null; json.skipChildren()) {
        json.nextToken();
        int index = known.indexOf(key);
        if (index >= 0) {
          if ((seenBits & (1 << index)) == 0) {
            seenBits |= 1 << index;
            return true;
          }
          if (!FORGIVEN_KEYS.contains(key)) {
            throw invalid("is given twice");
          }
          ignore(Refusal.invalid(key, "is given twice"));
        }
      }
      int missing = Integer.numberOfTrailingZeros(~seenBits);
      if (missing < required) {
        throw Refusal.invalid(join(path(), known.get(missing)), "is missing");
      }
      return false;
    }
  }

  private Refusal invalid(String fault) {
    String field = path();
    return field.isEmpty()
        ? new Refusal(Refusal.INVALID, null, "the body " + fault)
        : Refusal.invalid(field, fault);
  }

  /** Where the parser is, as in {@code events[3].latency_us}. */
  private String path() {
    return printable(pathTo(json.getParsingContext()));
  }

  private static String pathTo(JsonStreamContext context) {
    if (context.inRoot()) {
      return "";
    }
    String parent = pathTo(context.getParent());
    if (context.inArray()) {
      return context.hasCurrentIndex() ? parent + "[" + context.getCurrentIndex() + "]" : parent;
    }
    return context.hasCurrentName() ? join(parent, context.getCurrentName()) : parent;
  }

  private static String join(String parent, String key) {
    return parent.isEmpty() ? key : parent + "." + key;
  }

  /** Text that quotes the caller's input may be long, or hold lone surrogates. */
  static String printable(String text) {
    return new String(text.substring(0, Math.min(200, text.length())).getBytes(UTF_8), UTF_8);
  }
}
