package dev.magpie.summary;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/**
 * The shards that a fold speaks of. Immutable. The only way to combine two sets refuses an overlap,
 * which is what makes a double merge impossible.
 */
public final class ShardSet {
  public static final int MAX_SHARDS = 1 << 16;

  private final BitSet members;

  private ShardSet(BitSet members) {
    this.members = members;
  }

  public static ShardSet of(int... shards) {
    BitSet members = new BitSet();
    for (int shard : shards) {
      members.set(Objects.checkIndex(shard, MAX_SHARDS));
    }
    return new ShardSet(members);
  }

  /** The shards from {@code from} up to, but not including, {@code to}. */
  public static ShardSet range(int from, int to) {
    Objects.checkFromToIndex(from, to, MAX_SHARDS);
    BitSet members = new BitSet();
    members.set(from, to);
    return new ShardSet(members);
  }

  /**
   * The union of two disjoint sets.
   *
   * @throws IllegalArgumentException if they share a shard
   */
  public ShardSet plus(ShardSet other) {
    BitSet result = (BitSet) members.clone();
    if (overlaps(other)) {
      result.and(other.members);
      throw new IllegalArgumentException("shards " + new ShardSet(result) + " would count twice");
    }
    result.or(other.members);
    return new ShardSet(result);
  }

  public boolean contains(int shard) {
    return shard >= 0 && members.get(shard);
  }

  public boolean containsAll(ShardSet other) {
    return other.stream().allMatch(members::get);
  }

  public boolean overlaps(ShardSet other) {
    return members.intersects(other.members);
  }

  public int size() {
    return members.cardinality();
  }

  /** The lowest shard, or -1 if there is none. */
  public int first() {
    return members.nextSetBit(0);
  }

  /** The shards in ascending order. */
  public IntStream stream() {
    return members.stream();
  }

  /** Those of {@code 0..shards-1} that are not in this set, in ascending order. */
  public List<Integer> missing(int shards) {
    return IntStream.range(0, shards).filter(shard -> !members.get(shard)).boxed().toList();
  }

  /** Writes a bitmap, whose last byte is not zero. */
  public void writeTo(WireWriter out) {
    byte[] bitmap = members.toByteArray();
    out.writeVarint(bitmap.length);
    out.writeBytes(bitmap, 0, bitmap.length);
  }

  /** Reads a set that is not empty and lies within {@code 0..shards-1}. */
  public static ShardSet readFrom(WireReader in, int shards) {
    byte[] bitmap = in.readBytes(in.readInt("the shard set's length", 1, MAX_SHARDS / Byte.SIZE));
    WireReader.check(bitmap[bitmap.length - 1] != 0, "the shard set is padded");
    BitSet members = BitSet.valueOf(bitmap);
    WireReader.check(members.length() <= shards, "it names a shard that does not exist");
    return new ShardSet(members);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ShardSet set && members.equals(set.members);
  }

  @Override
  public int hashCode() {
    return members.hashCode();
  }

  /** Such as {@code {0-15, 40}}. */
  @Override
  public String toString() {
    StringJoiner runs = new StringJoiner(", ", "{", "}");
    for (int from = first(); from >= 0; ) {
      int to = members.nextClearBit(from);
      runs.add(to == from + 1 ? Integer.toString(from) : from + "-" + (to - 1));
      from = members.nextSetBit(to);
    }
    return runs.toString();
  }
}
