package dev.magpie.client;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * What a file of a spool holds: a version, two frames with their lengths, and a CRC-32 of those.
 */
final class SpoolFile {
  private static final int VERSION = 1;

  /** The events, as a frame of form 6 that uses no list. Its head means nothing. */
  final byte[] events;

  /** The frame, if it was sent before it was spooled. Otherwise it is empty. */
  final byte[] sent;

  SpoolFile(byte[] events, byte[] sent) {
    this.events = events;
    this.sent = sent;
  }

  /** For events that were never sent. */
  static SpoolFile of(String source, Draft draft) {
    return new SpoolFile(draft.toFrame(new BatchId(source, BatchId.SPOOLING, 0)), new byte[0]);
  }

  byte[] toBytes() {
    ByteSink out = new ByteSink(events.length + sent.length + 32);
    byte[] bytes = out.unsigned(VERSION).sized(events).sized(sent).fixed(0).toBytes();
    ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, checksumOf(bytes));
    return bytes;
  }

  /** Null if it is damaged. */
  static @Nullable SpoolFile parse(byte[] bytes) {
    if (bytes.length <= Integer.BYTES
        || ByteBuffer.wrap(bytes).getInt(bytes.length - Integer.BYTES) != checksumOf(bytes)) {
      return null;
    }
    ByteSource in = new ByteSource(bytes);
    return in.unsigned() == VERSION ? new SpoolFile(in.sized(), in.sized()) : null;
  }

  private static int checksumOf(byte[] bytes) {
    CRC32 crc = new CRC32();
    crc.update(bytes, 0, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
