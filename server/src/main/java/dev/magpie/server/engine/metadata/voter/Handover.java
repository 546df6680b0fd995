package dev.magpie.server.engine.metadata.voter;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Seat;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The rules for passing a seat to another node. */
final class Handover {
  private Handover() {}

  /**
   * The guidance in which the heir has the leaver's seat.
   *
   * @param seats at least as new as those in the guidance
   * @param current whether a seat's holder has logged a write since the handover was asked for
   * @throws Refusal if that would be unwise, or is too early
   */
  static Guidance of(
      String leaver,
      NodeConfig heir,
      List<Seat> seats,
      Predicate<Seat> current,
      ClusterView view,
      Guidance guidance) {
    int index = Seating.indexOf(leaver, seats);
    int own = Seating.indexOf(heir.id(), seats);
    if (index < 0 && own >= 0 && seats.get(own).handover() > 0) {
      return guidance;
    }
    refuseIf(index < 0, leaver + " is not a voter");
    refuseIf(own >= 0, heir.id() + " is a voter already");
    refuseIf(seats.size() == 1, "a single voter has no others from which a new one could catch up");
    refuseIf(guidance.isDraining(heir.id()), heir.id() + " is being drained");
    refuseIf(heir.small(), heir.id() + " has small = true, which is not for a voter");
    List<Seat> others = seats.stream().filter(seat -> !seat.node().equals(leaver)).toList();
    for (Seat other : others) {
      Member member = view.members().get(other.node());
      refuseIf(
          member != null && member.machine().equals(heir.machine()),
          heir.id() + " shares its machine with the voter " + other.node());
    }

    // The heir's empty disk is the one bad disk that the guard allows, so the last must be mended.
    long last = Seating.lastHandover(seats);
    List<Seat> lagging = others.stream().filter(current.negate()).toList();
    if (others.size() - lagging.size() <= seats.size() / 2
        || lagging.stream().anyMatch(seat -> last > 0 && seat.handover() == last)) {
      throw Refusal.unavailable(
          "first these voters must be up and have caught up: "
              + lagging.stream().map(Seat::node).collect(Collectors.joining(", ")));
    }
    return guidance.withSeats(Seating.with(seats, index, heir.self().inSeat(last + 1, 0)));
  }

  private static void refuseIf(boolean condition, String reason) {
    if (condition) {
      throw Refusal.conflict(reason);
    }
  }
}
