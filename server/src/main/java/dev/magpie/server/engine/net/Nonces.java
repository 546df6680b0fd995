package dev.magpie.server.engine.net;

import com.google.common.primitives.Longs;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/**
 * Numbers that a machine does not draw again when it is resumed from a snapshot. A generator in
 * this process would go back with its memory. So does the kernel's, unless the hypervisor has it
 * reseeded. But even then a number is hardly drawn at the same nanosecond again. Thread-safe.
 */
public final class Nonces {
  private static final InputStream KERNEL_RANDOM = openKernelRandom();

  private Nonces() {}

  public static long next() {
    byte[] random = new byte[Long.BYTES];
    try {
      KERNEL_RANDOM.readNBytes(random, 0, random.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Longs.fromByteArray(random) + System.nanoTime();
  }

  /** Not a channel, which an interrupt of one thread would close for all. */
  private static InputStream openKernelRandom() {
    try {
      return new FileInputStream("/dev/urandom");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
