package dev.magpie.summary.wire;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Gets hostile bytes past the checksum, so that tests reach the checks behind it. */
public final class Forgery {
  private Forgery() {}

  /** Returns a copy whose last four bytes are the right checksum of the others. */
  public static byte[] withValidChecksum(byte[] bytes) {
    byte[] copy = bytes.clone();
    int checked = copy.length - Integer.BYTES;
    if (checked >= 0) {
      CRC32C crc = new CRC32C();
      crc.update(copy, 0, checked);
      ByteBuffer.wrap(copy).putInt(checked, (int) crc.getValue());
    }
    return copy;
  }
}
