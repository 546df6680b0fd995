package dev.magpie.protocol.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Words;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a valid batch in plain JSON straight from its bytes, with no object for an event. Plain
 * means no escapes, no long strings, only whole numbers from 0 up, and no unknown field that is an
 * object or an array. It gives up on all else, so {@link BatchJson} alone decides what is refused.
 * See journal/decisions/ingest/ways-in-and-out.md.
 */
public final class PlainBatchJson {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final int MAX_DIGITS = 18;
  private static final int END = -1;
  // A bit each for the labels, the amount and the unit.
  private static final int DESCRIBING_KEYS = 0b111 << 5;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(Long.BYTES + 1).toArray();

  private static final Key[] BATCH_KEYS = keysOf(BatchJson.BATCH_KEYS);
  private static final Key[] EVENT_KEYS = keysOf(BatchJson.EVENT_KEYS);

  /** With its quotes, which make it at most 16 bytes long. A short one has no last word. */
  private record Key(int length, long mask, long firstWord, long lastWord) {
    static Key of(String name) {
      byte[] bytes = ('"' + name + '"').getBytes(UTF_8);
      if (bytes.length > 2 * Long.BYTES) {
        throw new IllegalArgumentException(name + " does not fit two words");
      }
      int last = bytes.length - Long.BYTES;
      return last < 0
          ? new Key(bytes.length, -1L >>> (-8 * last), Words.get(Arrays.copyOf(bytes, 8), 0), 0)
          : new Key(bytes.length, -1, Words.get(bytes, 0), Words.get(bytes, last));
    }
  }

  private final byte[] json;
  private final BatchJson.Fields batch;
  // The regions and units so far, each in a slot that its last bytes pick, and where each stood in
  // the input.
  private final String[] regions = new String[32];
  private final int[] regionOffsets = new int[regions.length];
  private int at;
  // Of the event before. Most events repeat its region, and all its text between their values.
  private String lastRegion = "";
  private int lastRegionAt;
  private int lastRegionLength;
  private int valueCount;
  private final int[] valueKeys = new int[EVENT_KEYS.length];
  private final int[] gapOffsets = new int[EVENT_KEYS.length];
  private final int[] gapLengths = new int[EVENT_KEYS.length];

  // Of the event that is being read. The amount is negative if it has none.
  private Labels labels = Labels.NONE;
  private long amount = -1;
  private String unit = "";
  private final Map<String, Labels> knownLabels = new HashMap<>();

  private PlainBatchJson(byte[] json) {
    this.json = json;
    batch = new BatchJson.Fields(json.length);
  }

  private static Key[] keysOf(List<String> names) {
    return names.stream().map(Key::of).toArray(Key[]::new);
  }

  /** Null unless the body is plain and valid. */
  public static @Nullable Batch tryParse(byte[] body) {
    BatchJson.Parsed parsed = tryRead(body);
    return parsed == null ? null : parsed.batch();
  }

  static BatchJson.@Nullable Parsed tryRead(byte[] body) {
    try {
      return new PlainBatchJson(body).readBatch().toBatch();
    } catch (Refusal notPlainOrInvalid) {
      return null;
    }
  }

  private BatchJson.Fields readBatch() {
    take('{');
    int seen = 0;
    do {
      int key = readKey(BATCH_KEYS, seen);
      seen |= 1 << key;
      switch (key < BATCH_KEYS.length ? BatchJson.BATCH_KEYS.get(key) : "") {
        case "source" -> batch.source = textFrom(string());
        case "session" -> batch.session = textFrom(string());
        case "sequence" -> batch.sequence = number();
        case "events" -> readEvents();
        case "may_differ" -> batch.mayDiffer = flag();
        case "watermark_ms" -> batch.watermarkMs = number();
        case "stamp_ms" -> batch.stampMs = number();
        case "labels" -> batch.labels.describe(JsonLabels.BATCH, labels(), null);
        case "backlog" -> batch.backlog = number();
        case "" -> skipValue();
        default -> require(false);
      }
    } while (hasMoreBefore('}'));
    require(peek() == END && Integer.numberOfTrailingZeros(~seen) >= BatchJson.REQUIRED_BATCH_KEYS);
    return batch;
  }

  private void readEvents() {
    take('[');
    if (peek() == ']') {
      at++;
      return;
    }
    do {
      batch.checkRoom();
      readEvent();
    } while (hasMoreBefore(']'));
  }

