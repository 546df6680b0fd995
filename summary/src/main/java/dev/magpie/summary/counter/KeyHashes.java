package dev.magpie.summary.counter;

/** The counter table's two hashes, for other tables of keys that senders choose. */
public final class KeyHashes {
  private KeyHashes() {}

  /**
   * Of a key of 1 to 128 bytes. The low half is the same everywhere. The high half is secret, and
   * no output may depend on it, so that a sender cannot crowd a table.
   */
  public static long of(byte[] key, int offset, int length) {
    return ((long) KeyHash.SECRET.of(key, offset, length) << Integer.SIZE)
        | Integer.toUnsignedLong(KeyHash.PUBLIC.of(key, offset, length));
  }
}
