package dev.magpie.server.sim;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Harms the storage nodes and their disks, alongside the {@link Nemesis} and at a pace of its own.
 *
 * <p>Any number of disks may be slow, full or failing. Only one at a time loses data, until its
 * repair has ended. The exception is damage on every copy of an entry: that lies beyond what Magpie
 * survives, so it is undone after a while, and meanwhile the log must wait.
 */
final class StorageNemesis {
  private enum Fault {
    POWER_CUT,
    POWER_CUT_OF_ALL,
    PAUSED_BOOKIE,
    ISOLATED_BOOKIE,
    BOOKIE_CUT_FROM_A_WRITER,
    SLOW_DISK,
    DISK_WITHOUT_ROOM,
    FULL_DISK,
    ALL_DISKS_FULL,
    FAILING_DISK,
    ALL_DISKS_FAILING,
    SILENT_ROT,
    BAD_DISK,
    BAD_DISK_AT_A_TAKEOVER,
    DAMAGE_ON_EVERY_COPY
  }

  private final Simulation world;
  private final Scheduler dice;
  private final Nemesis nemesis;
  private final Logs logs;
  private final List<Fault> kinds = new ArrayList<>();
  private final Spell everyCopyDamaged;
  private @Nullable StorageMachine bad;
  // Its copies of committed entries that were lost, and whether it has restarted since.
  private List<LogChecker.Place> lost = List.of();
  private boolean restarted;
  private boolean raging;
  private final Set<Long> drained = new HashSet<>();

  StorageNemesis(Simulation world, Nemesis nemesis) {
    this.world = world;
    this.dice = world.scheduler;
    this.nemesis = nemesis;
    this.logs = world.logs;
    this.everyCopyDamaged = new Spell(dice);
    // Some runs leave storage alone, so that the other faults meet a cluster that is at work.
    double share = dice.pick(List.of(0.0, 0.15, 0.3, 0.3));
    Stream.of(Fault.values()).filter(fault -> dice.chance(share)).forEach(kinds::add);
  }

  void begin() {
    raging = !kinds.isEmpty();
    strikeLater(dice.between(300, 2500));
    watchRepair();
    if (world.hosts.get(0).member.has(Role.STORAGE)) {
      dice.every(500, this::askAboutDrains);
    }
  }

  void end() {
    raging = false;
  }

  private void strikeLater(long meanGapMs) {
    dice.after(
        dice.between(0, 2 * meanGapMs),
        () -> {
          if (raging) {
            long ms = dice.chance(0.5) ? dice.upTo(1000) : dice.between(500, 6000);
            nemesis.anyFault.lastFor(ms);
            strike(dice.pick(kinds), dice.pick(logs.machines), ms);
            if (!everyCopyDamaged.isOn()) {
              dice.pick(logs.machines).disk.takeSnapshot();
            }
            strikeLater(meanGapMs);
          }
        });
  }

  private void strike(Fault fault, StorageMachine machine, long ms) {
    Host host = machine.host;
    dice.note(fault + " " + host + " for " + ms + " ms");
    switch (fault) {
      case POWER_CUT -> nemesis.crash(host, ms);
      case POWER_CUT_OF_ALL ->
          logs.machines.forEach(each -> nemesis.crash(each.host, ms + dice.upTo(1000)));
      case PAUSED_BOOKIE -> host.paused.lastFor(ms);
      case ISOLATED_BOOKIE -> host.noLogs.lastFor(ms);
      case BOOKIE_CUT_FROM_A_WRITER -> cut(dice.pick(world.hosts), host, ms);
      case SLOW_DISK -> {
        machine.disk.syncMs = dice.upTo(ms);
        machine.disk.slow.lastFor(ms);
      }
      case DISK_WITHOUT_ROOM -> machine.disk.noRoom.lastFor(ms);
      case FULL_DISK -> machine.disk.full.lastFor(ms);
      case ALL_DISKS_FULL -> logs.machines.forEach(each -> each.disk.full.lastFor(ms));
      case FAILING_DISK -> machine.disk.failing.lastFor(ms);
      case ALL_DISKS_FAILING -> logs.machines.forEach(each -> each.disk.failing.lastFor(ms));
      case SILENT_ROT -> rotSilently(machine);
      case BAD_DISK -> restartWithABadDisk(machine, ms);
      case BAD_DISK_AT_A_TAKEOVER -> loseACopyAtATakeover(ms);
      case DAMAGE_ON_EVERY_COPY -> damageEveryCopy(ms);
    }
  }

  private void cut(Host from, Host to, long ms) {
    nemesis.anyFault.lastFor(ms);
    world.network.link(from, to).cut.lastFor(ms);
  }

  private boolean mayLoseData(StorageMachine machine) {
    return (bad == null || bad.equals(machine)) && !everyCopyDamaged.isOn();
  }

  private void rotSilently(StorageMachine machine) {
    if (mayLoseData(machine)) {
      machine.disk.rot(dice.pick(List.of(0.02, 0.2, 1.0)));
      wentBad(machine, false);
    }
  }

