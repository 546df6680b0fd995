package dev.magpie.bridge;

import java.util.List;

/** What came of sending a plan. */
sealed interface PlanOutcome {
  record Settled(Counts counts) implements PlanOutcome {}

  /**
   * The plan's name is closed. The records at these offsets are not saved, and no try under that
   * name can save them any more. Its other records are saved.
   *
   * @param refused those of a region that the cluster refuses
   * @param rest those to send again, in order
   * @param tooLarge whether to send fewer of them at once, because the cluster wants that, or to
   *     find which it refuses
   */
  record Withdrawn(List<Long> refused, List<Long> rest, boolean tooLarge) implements PlanOutcome {}

  /** The cluster can no longer tell if it is saved. */
  record Doubt() implements PlanOutcome {}
}
