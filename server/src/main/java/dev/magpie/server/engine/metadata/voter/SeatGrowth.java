package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Seat;
import dev.magpie.server.engine.metadata.JoinRefused;
import dev.magpie.server.engine.metadata.Metadata;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds one or two seats on the disk of one stopped voter. Each of today's voters needs that.
 *
 * <p>Voters that count different numbers of seats never count each other. The new voters are empty,
 * so the first leader among more seats needs as many old voters as a start of all did. By then too
 * few are left for the old quorum, and that leader has all that was committed.
 */
public final class SeatGrowth {
  static final int MOST_ADDED = 2;

  private SeatGrowth() {}

  /**
   * Seats the voters that only the configuration lists, after the others, and returns the ids of
   * all. Call with the data folder locked. May be repeated, also after a crash.
   */
  public static List<String> apply(NodeConfig config) throws IOException, JoinRefused {
    Path seatsFile = Seating.fileOf(config);
    List<Seat> seats = new ArrayList<>(ListFile.read(seatsFile, Seat[].class));
    int own = Seating.indexOf(config.id(), seats);
    require(own >= 0, config.id() + " is not one of today's voters, and only those need this");
    Path dir = Voter.folderOf(config, seats.get(own).handover());
    Path historyFile = Database.historyFileIn(dir);
    EpochHistory history = EpochHistory.read(historyFile);
    require(history.hasServed(), config.id() + " has no metadata; let it catch up first");
    require(
        own < history.seats(), config.id() + " is a new voter; move its old folder \"voter\" away");

    List<String> listed = config.voters().stream().map(Endpoint::id).toList();
    require(
        listed.containsAll(idsOf(seats)),
        "the configuration must list all of today's voters, which are " + idsOf(seats));
    boolean done = history.hasGrownTo(listed.size());
    int added = listed.size() - history.seats();
    require(
        done || (added > 0 && added <= MOST_ADDED),
        "the cluster has %d voters, so the configuration must list %s more, but it lists %d in all"
            .formatted(history.seats(), history.seats() == 1 ? "2" : "1 or 2", listed.size()));
    require(
        done || history.lastServedEpoch() > history.grownAfter(),
        config.id() + " has not served since voters were last added; start the cluster first");
    require(
        history.seats() > 1 || !keepsOneCopy(dir),
        "this node was founded with storage.copies = 1, and cannot become a cluster");

    List<String> seated = idsOf(seats);
    config.voters().stream()
        .filter(voter -> !seated.contains(voter.id()))
        .forEach(voter -> seats.add(voter.inSeat(0, 0)));
    // Between these two writes the files disagree, and the voter would wait.
    ListFile.write(seatsFile, seats);
    if (!done) {
      ListFile.write(historyFile, List.of(history.grownTo(seats.size())));
    }
    return idsOf(seats);
  }

  private static boolean keepsOneCopy(Path dir) throws IOException, JoinRefused {
    byte[] definition = StoppedVoter.definitionIn(new Database(dir, failure -> {}));
    return definition != null && Metadata.keepsOneCopy(definition);
  }

  private static List<String> idsOf(List<Seat> seats) {
    return seats.stream().map(Seat::node).toList();
  }

  private static void require(boolean condition, String reason) {
    if (!condition) {
      throw new IllegalArgumentException(reason);
    }
  }
}