  /** Its values are checked when the batch is made. */
  private void readEvent() {
    long timeMs = 0;
    int merchant = 0;
    int merchantLength = 0;
    String region = "";
    long latencyUs = 0;
    boolean failed = false;
    int seen = 0;
    for (int place = 0, key; (key = nextEventKey(place, seen)) != END; place++) {
      seen |= 1 << key;
      // In the order of the keys.
      switch (key) {
        case 0 -> timeMs = number();
        case 1 -> {
          merchant = string();
          merchantLength = at - 1 - merchant;
        }
        case 2 -> region = region();
        case 3 -> latencyUs = number();
        case 4 -> failed = flag();
        default -> readOtherValue(key);
      }
    }
    require(Integer.numberOfTrailingZeros(~seen) >= BatchJson.REQUIRED_EVENT_KEYS);
    if ((seen & DESCRIBING_KEYS) != 0) {
      describeNextEvent();
    }
    batch.events.add(timeMs, json, merchant, merchantLength, region, latencyUs, failed);
  }

  private void readOtherValue(int key) {
    switch (key) {
      case 5 -> labels = labels();
      case 6 -> amount = number();
      case 7 -> unit = nameFrom(string());
      default -> skipValue();
    }
  }

  private void describeNextEvent() {
    require(amount >= 0 || unit.isEmpty());
    batch.labels.describe(
        batch.events.size(), labels, amount < 0 ? null : new Amount(amount, unit));
    labels = Labels.NONE;
    amount = -1;
    unit = "";
  }

  /** Text that has been read before is not read again. */
  private Labels labels() {
    require(peek() == '{');
    int start = at;
    int end = start;
    while (end < json.length && json[end] != '}') {
      end++;
    }
    // A brace within a value ends the search too soon, but then nothing is known under that text.
    Labels known = knownLabels.get(new String(json, start, end - start, ISO_8859_1));
    if (known != null && end < json.length) {
      at = end + 1;
      return known;
    }
    Map<String, String> given = new HashMap<>();
    at++;
    if (peek() == '}') {
      at++;
    } else {
      do {
        String key = textFrom(string());
        take(':');
        String value = peek() == '"' ? textFrom(string()) : Long.toString(number());
        require(given.put(key, value) == null && given.size() <= Labels.MAX_COUNT);
      } while (hasMoreBefore('}'));
    }
    Labels read = Labels.of(given);
    knownLabels.put(new String(json, start, at - 1 - start, ISO_8859_1), read);
    return read;
  }

  /** As {@link #readKey}, from an event's start or from the end of a value. */
  private int nextEventKey(int place, int seen) {
    if (place < valueCount && passes(gapOffsets[place], gapLengths[place])) {
      return valueKeys[place];
    }
    if (place > 0 && peekIs('}')) {
      at++;
      return END;
    }
    return learnEventKey(place, seen);
  }

  private boolean peekIs(char expected) {
    return at < json.length && json[at] == expected;
  }

  /** The places after this one are forgotten, so those that are known never repeat a key. */
  private int learnEventKey(int place, int seen) {
    int from = at;
    if (place == 0) {
      take('{');
    } else if (!hasMoreBefore('}')) {
      return END;
    }
    int key = readKey(EVENT_KEYS, seen);
    // White space before the value is a part of what repeats.
    peek();
    if (place < valueKeys.length) {
      valueKeys[place] = key;
      gapOffsets[place] = from;
      gapLengths[place] = at - from;
      valueCount = place + 1;
    }
    return key;
  }

  /** Moves past a repetition of this earlier text, if one follows and it is 8 to 16 bytes long. */
  private boolean passes(int offset, int length) {
    int last = length - Long.BYTES;
    if (last < 0
        || last > Long.BYTES
        || at + length > json.length
        || Words.get(json, at) != Words.get(json, offset)
        || Words.get(json, at + last) != Words.get(json, offset + last)) {
      return false;
    }
    at += length;
    return true;
  }

  private String region() {
    if (!passes(lastRegionAt, lastRegionLength)) {
      lastRegionAt = at;
      lastRegion = nameFrom(string());
      lastRegionLength = at - lastRegionAt;
    }
    return lastRegion;
  }

