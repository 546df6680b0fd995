package dev.magpie.server.contracts.runtime;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * The counter that a hypervisor changes before a machine runs on from a snapshot, as Linux's
 * vmclock device shows it. A live migration leaves it alone. Thread-safe.
 */
final class VmGeneration implements Closeable {
  // Offsets and values of struct vmclock_abi, which is little-endian. The kernel gives each read a
  // consistent copy.
  private static final int MAGIC = 0x4b4c4356;
  private static final int FLAGS_AT = 24;
  private static final long HAS_GENERATION = 1 << 8;
  private static final int GENERATION_AT = 104;
  private static final int BYTES = GENERATION_AT + Long.BYTES;

  private final Path device;
  private final long atStart;
  private volatile FileChannel channel;

  /** Fails if the device cannot be read, or has no such counter. */
  VmGeneration(Path device) throws IOException {
    this.device = device;
    this.channel = FileChannel.open(device);
    try {
      ByteBuffer page = read();
      if (page.getInt(0) != MAGIC || (page.getLong(FLAGS_AT) & HAS_GENERATION) == 0) {
        throw new IOException("it has no generation counter");
      }
      atStart = page.getLong(GENERATION_AT);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** One system call. */
  boolean hasChanged() throws IOException {
    return read().getLong(GENERATION_AT) != atStart;
  }

  /** An interrupt of any thread that reads closes the channel for all, so it is opened again. */
  private ByteBuffer read() throws IOException {
    boolean interrupted = false;
    try {
      while (true) {
        interrupted |= Thread.interrupted();
        try {
          ByteBuffer page = ByteBuffer.allocate(BYTES).order(ByteOrder.LITTLE_ENDIAN);
          if (channel.read(page, 0) < BYTES) {
            throw new EOFException("it is too short for a vmclock");
          }
          return page;
        } catch (ClosedChannelException e) {
          reopen();
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private synchronized void reopen() throws IOException {
    if (!channel.isOpen()) {
      channel = FileChannel.open(device);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
