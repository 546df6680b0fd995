package dev.magpie.server.contracts.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file with the layout of Linux's struct vmclock_abi stands in for the device. */
class VmGenerationTest {
  private static final long HAS_GENERATION = 1 << 8;

  private final Path device;

  VmGenerationTest(@TempDir Path folder) {
    device = folder.resolve("vmclock0");
  }

  @Test
  void aResumeChangesItAndALiveMigrationDoesNot() throws IOException {
    write(HAS_GENERATION, 0, 7);
    try (VmGeneration generation = new VmGeneration(device)) {
      write(HAS_GENERATION, 1, 7);
      assertThat(generation.hasChanged()).isFalse();

      write(HAS_GENERATION, 2, 8);
      assertThat(generation.hasChanged()).isTrue();
    }
  }

  @Test
  void aHypervisorThatDoesNotCountResumesIsNotReliedOn() throws IOException {
    write(0, 0, 0);

    assertThatThrownBy(() -> new VmGeneration(device)).hasMessageContaining("no generation");
  }

  @Test
  void aThreadThatIsInterruptedStillReadsItAndStaysInterrupted() throws IOException {
    write(HAS_GENERATION, 0, 7);
    try (VmGeneration generation = new VmGeneration(device)) {
      write(HAS_GENERATION, 0, 8);
      Thread.currentThread().interrupt();
      boolean changed = generation.hasChanged();

      assertThat(Thread.interrupted()).isTrue();
      assertThat(changed).isTrue();
    }
  }

  private void write(long flags, long disruptions, long generation) throws IOException {
    ByteBuffer page = ByteBuffer.allocate(4096).order(ByteOrder.LITTLE_ENDIAN);
    page.put(new byte[] {'V', 'C', 'L', 'K'});
    page.putLong(16, disruptions).putLong(24, flags).putLong(104, generation);
    Files.write(device, page.array());
  }
}
