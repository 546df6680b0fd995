package dev.magpie.summary.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.summary.counter.KeyHashes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A text of up to 128 bytes that a recorder counts by, as a slice of UTF-8. Not thread-safe. */
final class Value {
  /** With this hash, a key of one value has that value's. */
  static final Value ABSENT = new Value(new byte[0], 0, 0, 0, Key.ABSENT);

  /** See {@link KeyHashes#of}. */
  final long hash;

  // A bit for each {@link Condition} that has judged it, and for each that it has passed.
  int judged;
  int passed;

  private final byte[] bytes;
  private final int from;
  private final int to;
  private @Nullable String text;

  private Value(byte[] bytes, int from, int to, long hash, @Nullable String text) {
    this.bytes = bytes;
    this.from = from;
    this.to = to;
    this.hash = hash;
    this.text = text;
  }

  static Value of(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return bytes.length == 0
        ? ABSENT
        : new Value(bytes, 0, bytes.length, KeyHashes.of(bytes, 0, bytes.length), text);
  }

  /** The slice is not empty, and must not change. */
  static Value of(byte[] bytes, int from, int to) {
    return new Value(bytes, from, to, KeyHashes.of(bytes, from, to - from), null);
  }

  /** Of a row's three values. Carries go only upwards, so the low half stays public. */
  static long hashOf(Value first, Value second, Value third) {
    return first.hash + 0x85EBCA6BL * second.hash + 0xC2B2AE35L * third.hash;
  }

  /** The same text, without the rest of its array. */
  Value kept() {
    return to - from == bytes.length
        ? this
        : new Value(Arrays.copyOfRange(bytes, from, to), 0, to - from, hash, text);
  }

  String text() {
    if (text == null) {
      text = new String(bytes, from, to - from, UTF_8);
    }
    return text;
  }

  boolean is(byte[] other, int otherFrom, int otherTo) {
    return to - from == otherTo - otherFrom
        && Arrays.equals(bytes, from, to, other, otherFrom, otherTo);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other || (other instanceof Value it && is(it.bytes, it.from, it.to));
  }

  @Override
  public int hashCode() {
    return (int) (hash >>> Integer.SIZE);
  }

  /** Once it is {@link #kept}, and with its text. */
  long heapBytes() {
    return from == to ? 0 : 112 + 3L * (to - from);
  }
}
