package dev.magpie.server.engine.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptFileTest {
  @TempDir Path dir;

  @Test
  void whatWasLastReadOrWrittenIsPutBack() throws IOException {
    Path path = Files.writeString(dir.resolve("file"), "found");
    KeptFile file = new KeptFile(path);
    Files.delete(path);
    file.restore();
    assertThat(path).hasContent("found");

    file.write("written".getBytes(UTF_8));
    Files.delete(path);
    file.restore();
    assertThat(path).hasContent("written");
  }

  @Test
  void nothingIsReplacedOrMadeUp() throws IOException {
    Path path = dir.resolve("folder/file");
    KeptFile file = new KeptFile(path);
    Files.createDirectory(dir.resolve("folder"));
    file.restore();
    assertThat(path).doesNotExist();

    file.write("ours".getBytes(UTF_8));
    Files.writeString(path, "from a backup");
    file.restore();
    assertThat(path).hasContent("from a backup");

    Rig.delete(dir.resolve("folder"));
    file.restore();
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aWriteThatIsRefusedIsMadeLater() throws IOException {
    Path path = Files.writeString(dir.resolve("file"), "found");
    KeptFile file = new KeptFile(path);
    Files.delete(path);
    // A folder in place of the draft makes the write fail, as a full disk would.
    Files.createDirectories(dir.resolve("new.file/obstacle"));
    file.restore();
    assertThat(path).doesNotExist();

    Rig.delete(dir.resolve("new.file"));
    file.restore();
    assertThat(path).hasContent("found");
  }
}
