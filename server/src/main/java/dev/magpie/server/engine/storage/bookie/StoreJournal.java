package dev.magpie.server.engine.storage.bookie;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Syncs the entries of all of a store's ledgers together. Its first failure is its end. */
interface StoreJournal {
  /**
   * What has been appended.
   *
   * @param record its header and entry, which the caller releases
   * @param pointer where the entry will be once it is synced, if its header says that it stays
   */
  record Appended(ByteBuf record, @Nullable Pointer pointer) {}

  /** The journal's end at some moment. */
  interface Mark {
    /** Call it once a synced record says that a checkpoint covers all before the mark. */
    void releaseEarlierFiles() throws IOException;
  }

  /**
   * Copies the entry, and never blocks.
   *
   * @param whenDone hears whether it is synced, in the order of the calls, unless the journal ends
   */
  Appended append(JournalRecord header, ByteBuf entry, Consumer<Boolean> whenDone)
      throws IOException, InterruptedException;

  Mark mark();

  /** A file that a replay would need, but that somebody else has deleted. */
  Optional<Path> deletedFile();

  void shutdown();
}
