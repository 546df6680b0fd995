package dev.magpie.server.engine.net;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.zip.CRC32C;

/**
 * One end's proof that both ends of a connection remember the same conversation.
 *
 * <p>A machine that is resumed from a snapshot keeps its connections, but has forgotten what it
 * sent on them since. TCP drops as many of its new bytes as duplicates. So the other end may read a
 * frame that is half old and half new, or answer the forgotten request in place of the new one. A
 * trailer on each frame reveals both:
 *
 * <pre>
 * trailer = nonce:8      differs even if the same frame is made again after a resume
 *           echo:4       the checksum of the last frame that the sender has read
 *           checksum:4   CRC32C of the sender's previous checksum, the payload, nonce and echo
 * </pre>
 *
 * One thread may send while another receives. See
 * journal/bugs/0.4/storage/resumed-forwarder-false-receipts.md.
 */
final class Transcript {
  static final int TRAILER_BYTES = 16;

  private static final int ECHO_AT = 8;
  private static final int CHECKSUM_AT = 12;
  private static final int NO_FRAME = 0;

  // The checksums that an echo may still name, the oldest first.
  private final Queue<Integer> sent = new ArrayDeque<>(List.of(NO_FRAME));
  private int lastSent = NO_FRAME;
  private int lastRead = NO_FRAME;

  /** Returns the trailer of the next frame that this end sends. */
  synchronized ByteBuffer sign(ByteBuffer... payload) {
    ByteBuffer trailer = ByteBuffer.allocate(TRAILER_BYTES).putLong(Nonces.next()).putInt(lastRead);
    lastSent = checksum(lastSent, trailer, payload);
    sent.add(lastSent);
    return trailer.putInt(lastSent).flip();
  }

  /** Whether the other end made this frame, whole, right after the last one that we read. */
  synchronized boolean isNext(ByteBuffer payload, ByteBuffer trailer) {
    return checksum(lastRead, trailer, payload) == trailer.getInt(CHECKSUM_AT);
  }

  /** Takes in the other end's next frame. If this throws, the connection must not be used again. */
  synchronized void verify(ByteBuffer payload, ByteBuffer trailer) throws IOException {
    if (!isNext(payload, trailer)) {
      throw new IOException("its frame is damaged, or it has forgotten what it sent before");
    }
    Integer echo = trailer.getInt(ECHO_AT);
    while (!echo.equals(sent.peek())) {
      if (sent.poll() == null) {
        throw new IOException("it answers a message that this node has forgotten");
      }
    }
    lastRead = trailer.getInt(CHECKSUM_AT);
  }

  private static int checksum(int previous, ByteBuffer trailer, ByteBuffer... payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, previous));
    for (ByteBuffer part : payload) {
      checksum.update(part.duplicate());
    }
    checksum.update(trailer.slice(0, CHECKSUM_AT));
    return (int) checksum.getValue();
  }
}
