package dev.magpie.server.engine.metadata;

import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.engine.metadata.voter.StorageReports;
import dev.magpie.server.engine.metadata.voter.Voter;
import dev.magpie.server.engine.net.EventLoops;
import dev.magpie.server.engine.net.NettyPeers;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The parts of a node that deal with metadata, on real sockets and files. */
final class TestNode implements AutoCloseable {
  static final long FIRST_WINDOW = 42;

  final NodeConfig config;
  final NettyPeers peers;
  private final EventLoops loops = new EventLoops();
  private final @Nullable Voter voter;
  private @Nullable Metadata metadata;
  private boolean closed;

  TestNode(NodeConfig config) throws IOException {
    this(config, RunningTime::nowMs);
  }

  TestNode(NodeConfig config, LongSupplier elapsedMs) throws IOException {
    this.config = config;
    peers =
        new NettyPeers(
            loops,
            new InetSocketAddress(config.listen(), config.ports().peer()),
            config.self().peerAddress());
    StorageReports.answerFor(config.self(), peers);
    voter = config.has(Role.VOTER) ? Voter.start(config, peers, elapsedMs) : null;
  }

  Metadata join() throws JoinRefused, IOException, InterruptedException {
    if (metadata == null) {
      metadata = Metadata.join(config, peers, config::voters, List::of, () -> FIRST_WINDOW);
    }
    return metadata;
  }

  Voter voter() {
    return Objects.requireNonNull(voter);
  }

  boolean serves() {
    return voter().waitingFor().isEmpty();
  }

  String waitingFor() {
    List<String> reasons = voter().waitingFor();
    return String.join("; ", reasons);
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (metadata != null) {
      metadata.close();
    }
    if (voter != null) {
      voter.close();
    }
    peers.close();
    loops.close();
  }
}
