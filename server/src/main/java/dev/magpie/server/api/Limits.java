package dev.magpie.server.api;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.magpie.server.contracts.runtime.HeapShares;
import java.lang.management.ManagementFactory;

/**
 * What the listener grants to all its callers together.
 *
 * @param bufferBytes for requests being received, and as much again for answers not yet read
 * @param patienceMs how long a request may take to arrive, or a reader may stall
 * @param idleMs how long nothing may happen on a connection
 * @param keepAliveMs the longest silence on the event stream
 */
public record Limits(
    int connections,
    int replays,
    long bufferBytes,
    long patienceMs,
    long idleMs,
    long keepAliveMs) {
  /** Of an HTTP request, both as sent and after inflating. */
  public static final int MAX_BODY_BYTES = HeapShares.ofThisProcess().largestBody();

  /** The unanswered batches of one binary connection. */
  public static final int MAX_IN_FLIGHT = 256;

  /** What a connection may keep without its counting as held: enough for a browser's request. */
  public static final int FREE_HELD_BYTES = 4 << 10;

  // Beside what it holds, a connection was measured to take 2.2 KB, or 4.3 KB with TLS.
  static final int HEAP_BYTES_PER_CONNECTION = 4400 + FREE_HELD_BYTES;

  public static Limits of(HeapShares shares) {
    long connections = Math.min(100_000, shares.connections() / HEAP_BYTES_PER_CONNECTION);
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix) {
      // Callers must not take the descriptors that storage needs.
      long descriptors = unix.getMaxFileDescriptorCount();
      connections = Math.min(connections, Math.max(descriptors / 2, descriptors - 2048));
    }
    return new Limits(
        (int) connections, shares.replays(), shares.portBuffer(), 60_000, 300_000, 5_000);
  }

  /** How long an HTTP request waits for credit or a parser. It cannot be told that it is held. */
  public long creditPatienceMs() {
    return patienceMs / 12;
  }

  /** For what all connections together keep between two reads. */
  public long heldBytes() {
    return Math.max(bufferBytes, MAX_BODY_BYTES);
  }
}
