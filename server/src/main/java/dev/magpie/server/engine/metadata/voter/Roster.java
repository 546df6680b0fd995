package dev.magpie.server.engine.metadata.voter;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The latest run of each voter, as far as this one has heard. It outlives restarts. */
final class Roster {
  private final Path file;
  private final Executor disk;
  private final LongConsumer hangUpOn;

  /** Holds a run before we hang up on its forerunner, or that one could slip in again. */
  private volatile List<VoterRun> known;

  /** Those of {@link #known} that are on disk, and on whose forerunners we have hung up. */
  private volatile List<VoterRun> settled;

  /** {@code hangUpOn} ends the replication to whichever process has that voter's number. */
  Roster(Path dataDir, Executor disk, LongConsumer hangUpOn) throws IOException {
    this.file = dataDir.resolve("voter-runs");
    this.disk = disk;
    this.hangUpOn = hangUpOn;
    // A damaged file counts as none. A voter hears the others before it takes part.
    known = ListFile.read(file, VoterRun[].class);
    settled = known;
  }

  List<VoterRun> runs() {
    return known;
  }

  @Nullable VoterRun latest(long voter) {
    return known.stream().filter(run -> run.voter() == voter).findAny().orElse(null);
  }

  boolean isReplaced(VoterRun run) {
    return known.stream().anyMatch(other -> other.replaces(run));
  }

  /** Starts a run that replaces all that we know of this voter. */
  synchronized VoterRun begin(long voter) throws IOException {
    VoterRun last = latest(voter);
    VoterRun run =
        new VoterRun(
            voter, last == null ? 1 : last.count() + 1, ThreadLocalRandom.current().nextLong());
    settle(List.of(run));
    return run;
  }

  /** Completes when no run that these replace can count with us, even after a restart. */
  CompletableFuture<Void> learn(List<VoterRun> heard) {
    if (heard.stream().noneMatch(run -> isNews(run, settled))) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.runAsync(
        () -> {
          try {
            settle(heard);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        disk);
  }

  private synchronized void settle(List<VoterRun> heard) throws IOException {
    List<VoterRun> merged = new ArrayList<>(known);
    for (VoterRun run : heard) {
      if (isNews(run, merged)) {
        merged.removeIf(run::replaces);
        merged.add(run);
      }
    }
    List<VoterRun> before = known;
    known = List.copyOf(merged);
    merged.stream().filter(run -> isNews(run, before)).forEach(run -> hangUpOn.accept(run.voter()));
    if (!known.equals(settled)) {
      ListFile.write(file, known);
      settled = known;
    }
  }

  private static boolean isNews(VoterRun run, List<VoterRun> runs) {
    return runs.stream().noneMatch(other -> other.equals(run) || other.replaces(run));
  }
}
