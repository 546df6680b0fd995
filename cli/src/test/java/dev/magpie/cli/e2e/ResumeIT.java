package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.local.LocalNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file stands in for the hypervisor's device, and the test changes it as a resume would. */
@EndToEnd
class ResumeIT {
  @Test
  void aNodeWhoseMachineWasResumedHaltsAndRejoinsAtItsNextStart(@TempDir Path folder)
      throws Exception {
    Path device = Files.createFile(folder.resolve("vmclock0"));
    setGeneration(device, 1);
    try (Rig rig = new Rig(3, 16)) {
      LocalNode resumed = rig.node(1);
      Files.writeString(
          resumed.configFile().resolveSibling("jvm.options"), "-Dmagpie.vmclock=" + device);
      rig.cluster.start();
      rig.awaitWhole();
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        assertThat(resumed.isRunning()).isTrue();

        resumed.pauseAndWait();
        setGeneration(device, 2);
        resumed.resume();

        eventually(() -> assertThat(resumed.isRunning()).isFalse());
        assertThat(Files.readString(resumed.logFile())).contains("this machine was resumed");
        senders.awaitProgress();
        resumed.start();
        rig.awaitWhole();
        senders.finishAndAudit();
      }
    }
  }

  private static void setGeneration(Path device, long generation) throws IOException {
    ByteBuffer page = ByteBuffer.allocate(4096).order(ByteOrder.LITTLE_ENDIAN);
    page.put(new byte[] {'V', 'C', 'L', 'K'}).putLong(24, 1 << 8).putLong(104, generation);
    Files.write(device, page.array(), StandardOpenOption.WRITE);
  }
}
