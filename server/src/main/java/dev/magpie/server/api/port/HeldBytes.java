package dev.magpie.server.api.port;

import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds what the connections of one event loop keep between two reads: input that waits for its
 * turn, requests that have arrived in part, and the beginning of an unread answer.
 *
 * <p>Beyond the limit, the connection that has held something for the longest is closed. A prompt
 * caller holds nothing, or not for long, so those that stall cannot shut it out.
 */
final class HeldBytes {
  /** A handler in a connection's pipeline that may keep input. */
  interface Holder {
    int heldBytes();
  }

  private final long limit;
  // In the order in which they began to hold. Invariant: all are positive, and add up to total.
  private final Map<Connection, Long> holders = new LinkedHashMap<>();
  private long total;

  HeldBytes(long limit) {
    this.limit = limit;
  }

  /** A slice keeps all of the buffer alive from which it was cut. */
  static int of(ByteBuf buffer) {
    return (buffer.unwrap() == null ? buffer : buffer.unwrap()).capacity();
  }

  void set(Connection connection, long bytes) {
    Long before = bytes == 0 ? holders.remove(connection) : holders.put(connection, bytes);
    total += bytes - (before == null ? 0 : before);
    while (total > limit) {
      Map.Entry<Connection, Long> oldest = holders.entrySet().iterator().next();
      total -= oldest.getValue();
      holders.remove(oldest.getKey());
      oldest.getKey().evict(connection);
    }
  }
}
