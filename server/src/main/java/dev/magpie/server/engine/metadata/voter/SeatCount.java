package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.metadata.KeptFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The most seats among which this node knows its cluster to have served, or 1. It never falls, and
 * no configuration has a say in it. Thread-safe.
 *
 * <p>A single voter is its own quorum. So if it returns with a disk from before seats were added,
 * only this knowledge keeps it from serving the past, and other nodes from using it.
 */
final class SeatCount {
  /** Tells a single voter that its cluster has more seats. */
  @Peers.Named("voter.outgrown")
  record Outgrown(int seats) implements Peers.Request<Noted> {}

  record Noted() {}

  private final KeptFile file;
  private final AtomicInteger known;
  private int saved;

  SeatCount(Path dataDir) throws IOException {
    Path path = dataDir.resolve("seat-count");
    file = new KeptFile(path);
    saved = ListFile.read(path, Integer[].class).stream().findAny().orElse(1);
    known = new AtomicInteger(saved);
  }

  int known() {
    return known.get();
  }

  void learn(int seats) {
    known.accumulateAndGet(seats, Math::max);
  }

  /** Whether a voter that counts so many seats would serve alone although there are others. */
  boolean outgrows(int seats) {
    return seats == 1 && known() > 1;
  }

  synchronized void save() throws IOException {
    int now = known();
    if (now > saved) {
      file.write(ListFile.bytesOf(List.of(now)));
      saved = now;
    }
  }

  void restoreFile() {
    file.restore();
  }
}
