package dev.magpie.summary.view;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A few texts. They have an order, so a hash table stays quick if a sender makes hashes equal. */
final class Key implements Comparable<Key> {
  /** The value of a label that an event does not have. */
  static final String ABSENT = "";

  /** The name of the table of a view that has only one. */
  static final Key ONLY_TABLE = new Key("");

  private final String[] texts;
  private final int hash;

  /** It keeps the array. */
  Key(String... texts) {
    this.texts = texts;
    this.hash = Arrays.hashCode(texts);
  }

  int size() {
    return texts.length;
  }

  String get(int index) {
    return texts[index];
  }

  boolean isAllAbsent() {
    return Arrays.stream(texts).allMatch(ABSENT::equals);
  }

  long heapBytes() {
    long bytes = 48;
    for (String text : texts) {
      bytes += 52 + 2L * text.length();
    }
    return bytes;
  }

  void writeTo(WireWriter out) {
    for (String text : texts) {
      out.writeString(text);
    }
  }

  static Key readFrom(WireReader in, int size) {
    String[] texts = new String[size];
    Arrays.setAll(texts, i -> in.readString());
    return new Key(texts);
  }

  @Override
  public int compareTo(Key other) {
    return Arrays.compare(texts, other.texts);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && hash == key.hash && Arrays.equals(texts, key.texts);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
