package dev.magpie.protocol;

import java.util.AbstractList;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The tuples that a batch spells out, as slices of its checked bytes. One is copied out when it is
 * asked for, and kept only if several events may have it. Not thread-safe.
 */
final class OwnTuples extends AbstractList<Labels> implements RandomAccess {
  private final byte[] bytes;
  private final int[] starts;
  private final @Nullable Labels[] repeated;

  OwnTuples(byte[] bytes, int from, NumberColumn numbers) {
    this.bytes = bytes;
    this.starts = new int[numbers.ownCount()];
    this.repeated = new Labels[numbers.repeatedCount()];
    ByteSource in = new ByteSource(bytes, from);
    for (int i = 0; i < starts.length; i++) {
      starts[i] = in.position();
      Labels.skip(in);
    }
  }

  @Override
  public Labels get(int index) {
    Labels tuple = index < repeated.length ? repeated[index] : null;
    if (tuple == null) {
      tuple = Labels.readChecked(new ByteSource(bytes, starts[index]));
      if (index < repeated.length) {
        repeated[index] = tuple;
      }
    }
    return tuple;
  }

  @Override
  public int size() {
    return starts.length;
  }
}
