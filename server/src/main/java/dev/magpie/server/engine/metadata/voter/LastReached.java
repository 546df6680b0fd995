package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.contracts.cluster.Seat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where the voters were when a node without a vote last used them. Its next configuration may list
 * addresses that they do not have yet. This only says whom to ask. For one thread.
 */
final class LastReached {
  private static final Logger LOG = LoggerFactory.getLogger(LastReached.class);

  private final Path file;
  private List<Seat> saved = List.of();

  LastReached(Path dataDir) {
    file = dataDir.resolve("last-reached");
    try {
      saved = ListFile.read(file, Seat[].class);
    } catch (IOException e) {
      LOG.debug("Cannot read where the voters were", e);
    }
  }

  List<Endpoint> voters() {
    return saved.stream().map(Endpoint::of).toList();
  }

  void note(List<Seat> seats) {
    try {
      if (!seats.equals(saved)) {
        ListFile.write(file, seats);
        saved = seats;
      }
    } catch (IOException e) {
      LOG.debug("Cannot note where the voters are yet", e);
    }
  }
}
