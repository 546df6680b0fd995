package dev.magpie.server.engine.storage.bookie;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A new file that grows by whole blocks, and so can be written past the page cache. */
final class BlockFile implements Closeable {
  static final int BLOCK_BYTES = 4096;

  private final Path path;
  private FileChannel channel;

  /**
   * @param direct ignored where the file system has no direct writes
   */
  BlockFile(Path path, boolean direct) throws IOException {
    this.path = Files.createFile(path);
    this.channel = direct ? openDirect(path) : FileChannel.open(path, WRITE);
  }

  /** Java refuses direct writes that are not made of the file system's own blocks. */
  static boolean suitsDirectWrites(Path folder) {
    try {
      return BLOCK_BYTES % Files.getFileStore(folder).getBlockSize() == 0;
    } catch (IOException unknownFileSystem) {
      return false;
    }
  }

  /** Each buffer must begin and end on a block's boundary in memory. */
  void append(ByteBuffer[] blocks) throws IOException {
    channel.write(blocks);
    while (blocks[blocks.length - 1].hasRemaining()) {
      // A short write may end inside a block, where no direct one can go on.
      channel.close();
      channel = FileChannel.open(path, APPEND);
      channel.write(blocks);
    }
  }

  /** Direct writes need it too, for the disk's cache and the file's size. */
  void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static FileChannel openDirect(Path path) throws IOException {
    try {
      return FileChannel.open(path, WRITE, ExtendedOpenOption.DIRECT);
    } catch (IOException | UnsupportedOperationException refused) {
      return FileChannel.open(path, WRITE);
    }
  }
}
