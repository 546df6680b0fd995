package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.engine.net.SplicingRelay;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A resumed machine's connections deliver what it has forgotten in place of what it sends. */
class ForgottenBytesTest {
  @Test
  void aSessionIsNotToldThatItsWriteTookEffectWhenAForgottenOneDid(@TempDir Path dir)
      throws Exception {
    try (Rig rig = new Rig(dir, 1)) {
      rig.startVoter(0);
      Endpoint relayed = Rig.endpoint("v0");
      SplicingRelay relay =
          rig.closeLater(
              new SplicingRelay(relayed.ports().metadata(), rig.voters.get(0).ports().metadata()));

      write(storeAt(rig, relayed));

      assertThat(relay.hasSpliced()).isTrue();
      assertThat(read(storeAt(rig, rig.voters.get(0)))).isEqualTo(SplicingRelay.SENT);
    }
  }

  @Test
  void followersDoNotAcknowledgeAForgottenProposalForANewOne(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(dir, 3)) {
      List<SplicingRelay> relays = new ArrayList<>();
      for (Endpoint voter : rig.voters) {
        String toml = rig.config(voter).toToml();
        for (Endpoint other : rig.voters) {
          if (!other.equals(voter)) {
            int port = Rig.port();
            relays.add(rig.closeLater(new SplicingRelay(port, other.ports().quorum())));
            toml = toml.replace("quorum_port = " + other.ports().quorum(), "quorum_port = " + port);
          }
        }
        rig.start(NodeConfig.parse(toml, dir));
      }

      write(storeAt(rig, rig.voters.get(0)));

      assertThat(relays).anyMatch(SplicingRelay::hasSpliced);
      for (Endpoint voter : rig.voters) {
        assertThat(read(storeAt(rig, voter))).as(voter.id()).isEqualTo(SplicingRelay.SENT);
      }
    }
  }

  private static Store storeAt(Rig rig, Endpoint voter) {
    return new Store(
        rig.closeLater(new StoreSession(rig.config(rig.voters.get(0)), () -> List.of(voter))));
  }

  private static void write(Store store) throws Exception {
    byte[] value = SplicingRelay.SENT.getBytes(UTF_8);
    await(
        "it is written",
        () ->
            store
                .makeFolder("test")
                .thenCompose(made -> store.write("test/entry", value, Documents.ABSENT))
                .handle((done, failure) -> failure == null)
                .get());
  }

  private static String read(Store store) throws Exception {
    AtomicReference<Document> entry = new AtomicReference<>(Document.NONE);
    await(
        "it is read",
        () ->
            store
                .readLatest("test/entry")
                .thenAccept(entry::set)
                .handle((done, failure) -> failure == null)
                .get());
    return new String(requireNonNull(entry.get()).bytes(), UTF_8);
  }
}
