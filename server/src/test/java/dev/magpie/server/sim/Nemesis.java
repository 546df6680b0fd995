package dev.magpie.server.sim;

import dev.magpie.server.Context;
import dev.magpie.server.failover.placement.Drains;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts the nodes and does them harm. Each run has its own few kinds of fault, and its own pace.
 */
final class Nemesis {
  private enum Fault {
    CRASH,
    CRASH_AT_A_WRITE,
    CRASH_OF_ALL,
    CLEAN_RESTART,
    DRAIN,
    QUOTA,
    PAUSE,
    SLOW_PROCESSOR,
    ISOLATION,
    ISOLATION_FROM_PEERS,
    SPLIT,
    ONE_WAY_CUT,
    POOR_LINKS,
    NO_LOGS,
    SLOW_LOGS,
    LOGS_DOWN,
    LOGS_FLAKY,
    LOGS_FULL,
    NO_METADATA,
    METADATA_DOWN,
    METADATA_FLAKY,
    WRONG_CLOCK,
    ALL_CLOCKS_WRONG,
    LEAP_OF_ALL_CLOCKS,
    SUSPENSION,
    RETIRED_REGION,
    SKIPPED_SEQUENCES,
    KEY_FLOOD,
    SESSION_FLOOD
  }

  private static final long HOUR_MS = 3_600_000;

  private final Simulation world;
  private final Scheduler dice;
  final Spell anyFault;
  private final List<Fault> kinds = new ArrayList<>();

  Nemesis(Simulation world) {
    this.world = world;
    this.dice = world.scheduler;
    this.anyFault = new Spell(dice);
    for (Fault fault : Fault.values()) {
      // Floods are costly to run.
      if (dice.chance(
          fault == Fault.SESSION_FLOOD ? 0.02 : fault == Fault.KEY_FLOOD ? 0.06 : 0.3)) {
        kinds.add(fault);
      }
    }
    kinds.add(Fault.CRASH_AT_A_WRITE);
  }

  /** Returns once the last fault has ended. */
  void rage(long ms) {
    world.hosts.forEach(host -> startAfter(host, dice.upTo(dice.chance(0.1) ? ms : 300)));
    StorageNemesis storage = new StorageNemesis(world, this);
    storage.begin();
    long meanGapMs = dice.between(200, 2000);
    for (long endMs = dice.nowMs() + ms; dice.nowMs() < endMs; ) {
      dice.runFor(dice.between(0, 2 * meanGapMs));
      long lengthMs = dice.chance(0.3) ? dice.upTo(1000) : dice.between(500, 7000);
      anyFault.lastFor(lengthMs);
      strike(dice.pick(kinds), dice.pick(world.hosts), lengthMs);
    }
    world.logs.checker.onSecondCopy = (log, writer) -> {};
    storage.end();
    // A node that was paused as it stopped has yet to exit, and then to stay away for its time.
    while (anyFault.isOn()
        || world.hosts.stream().anyMatch(host -> host.life != null && host.life.stopping)) {
      dice.runFor(Math.max(1, anyFault.leftMs()));
    }
    world.metadata.endGuidance();
    world.clocks.settle();
  }

