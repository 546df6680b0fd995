package dev.magpie.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  @Test
  void aTokensFileThatIsBeingRewrittenCountsAsItWasLastRead(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("token"), "old\n");
    Credentials credentials = Credentials.NONE.withTokenFile(file);
    assertThat(credentials.currentToken()).isEqualTo("old");

    Files.writeString(file, "");
    assertThat(credentials.currentToken()).isEqualTo("old");
    Files.delete(file);
    assertThat(credentials.currentToken()).isEqualTo("old");
    Files.writeString(file, "new\n");
    assertThat(credentials.currentToken()).isEqualTo("new");
  }

  @Test
  void oneThatNeverHeldATokenIsAnError(@TempDir Path dir) throws IOException {
    Credentials credentials = Credentials.NONE.withTokenFile(dir.resolve("token"));
    assertThatIOException().isThrownBy(credentials::currentToken);
    Files.writeString(dir.resolve("token"), "");
    assertThatIOException().isThrownBy(credentials::currentToken).withMessageContaining("a token");
  }
}
