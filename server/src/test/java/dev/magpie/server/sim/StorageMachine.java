package dev.magpie.server.sim;

import dev.magpie.server.engine.storage.LedgerLogStore;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A host with the role storage. As {@code StorageNode} does, it keeps a bookie running. */
final class StorageMachine {
  final Host host;
  final SimulatedDisk disk;

  private final Scheduler scheduler;
  private final Duration replaceAfter;
  private @Nullable SimulatedBookie bookie;

  StorageMachine(Scheduler scheduler, Host host, LogChecker checker, Duration replaceAfter) {
    this.scheduler = scheduler;
    this.host = host;
    this.disk = new SimulatedDisk(scheduler, host, checker);
    this.replaceAfter = replaceAfter;
  }

  /** The run that is listening now, if any. */
  @Nullable SimulatedBookie bookie() {
    return bookie != null && bookie.isRunning() ? bookie : null;
  }

  /** What an operator reads in {@code status} before touching the next disk. */
  boolean reportsNoShortSegments() {
    SimulatedBookie running = bookie();
    return running != null && running.repair.shortSegments() == 0;
  }

  /** However the last run ended, it is taken to have lost power. */
  void start(Life life, LedgerLogStore store) {
    disk.cutPower();
    Runnable again = () -> life.later(scheduler.between(100, 1000), () -> start(life, store));
    long newest = disk.ledgers().stream().max(Long::compare).orElse(0L);
    store
        .own()
        .ids()
        .beginRun(host.id, newest)
        .whenComplete(
            (run, failure) -> {
              if (failure != null) {
                again.run();
              } else {
                bookie =
                    new SimulatedBookie(scheduler, life, disk, store, run, replaceAfter, again);
              }
            });
  }
}
