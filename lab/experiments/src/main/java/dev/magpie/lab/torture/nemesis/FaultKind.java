package dev.magpie.lab.torture.nemesis;

import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The kinds of fault. Each is an episode: it does its harm, waits, and undoes it. */
public enum FaultKind {
  KILL(ProcessFaults::kill),
  KILL_SEVERAL(ProcessFaults::killSeveral),
  CRASH(ProcessFaults::crash),
  RESTART(ProcessFaults::restart),
  PAUSE(ProcessFaults::pause),
  PAUSE_SEVERAL(ProcessFaults::pauseSeveral),
  SLOW_NODE(ProcessFaults::slowNode),
  QUOTA(ProcessFaults::quota),
  CLOCK(ProcessFaults::clock),
  CLOCK_AND_CRASH(ProcessFaults::clockAndCrash),
  LOST_AND_CRASH(LostNodeFaults::crash),
  LOST_AND_RESTART(LostNodeFaults::restart),
  LOST_AND_PAUSE(LostNodeFaults::pause),
  LOST_AND_CLOCK(LostNodeFaults::clock),
  AT_ACK(scene -> ProcessFaults.strike(scene, Moment.UNACKNOWLEDGED)),
  AT_SEAL(scene -> ProcessFaults.strike(scene, Moment.BEFORE_SEAL, Moment.AFTER_SEAL)),
  AT_FOLD(scene -> ProcessFaults.strike(scene, Moment.NODE_FOLD, Moment.ROOT_FOLD)),
  AT_PUBLISH(scene -> ProcessFaults.strike(scene, Moment.UNSHOWN)),
  AT_TAKEOVER(ProcessFaults::strikeTakeover),
  WIPE(DiskFaults::wipe),
  OLD_DISK(DiskFaults::rollBack),
  OLD_DISK_TRAP(DiskFaults::rollBackBesideLaggard),
  CRASH_OLD_DISK(DiskFaults::crashAndRollBack),
  OLD_DISK_AND_ABSENTEE(DiskFaults::crashAndRollBackBesideAbsentee),
  CORRUPT(DiskFaults::corrupt),
  SLOW_DISK(DiskFaults::slow),
  ALL_CLOCKS(CommonFaults::clocks),
  FAILING_WRITES(CommonFaults::failingWrites),
  FAILING_SYNCS(CommonFaults::failingSyncs),
  FLAKY_DISKS(CommonFaults::flakyDisks),
  POWER_CUT(CommonFaults::powerCut),
  SESSION_FLOOD(SenderFaults::sessionFlood),
  LONG_LATENCIES(SenderFaults::longLatencies),
  ESCAPED_NAMES(SenderFaults::escapedNames),
  REUSED_SEQUENCES(SenderFaults::reusedSequences),
  BOMBS(SenderFaults::bombs),
  SLOW_CONNECTIONS(SenderFaults::slowConnections),
  // From here on they need the sandbox.
  FULL_DISK(DiskFaults::fill),
  FULL_DISKS(CommonFaults::fullDisks),
  FULL_DISKS_AND_CRASH(CommonFaults::fullDisksAndCrash),
  ISOLATE(NetworkFaults::isolate),
  ISOLATE_AND_CRASH(NetworkFaults::isolateAndCrash),
  SPLIT(NetworkFaults::split),
  ONE_WAY(NetworkFaults::oneWay),
  ONE_LINK(NetworkFaults::oneLink),
  FLAP(NetworkFaults::flap),
  LOSSY_LINK(NetworkFaults::lossy),
  SLOW_LINK(NetworkFaults::slow),
  UNREACHABLE(NetworkFaults::unreachableShards);

  interface Episode {
    void play(Scene scene) throws IOException, InterruptedException;
  }

  @SuppressWarnings("ImmutableEnumChecker")
  final Episode episode;

  FaultKind(Episode episode) {
    this.episode = episode;
  }

  public static FaultKind parse(String name) {
    return Stream.of(values())
        .filter(kind -> kind.toString().equals(name))
        .findAny()
        .orElseThrow(
            () -> new IllegalArgumentException("'" + name + "' is none of " + List.of(values())));
  }

  public boolean needsSandbox() {
    return compareTo(FULL_DISK) >= 0;
  }

  /** Whether it needs {@link dev.magpie.lab.disk.FaultyDisk}, and so a C compiler. */
  public boolean needsCompiler() {
    return EnumSet.range(FAILING_WRITES, POWER_CUT).contains(this);
  }

  boolean isHostileSender() {
    return EnumSet.range(SESSION_FLOOD, SLOW_CONNECTIONS).contains(this);
  }

  boolean strikesAllAlike() {
    return EnumSet.range(ALL_CLOCKS, SLOW_CONNECTIONS).contains(this)
        || EnumSet.range(FULL_DISKS, FULL_DISKS_AND_CRASH).contains(this);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