  private void restartWithABadDisk(StorageMachine machine, long ms) {
    if (!mayLoseData(machine)) {
      return;
    }
    nemesis.crash(machine.host, ms);
    switch ((int) dice.between(0, 3)) {
      case 0 -> machine.disk.wipe(dice.chance(0.3));
      case 1 -> machine.disk.rot(dice.pick(List.of(0.02, 0.2, 1.0)));
      default -> machine.disk.goBackToSnapshot();
    }
    wentBad(machine, true);
  }

  private void wentBad(StorageMachine machine, boolean withARestart) {
    if (bad == null && restarted) {
      dice.reach(Rare.BAD_DISK_AFTER_A_REPAIR);
    }
    bad = machine;
    restarted = withARestart;
    lost =
        logs.unrepaired(
            logs.checker.copiesMade().stream()
                .filter(copy -> copy.host().equals(machine.host))
                .toList());
    dice.note(machine.host + " has lost " + lost.size() + " entries");
  }

  /**
   * A node that has restarted is taken at its word, as by an operator. One that has not cannot know
   * of the damage until it reads it, so its disk stays the bad one for the rest of the run.
   */
  private void watchRepair() {
    if (bad != null && restarted && bad.reportsNoShortSegments()) {
      Host host = bad.host;
      List<LogChecker.Place> left = logs.unrepaired(lost);
      dice.check(left.isEmpty(), Promise.REPAIRED, () -> host + " says so, but lacks " + left);
      dice.note(host + " is repaired");
      bad = null;
    }
    if (raging || bad != null) {
      dice.after(100, this::watchRepair);
    }
  }

  /** As {@code magpie drain} does, through any node. */
  private void askAboutDrains() {
    SimulatedBookie asked = dice.pick(logs.machines).bookie();
    if (asked == null || asked.life.host.paused.isOn()) {
      return;
    }
    List<String> names = Context.allLogsOf(world.plan.layout());
    world
        .metadata
        .truth()
        .guidance()
        .drains()
        .forEach(
            (node, drain) ->
                asked
                    .store
                    .release(node, drain, names)
                    .thenAccept(
                        segments -> {
                          if (segments == 0 && drained.add(drain)) {
                            dice.reach(Rare.STORAGE_NODE_DRAINED);
                            dice.note(node + " is drained");
                            watchDrained(node, drain);
                          }
                        }));
  }

  private void watchDrained(String node, Long drain) {
    if (drain.equals(world.metadata.truth().guidance().drains().get(node))) {
      dice.check(!logs.checker.isListed(node), Promise.DRAINED, () -> node + " is listed again");
      dice.after(20, () -> watchDrained(node, drain));
    }
  }

  /**
   * One member misses the last entries. Then the writer dies, the second member loses them, and the
   * others, which alone have them, are slow to answer. Left to chance, this would hardly ever
   * happen.
   */
  private void loseACopyAtATakeover(long ms) {
    String log = dice.pick(Context.logsOf(world.plan.layout()));
    Segment open = logs.checker.manifestOf(log).open();
    if (open == null || world.metadata.truth().ownerOf(log) == null) {
      return;
    }
    Host writer = world.ownerOf(log);
    List<String> members = new ArrayList<>(open.members());
    Collections.rotate(members, (int) dice.between(0, 2));
    long missedMs = dice.between(100, 1500);
    logs.nodeNamed(members.get(0)).disk.full.lastFor(missedMs);
    nemesis.anyFault.lastFor(missedMs + ms + 1);
    dice.after(
        missedMs,
        () -> {
          // A writer that is only paused goes on afterwards, and must find itself fenced.
          if (dice.chance(0.5)) {
            nemesis.crash(writer, ms);
          } else {
            writer.paused.lastFor(ms);
          }
          restartWithABadDisk(logs.nodeNamed(members.get(1)), dice.upTo(300));
          for (String holder : members.subList(2, members.size())) {
            world.hosts.forEach(host -> cut(host, logs.nodeNamed(holder).host, ms));
          }
        });
  }

  /** The last entry of a log, whose writer dies: only the damaged copies show that it was there. */
  private void damageEveryCopy(long ms) {
    String log = dice.pick(Context.logsOf(world.plan.layout()));
    Segment open = logs.checker.manifestOf(log).open();
    if (open == null
        || bad != null
        || everyCopyDamaged.isOn()
        || world.metadata.truth().ownerOf(log) == null) {
      return;
    }
    long entry = open.entryOf(logs.checker.committedIn(log) - 1);
    List<SimulatedDisk> disks = open.members().stream().map(id -> logs.nodeNamed(id).disk).toList();
    disks.forEach(disk -> disk.setDamaged(open.ledger(), entry, true));
    dice.reach(Rare.DAMAGE_ON_EVERY_COPY);
    everyCopyDamaged.lastFor(ms + 1);
    dice.after(ms, () -> disks.forEach(disk -> disk.setDamaged(open.ledger(), entry, false)));
    nemesis.crash(world.ownerOf(log), dice.upTo(ms));
    if (dice.chance(0.5)) {
      open.members().forEach(id -> nemesis.crash(logs.nodeNamed(id).host, dice.upTo(300)));
    }
  }
}
