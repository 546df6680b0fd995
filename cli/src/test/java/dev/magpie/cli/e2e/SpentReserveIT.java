package dev.magpie.cli.e2e;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * All disks are below a quarter of their reserve, and nobody frees anything. Only the expiry of
 * Magpie's own events can make room.
 */
@EndToEnd
class SpentReserveIT {
  private static final long RETENTION_MS = 20_000;
  // The reserve of these disks is about 30 MB.
  private static final int DISK_MB = 100;
  private static final long LEFT_BYTES = 5 << 20;
  private static final int BATCHES = 140;

  private final Random random = new Random(1);

  @Test
  void theLogsAreTakenOverAndServedUntilTheirEventsExpire() throws Exception {
    try (Rig rig = new Rig(3, 16, RETENTION_MS);
        LoopDisks disks = new LoopDisks(rig.cluster, DISK_MB, "storage")) {
      rig.cluster.start();
      for (int batch = 0; batch < BATCHES; batch++) {
        rig.save(rig.node(1), new BatchId("bulk-" + batch, "s", 0), events(2500));
      }
      long last = rig.receipts.lastWindow();
      spendReserves(rig);
      disks.cutPower(rig.cluster.nodes());
      rig.cluster.start();
      spendReserves(rig);
      rig.awaitPublished(rig.now());

      BatchId id = new BatchId("late", "s", 0);
      List<Event> events = events(1);
      assertThatThrownBy(() -> rig.post(rig.node(1), id, events))
          .hasMessageContaining("storage is full");
      rig.auditReplay(last);
      assertThat(rig.save(rig.node(1), id, events).saved()).isOne();
    }
  }

  /** Each takes about 100 bytes on a disk. */
  private List<Event> events(int count) {
    byte[] name = new byte[90];
    return Stream.generate(
            () -> {
              random.nextBytes(name);
              String merchant = Base64.getEncoder().encodeToString(name);
              return new Event(System.currentTimeMillis(), merchant, "eu", 1);
            })
        .limit(count)
        .toList();
  }

  /** The ballast goes too. */
  private static void spendReserves(Rig rig) throws IOException {
    for (LocalNode node : rig.cluster.nodes()) {
      Path disk = node.dataDir().resolve("storage");
      try (Stream<Path> folders = Files.list(disk)) {
        for (Path folder : folders.filter(Files::isDirectory).toList()) {
          Files.deleteIfExists(folder.resolve("ballast"));
        }
      }
      try (FileChannel spent = FileChannel.open(disk.resolve("spent"), CREATE, APPEND)) {
        for (long spare; (spare = disk.toFile().getUsableSpace() - LEFT_BYTES) > 0; ) {
          spent.write(ByteBuffer.allocate((int) Math.min(spare, 16 << 20)));
          // So that it outlasts a power cut.
          spent.force(true);
        }
      }
    }
  }
}
