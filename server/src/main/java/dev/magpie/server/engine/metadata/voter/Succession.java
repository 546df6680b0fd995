package dev.magpie.server.engine.metadata.voter;

import static java.util.Objects.requireNonNull;

import dev.magpie.server.contracts.cluster.Seat;
import dev.magpie.server.engine.metadata.KeptFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/**
 * The latest voters that this node knows its cluster to have committed. It never goes back, and no
 * configuration has a say in it. Thread-safe.
 *
 * <p>Earlier voters that return with old disks can be a quorum by themselves. Only this knowledge
 * keeps them from serving the past, and {@link SuccessionGossip} brings it to them.
 */
final class Succession {
  /** {@code history}: that of a voter which has served among these seats, or else an empty one. */
  record Known(List<Seat> seats, EpochHistory history) {
    static final Known NONE = new Known(List.of(), EpochHistory.EMPTY);

    /** Whether those voters could serve without any that knows of these. */
    boolean supersedes(List<Seat> earlier) {
      long passedOn =
          IntStream.range(0, Math.min(seats.size(), earlier.size()))
              .filter(seat -> seats.get(seat).handover() > earlier.get(seat).handover())
              .count();
      return outgrows(earlier.size()) || passedOn > (earlier.size() - 1) / 2;
    }

    /** Whether a voter that counts so many seats would serve alone although there are others. */
    boolean outgrows(int count) {
      return count == 1 && seats.size() > 1;
    }

    /** Whether that history is shown to be an earlier state of this one, and no branch. */
    boolean continues(EpochHistory earlier) {
      return history.hasOriginOf(earlier)
          && !history.conflictsWith(earlier)
          && !history.hasForgotten(earlier.lastServedEpoch());
    }
  }

  private static final Comparator<Known> AGE =
      Comparator.<Known>comparingInt(known -> known.seats().size())
          .thenComparingLong(known -> Seating.lastHandover(known.seats()))
          .thenComparing(known -> known.history().hasServed());

  private final KeptFile file;
  private final AtomicReference<Known> known;
  private Known saved;

  Succession(Path dataDir) throws IOException {
    Path path = dataDir.resolve("latest-voters");
    file = new KeptFile(path);
    saved = ListFile.read(path, Known[].class).stream().findAny().orElse(Known.NONE);
    known = new AtomicReference<>(saved);
  }

  Known known() {
    return requireNonNull(known.get());
  }

  void learn(Known heard) {
    known.updateAndGet(own -> AGE.compare(heard, own) > 0 ? heard : own);
  }

  synchronized void save() throws IOException {
    Known now = known();
    if (AGE.compare(now, saved) > 0) {
      file.write(ListFile.bytesOf(List.of(now)));
      saved = now;
    }
  }

  void restoreFile() {
    file.restore();
  }
}