  private void strike(Fault fault, Host host, long ms) {
    dice.note(fault + " " + host + " for " + ms + " ms");
    switch (fault) {
      case CRASH -> crash(host, ms);
      case CRASH_AT_A_WRITE -> crashAtAWrite(ms);
      case CRASH_OF_ALL -> {
        long outageMs = dice.chance(0.5) ? ms : dice.upTo(80) * world.plan.layout().windowMs();
        world.hosts.forEach(each -> crash(each, Math.min(outageMs, 40_000) + dice.upTo(1000)));
      }
      case CLEAN_RESTART -> {
        anyFault.lastFor(4100);
        world.stop(host, () -> startAfter(host, ms));
      }
      case DRAIN ->
          world.calls.askAny(
              core -> Drains.begin(core.context().directory(), host.id, 3),
              begun -> dice.reach(Rare.DRAIN_BEGUN),
              refusal -> {
                if (!refusal.retryable()) {
                  dice.reach(Rare.DRAIN_REFUSED);
                }
              });
      case QUOTA -> host.throttle(dice.between(10, 70), ms);
      case PAUSE -> host.paused.lastFor(ms);
      case SLOW_PROCESSOR -> {
        host.cpuDelayMs = dice.upTo(300);
        host.slowCpu.lastFor(ms);
      }
      case ISOLATION -> {
        world.cutFromPeers(host, ms);
        host.noLogs.lastFor(ms);
        host.noDirectory.lastFor(ms);
      }
      case ISOLATION_FROM_PEERS -> world.cutFromPeers(host, ms);
      case SPLIT -> split(ms);
      case ONE_WAY_CUT -> world.network.link(host, dice.pick(world.hosts)).cut.lastFor(ms);
      case POOR_LINKS -> world.hosts.forEach(other -> spoil(host, other, ms));
      case NO_LOGS -> host.noLogs.lastFor(ms);
      case SLOW_LOGS -> {
        host.logDelayMs = dice.between(20, 1500);
        host.slowLogs.lastFor(ms);
      }
      case LOGS_DOWN -> world.logs.down.lastFor(ms);
      case LOGS_FLAKY -> world.logs.flaky.lastFor(ms);
      case LOGS_FULL -> world.logs.machines.forEach(machine -> machine.disk.noRoom.lastFor(ms));
      case NO_METADATA -> host.noDirectory.lastFor(ms);
      case METADATA_DOWN -> world.metadata.down.lastFor(ms);
      case METADATA_FLAKY -> world.metadata.flaky.lastFor(ms);
      case WRONG_CLOCK -> misset(host, ms);
      case ALL_CLOCKS_WRONG -> world.clocks.missetAll(ms);
      case SUSPENSION -> world.clocks.suspend(host, ms);
      case LEAP_OF_ALL_CLOCKS ->
          world.clocks.leapAll(dice.upTo(50) * world.plan.layout().windowMs());
      case RETIRED_REGION -> world.regions.retired.lastFor(ms);
      case SKIPPED_SEQUENCES -> dice.pick(world.sources).skip(dice.between(900, 1100));
      case KEY_FLOOD ->
          world.sources.stream()
              .limit(2)
              .forEach(source -> source.send(dice.between(500, 6000), 6000));
      case SESSION_FLOOD -> floodSessions(ms);
    }
  }

  void crash(Host host, long ms) {
    host.crash();
    startAfter(host, ms);
  }

  private void startAfter(Host host, long ms) {
    anyFault.lastFor(ms + 1);
    dice.after(
        ms,
        () -> {
          world.start(host);
          world.clocks.excuseIfTrusted();
        });
  }

  /** The writer never hears that its batches, its seal or its result became durable. */
  private void crashAtAWrite(long ms) {
    boolean atResult = dice.chance(0.3);
    world.logs.checker.onSecondCopy =
        (log, writer) -> {
          if (writer.isAlive() && atResult == log.equals(Context.RESULTS_LOG)) {
            dice.reach(
                atResult
                    ? Rare.CRASH_BETWEEN_STORING_AND_SHOWING
                    : Rare.CRASH_BETWEEN_DURABLE_AND_ANSWER);
            dice.note(writer.host + " crashes as it writes " + log);
            crash(writer.host, ms);
            world.logs.checker.onSecondCopy = (later, other) -> {};
          }
        };
  }

  private void split(long ms) {
    List<Host> side = world.hosts.stream().filter(host -> dice.chance(0.5)).toList();
    boolean oneWay = dice.chance(0.3);
    for (Host from : world.hosts) {
      for (Host to : world.hosts) {
        if (side.contains(from) != side.contains(to) && (!oneWay || side.contains(from))) {
          world.network.link(from, to).cut.lastFor(ms);
        }
      }
    }
  }

  private void spoil(Host host, Host other, long ms) {
    Network.Link link =
        dice.chance(0.5) ? world.network.link(host, other) : world.network.link(other, host);
    link.loss = dice.pick(List.of(0.0, 0.1, 0.5));
    link.delayMs = dice.upTo(4000);
    link.poor.lastFor(ms);
  }

  /** Any clock may be wrong, as long as most of the voters' are right. */
  private void misset(Host host, long ms) {
    List<Host> voters = world.hosts.subList(0, world.plan.voters());
    long wrong = voters.stream().filter(voter -> voter.wrongClock.isOn()).count();
    if (!voters.contains(host) || wrong < voters.size() / 2) {
      host.clockErrorMs = dice.between(-5 * HOUR_MS, 5 * HOUR_MS);
      host.wrongClock.lastFor(ms);
    }
  }

  /** So many sessions, with such long names, that a checkpoint takes two entries and can tear. */
  private void floodSessions(long ms) {
    world.logs.flaky.lastFor(ms);
    kinds.remove(Fault.SESSION_FLOOD);
    for (int i = 0; i < 4200; i++) {
      Source source = new Source(world, "x".repeat(128), "y".repeat(120) + i, 0);
      world.sources.add(source);
      source.send(1, 1);
    }
  }
}
