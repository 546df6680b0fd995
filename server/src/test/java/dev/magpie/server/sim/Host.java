package dev.magpie.server.sim;

import dev.magpie.server.cluster.Member;
import dev.magpie.server.cluster.Role;
import dev.magpie.server.node.Core;
import dev.magpie.server.runtime.HeapShares;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A machine, and what is wrong with it. Its id is also its address. */
final class Host {
  final int index;
  final String id;
  final Member member;
  final Spell paused;
  final Spell slowCpu;
  final Spell slowLogs;
  final Spell noLogs;
  final Spell noDirectory;
  final Spell wrongClock;

  /** Of its next life. */
  HeapShares heap = new HeapShares(2L << 30);

  /** Its folds never end, while all else works. */
  boolean computeHangs;

  // The share of its processors that it reports in use for each of its logs.
  double busyPerLog;
  long cpuDelayMs;
  long logDelayMs;
  // Its writers get no more than one entry through in this time.
  long entryMs;
  long clockErrorMs;
  long commonErrorMs;
  // The cluster's time, as its disk has it.
  @Nullable Long rememberedMs;
  @Nullable Life life;

  private final Scheduler scheduler;
  private final long skewMs;

  Host(Scheduler scheduler, int index, Set<Role> roles) {
    this.scheduler = scheduler;
    this.index = index;
    this.id = "n" + index;

    this.member = new Member(id, "machine-" + index % 4, null, roles, id, id, id, false);
    // One that only stores never looks at its clock.
    this.skewMs = roles.contains(Role.INGEST) ? scheduler.between(-50, 50) : 0;
    paused = new Spell(scheduler);
    slowCpu = new Spell(scheduler);
    slowLogs = new Spell(scheduler);
    noLogs = new Spell(scheduler);
    noDirectory = new Spell(scheduler);
    wrongClock = new Spell(scheduler);
  }

  long wallMs() {
    return scheduler.timeOfDayMs()
        + skewMs
        + commonErrorMs
        + (wrongClock.isOn() ? clockErrorMs : 0);
  }

  /** How long a task waits for a processor. */
  long taskDelayMs() {
    if (slowCpu.isOn()) {
      return scheduler.between(0, cpuDelayMs);
    }
    return scheduler.chance(0.02) ? scheduler.between(1, 10) : 0;
  }

  @Nullable Core core() {
    return life == null ? null : life.core;
  }

  void crash() {
    life = null;
  }

  @Override
  public String toString() {
    return id;
  }
}