  /** Reads up to the value. Returns the key's index, or the number of keys for an unknown one. */
  private int readKey(Key[] keys, int seen) {
    require(peek() == '"');
    // Keys usually come in their order.
    int index = Integer.numberOfTrailingZeros(~seen);
    if (index >= keys.length || !isAt(keys[index])) {
      index = 0;
      while (index < keys.length && !isAt(keys[index])) {
        index++;
      }
    }
    if (index < keys.length) {
      require((seen & (1 << index)) == 0);
      at += keys[index].length;
    } else {
      requireUtf8From(string());
    }
    take(':');
    return index;
  }

  private boolean isAt(Key key) {
    int last = key.length - Long.BYTES;
    return at + Math.max(Long.BYTES, key.length) <= json.length
        && (Words.get(json, at) & key.mask) == key.firstWord
        && (last < 0 || Words.get(json, at + last) == key.lastWord);
  }

  /** Moves past a string, and returns where its content begins. */
  private int string() {
    take('"');
    int start = at;
    int end = start;
    for (; end + Long.BYTES <= json.length; end += Long.BYTES) {
      int found = Words.findDelimiter(Words.get(json, end), '"', '\\');
      if (found < Long.BYTES) {
        end += found;
        break;
      }
    }
    while (end < json.length && json[end] != '"') {
      require(json[end] != '\\' && (json[end] & 0xFF) >= ' ');
      end++;
    }
    require(end < json.length && end - start <= Names.MAX_BYTES);
    at = end + 1;
    return start;
  }

  private String textFrom(int start) {
    requireUtf8From(start);
    return new String(json, start, at - 1 - start, UTF_8);
  }

  private void requireUtf8From(int start) {
    require(Names.isUtf8(json, start, at - 1 - start));
  }

  /** Compares with the closing quote, so that no name passes for a longer one. */
  private String nameFrom(int start) {
    int slot =
        (int) Words.fold(Words.get(json, at - Long.BYTES), GOLDEN_RATIO) & (regions.length - 1);
    int known = regionOffsets[slot];
    if (known == 0 || !Arrays.equals(json, start, at, json, known, known + at - start)) {
      regions[slot] = textFrom(start);
      regionOffsets[slot] = start;
    }
    return regions[slot];
  }

  private long number() {
    if (at + 2 * Long.BYTES > json.length) {
      return anyNumber();
    }
    long first = Words.get(json, at);
    int digits = Words.countDigits(first);
    if (digits == 0 || (byte) first == '0') {
      return anyNumber();
    }
    if (digits < Long.BYTES) {
      at += digits;
      return Words.valueOfDigits(first, digits);
    }
    return longNumber(first);
  }

  /** Its first word is all digits. */
  private long longNumber(long first) {
    long second = Words.get(json, at + Long.BYTES);
    int more = Words.countDigits(second);
    if (more == 0 || more == Long.BYTES) {
      return anyNumber();
    }
    at += Long.BYTES + more;
    return Words.valueOfDigits(first, Long.BYTES) * POWERS_OF_TEN[more]
        + Words.valueOfDigits(second, more);
  }

  private long anyNumber() {
    peek();
    int start = at;
    int end = start;
    long value = 0;
    for (int digit; end < json.length && (digit = (char) (json[end] - '0')) <= 9; end++) {
      value = 10 * value + digit;
    }
    require(end > start && end - start <= MAX_DIGITS && (json[start] != '0' || end == start + 1));
    at = end;
    return value;
  }

  private boolean flag() {
    boolean value = peek() == 't';
    takeWord(value ? "true" : "false");
    return value;
  }

  private void skipValue() {
    switch (peek()) {
      case '"' -> requireUtf8From(string());
      case 't', 'f' -> flag();
      case 'n' -> takeWord("null");
      default -> number();
    }
  }

  private void takeWord(String word) {
    for (int i = 0; i < word.length(); i++) {
      require(at < json.length && json[at++] == word.charAt(i));
    }
  }

  private boolean hasMoreBefore(char closing) {
    int next = peek();
    require(next == ',' || next == closing);
    at++;
    return next == ',';
  }

  private void take(char expected) {
    require(peek() == expected);
    at++;
  }

  /** Moves past any white space. */
  private int peek() {
    return at < json.length && json[at] > ' ' ? json[at] : peekPastSpace();
  }

  private int peekPastSpace() {
    for (; at < json.length; at++) {
      int next = json[at] & 0xFF;
      if (next != ' ' && next != '\n' && next != '\r' && next != '\t') {
        return next;
      }
    }
    return END;
  }

  private static void require(boolean plain) {
    if (!plain) {
      throw new Refusal(Refusal.INVALID, null, "the body is not plain");
    }
  }
}
