package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Of three machines, b is lost while the others go on. */
@Tag("slow")
class LeftOutMemberTest extends StorageFixture {
  private final Written written = Written.mixed(LOG, 1000);

  @SuppressWarnings("NullAway.Init")
  private Client client;

  @SuppressWarnings("NullAway.Init")
  private LogWriter writer;

  @BeforeEach
  void writeToThreeAndLoseB() throws Exception {
    cluster.start("a", "b", "c");
    client = cluster.client();
    writer = writeToThree(client, 1);
    written.append(writer, 10);
    cluster.stop("b");
    await(() -> !client.store.health().of("b").isUp());
  }

  @Test
  void aSegmentThatBeganWithoutItBearsARestartOfBothOthersAndAnOldDisk() throws Exception {
    LogWriter next = client.takeOver(LOG, 2);
    written.append(next, 10);
    cluster.node("a").snapshot();
    written.append(next, 10);
    client.close();
    cluster.stop("a", "c");
    cluster.node("a").rollBack();

    assertThatAAndCGoOnWithAll();
  }

  @Test
  void aWriterBeginsSuchASegmentByItself() throws Exception {
    long first = writer.mark().segment();
    await(() -> writer.mark().segment() != first);
    written.append(writer, 10);
    client.close();
    cluster.stop("a", "c");

    assertThatAAndCGoOnWithAll();
  }

  @Test
  void itIsAwaitedAgainOnceItHasBeenSentEntries() throws Exception {
    LogWriter next = client.takeOver(LOG, 2);
    cluster.start("b");
    await(() -> next.copies() == 3);
    written.append(next, 10);
    client.close();
    cluster.stop("a", "b", "c");
    cluster.start("a", "c");

    assertThatThrownBy(cluster.client().store.takeOver(LOG, 3)::join)
        .hasMessageContaining("may hold acknowledged entries");
  }

  private void assertThatAAndCGoOnWithAll() throws Exception {
    cluster.start("a", "c");
    Client heir = cluster.client();
    assertThat(heir.takeOver(LOG, 3).start()).isEqualTo(written.end());
    written.check(heir.store, 0);
  }
}
