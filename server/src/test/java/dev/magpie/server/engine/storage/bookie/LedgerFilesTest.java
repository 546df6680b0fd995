package dev.magpie.server.engine.storage.bookie;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.engine.storage.manifest.ManifestTail;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerFilesTest {
  @Test
  void aTailIsFoundAfterTheLastJumpOfTheLedgerCounter(@TempDir Path folder) throws Exception {
    Segment segment = new Segment(450_000_000_000_000_000L, 0, List.of("a"));
    long id = new ManifestTail("log", List.of(segment), true).id();
    new LedgerFiles(folder, id).appender().close();

    assertThat(LedgerFiles.ledgersIn(folder)).containsExactly(id);
  }
}
