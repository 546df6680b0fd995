package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.bookie.SharedFiles.Part;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the {@link SharedFiles} that a few ledgers hold on to, as when one log is not trimmed with
 * the others. It adds their entries to the store again, which puts them into the ledgers' own
 * files. So a move is as safe against crashes as an append, and no entry is moved twice.
 *
 * <p>It belongs to the thread that makes checkpoints, so no index changes during a step.
 */
final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
  private static final long RETRY_MS = 3000;
  // Reading a pointer takes about as long as moving so many bytes.
  private static final int COST_OF_A_POINTER = 256;

  private final LedgerStore store;
  private final SharedFiles shared;
  private final long bytesAStep;
  private final Map<Part, Long> failedAtNanos = new HashMap<>();
  private long bytesLeft;

  Compactor(LedgerStore store, SharedFiles shared, long bytesAStep) {
    this.store = store;
    this.shared = shared;
    this.bytesAStep = bytesAStep;
  }

  /** Says whether it had anything to do. */
  boolean step() throws IOException, InterruptedException {
    failedAtNanos.values().removeIf(nanos -> Futures.millisSince(nanos) > RETRY_MS);
    bytesLeft = bytesAStep;
    List<Part> moved = new ArrayList<>();
    for (Part part : shared.worthMoving()) {
      try {
        if (bytesLeft > 0 && !failedAtNanos.containsKey(part) && move(part)) {
          moved.add(part);
        }
      } catch (IOException e) {
        // What cannot be read stays where it is, until repair has replaced it.
        LOG.debug("Could not move {}", part, e);
        failedAtNanos.put(part, System.nanoTime());
      }
    }
    boolean worked = bytesLeft < bytesAStep;
    if (worked) {
      store.checkpoint();
    }
    moved.forEach(shared::forget);
    return worked;
  }

  /** Says whether the next checkpoint will leave nothing of the part. */
  private boolean move(Part part) throws IOException, InterruptedException {
    if (store.hasLostSlots(part.ledger())) {
      throw new IOException("adding to it would hide that its index has lost its end");
    }
    LedgerFiles files = store.filesOf(part.ledger());
    Map<Long, Pointer> pointers = files.pointers();
    try (OpenFiles open = new OpenFiles()) {
      for (Map.Entry<Long, Pointer> each : pointers.entrySet()) {
        if (each.getValue().file() == part.file()
            && (bytesLeft <= 0 || !move(files.read(each.getKey(), each.getValue(), open)))) {
          return false;
        }
      }
      return true;
    } finally {
      bytesLeft -= (long) COST_OF_A_POINTER * pointers.size();
    }
  }

  private boolean move(ByteBuf entry) throws IOException, InterruptedException {
    try {
      bytesLeft -= entry.readableBytes();
      return store.addAgain(entry);
    } finally {
      entry.release();
    }
  }
}
