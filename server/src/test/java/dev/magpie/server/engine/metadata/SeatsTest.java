package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.engine.metadata.voter.SeatKeeper;
import dev.magpie.server.engine.metadata.voter.Seating;
import dev.magpie.server.engine.net.EventLoops;
import dev.magpie.server.engine.net.NettyPeers;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Votes pass to other nodes and other addresses, with real servers, while writes go on. */
@Timeout(240)
@SuppressWarnings("NullAway.Init")
@Tag("slow")
class SeatsTest {
  private final class Node implements AutoCloseable {
    final NodeConfig config;
    final EventLoops loops = new EventLoops();
    final NettyPeers peers;
    final SeatKeeper seatKeeper;
    @Nullable Metadata metadata;
    boolean closed;

    Node(NodeConfig config) throws IOException {
      this.config = config;
      peers =
          new NettyPeers(
              loops,
              new InetSocketAddress(config.listen(), config.ports().peer()),
              config.self().peerAddress());
      seatKeeper = new SeatKeeper(config, peers, new Seating(config), RunningTime::nowMs);
      rig.closeLater(this);
    }

    Node join() throws Exception {
      metadata =
          Metadata.join(config, peers, seatKeeper::servers, seatKeeper.seating()::seats, () -> 0);
      seatKeeper.joined(metadata);
      await(config.id() + " serves", () -> seatKeeper.waitingFor().isEmpty());
      return this;
    }

    SeatKeeper.Voters askToReplace(String leaver) {
      return peers
          .ask(config.self().peerAddress(), new SeatKeeper.TakeSeat(leaver, config.id()), 10_000)
          .join();
    }

    void replace(String leaver) throws Exception {
      await(
          config.id() + " has replaced " + leaver,
          () -> unlessFailed(() -> askToReplace(leaver).caughtUp()));
    }

    /** Adds one to a counter, which must hold all that was ever acknowledged. */
    void write() throws Exception {
      Documents documents = requireNonNull(metadata).documents();
      await(
          config.id() + " writes",
          () ->
              unlessFailed(
                  () -> {
                    int version = documents.readLatest("counter").join().version();
                    assertThat(version).isGreaterThanOrEqualTo(acknowledged);
                    boolean written = documents.write("counter", new byte[0], version).join();
                    acknowledged = written ? version + 1 : version;
                    return written;
                  }));
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        Optional.ofNullable(metadata).ifPresent(Metadata::close);
        seatKeeper.close();
        peers.close();
        loops.close();
      }
    }
  }

  @TempDir Path dir;
  private Rig rig;
  private final List<Node> founders = new ArrayList<>();
  private int acknowledged = Documents.ABSENT;

  @BeforeEach
  void found() throws Exception {
    rig = new Rig(dir, 3);
    for (Endpoint voter : rig.voters) {
      founders.add(new Node(rig.config(voter)));
    }
    for (Node founder : founders) {
      founder.join().write();
    }
  }

  @AfterEach
  void close() throws Exception {
    rig.close();
  }

  @Test
  void aNodeAtTheHeirsAddressDoesNotTakeTheSeat() throws Exception {
    Node other = other("b");

    var answer =
        other.peers.ask(
            other.config.self().peerAddress(), new SeatKeeper.TakeSeat("v0", "z"), 10_000);

    assertThatThrownBy(answer::join).hasMessageContaining("b is now at the address of z");
    assertThat(other.seatKeeper.seating().isVoter("b")).isFalse();
  }

  @Test
  void everySeatCanPassOnAndTheClusterStillRestartsFromItsOldConfigurations() throws Exception {
    Node bystander = other("b");
    List<Node> heirs = List.of(other("z"), other("y"), other("x"));
    for (int seat = 0; seat < 3; seat++) {
      if (seat == 1) {
        founders.get(seat).close();
      }
      heirs.get(seat).replace("v" + seat);
      bystander.write();
    }
    founders.forEach(Node::close);
    bystander.write();
    // The two that are left must find each other, and need each other.
    heirs.get(2).close();
    bystander.write();

    heirs.forEach(Node::close);
    bystander.close();
    Rig.delete(heirs.get(0).config.dataDir());
    List<Endpoint> today = heirs.stream().map(heir -> heir.config.self()).toList();
    // By this list alone, the wiped one would take the third seat and not the first.
    Node wiped = new Node(configOf(today.get(0), today));
    new Node(heirs.get(1).config);
    new Node(heirs.get(2).config);
    new Node(bystander.config).join().write();
    wiped.join().write();
  }

  @Test
  void aVoterThatMissedAHandoverAndTheOneThatLostItsSeatBothLearnOfIt() throws Exception {
    Node heir = other("x");
    founders.get(0).close();
    heir.replace("v0");
    founders.get(1).close();
    Files.deleteIfExists(rig.dataDir(1).resolve("voters"));

    Node old = new Node(founders.get(0).config).join();
    assertThat(old.seatKeeper.seating().isVoter("v0")).isFalse();
    new Node(founders.get(1).config).join();
    founders.get(2).close();
    old.write();
  }

  @Test
  void aVoterCanComeBackAtAnotherAddressEvenWithoutAQuorum() throws Exception {
    Node bystander = other("b");
    founders.get(0).close();
    founders.get(1).close();
    Node restarted = new Node(founders.get(1).config);
    Rig.delete(rig.dataDir(0));
    List<Endpoint> voters = List.of(Rig.endpoint("v0"), rig.voters.get(1), rig.voters.get(2));

    new Node(configOf(voters.get(0), voters)).join().write();
    restarted.join();
    await("the bystander knows", () -> bystander.seatKeeper.seating().holders().equals(voters));
    founders.get(2).close();
    bystander.write();
  }

  @Test
  void anHeirThatDiesAtOnceCanHandTheSeatBack() throws Exception {
    Node heir = other("x");
    await(
        "no voter lags",
        () -> {
          Throwable refusal = catchThrowable(() -> heir.askToReplace("v2"));
          if (refusal != null) {
            assertThat(refusal).hasMessageContaining("must be up and have caught up");
          }
          return refusal == null;
        });
    heir.close();
    founders.get(0).write();

    await("v2 has heard", () -> !founders.get(2).seatKeeper.seating().isVoter("v2"));
    founders.get(2).replace("x");
    founders.get(0).close();
    founders.get(1).write();
  }

  @Test
  void noSeatPassesWhileAnotherVoterIsAway() throws Exception {
    Node heir = other("x");
    founders.get(1).close();
    heir.write();

    assertThatThrownBy(() -> heir.askToReplace("v0")).hasMessageContaining("caught up: v1");
    assertThatThrownBy(() -> founders.get(2).askToReplace("v1")).hasMessageContaining("already");
    assertThat(heir.seatKeeper.seating().holders()).isEqualTo(rig.voters);
  }

  private Node other(String id) throws Exception {
    return new Node(rig.config(Rig.endpoint(id))).join();
  }

  private NodeConfig configOf(Endpoint self, List<Endpoint> voters) {
    return NodeConfig.local(self, dir.resolve(self.id()), voters, 3, Rig.SETTINGS);
  }

  private static boolean unlessFailed(BooleanSupplier attempt) {
    try {
      return attempt.getAsBoolean();
    } catch (CompletionException notYet) {
      return false;
    }
  }
}
