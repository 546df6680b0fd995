package dev.magpie.server.sim;

import dev.magpie.server.engine.storage.LogSettings;
import java.util.List;

/**
 * Where the logs of one run are kept.
 *
 * @param dedicatedNodes how many nodes do nothing but store; if none, every node has a bookie
 */
record StoragePlan(
    int dedicatedNodes,
    long segmentBytes,
    long segmentAgeMs,
    long replaceAfterMs,
    int copies,
    boolean allThree) {
  StoragePlan(
      int dedicatedNodes, long segmentBytes, long segmentAgeMs, long replaceAfterMs, int copies) {
    this(dedicatedNodes, segmentBytes, segmentAgeMs, replaceAfterMs, copies, false);
  }

  StoragePlan(int dedicatedNodes, long segmentBytes, long segmentAgeMs, long replaceAfterMs) {
    this(dedicatedNodes, segmentBytes, segmentAgeMs, replaceAfterMs, 3);
  }

  /** Of every ten thousand seeds, those from this one on need all three copies for a receipt. */
  static final int ALL_THREE_FROM = 9000;

  /** So that a scenario's crashes and cuts touch no bookie, however many nodes they hit. */
  static final StoragePlan DEDICATED =
      new StoragePlan(3, LogSettings.SEGMENT_BYTES, 15_000, 300_000);

  static final StoragePlan ON_EVERY_NODE =
      new StoragePlan(0, LogSettings.SEGMENT_BYTES, 15_000, 300_000);

  /** Segments are mostly short, so that roll-overs meet faults, and trims remove something. */
  static StoragePlan random(long seed, int nodes) {
    // Dice of its own, so that the choices here change no seed's cluster, sources or kinds of
    // fault.
    Scheduler dice = new Scheduler(~seed, line -> {});
    StoragePlan three =
        new StoragePlan(
            nodes >= 3 && dice.chance(0.6) ? 0 : dice.pick(List.of(3, 3, 4)),
            dice.chance(0.15) ? dice.upTo(2000) : LogSettings.SEGMENT_BYTES,
            dice.pick(List.of(1000L, 2000L, 2000L, 5000L, Scenario.HOUR_MS)),
            dice.pick(List.of(500L, 3000L, 300_000L)));
    if (seed % 10_000 >= ALL_THREE_FROM) {
      int dedicated = three.dedicatedNodes == 0 && nodes >= 5 ? 0 : 5;
      return new StoragePlan(
          dedicated, three.segmentBytes, three.segmentAgeMs, three.replaceAfterMs, 3, true);
    }
    return (three.dedicatedNodes > 0 || nodes >= 4) && dice.chance(0.4)
        ? new StoragePlan(
            three.dedicatedNodes == 0 ? 0 : dice.pick(List.of(4, 5)),
            three.segmentBytes,
            three.segmentAgeMs,
            three.replaceAfterMs,
            4)
        : three;
  }
}
