package dev.magpie.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EditLockTest {
  @Test
  void theFileThatAKilledCommandLeftKeepsNobodyOut(@TempDir Path folder) throws IOException {
    Files.createFile(folder.resolve("tokens.toml.lock"));

    EditLock.on(folder.resolve("tokens.toml")).close();

    assertThat(folder).isEmptyDirectory();
  }
}
