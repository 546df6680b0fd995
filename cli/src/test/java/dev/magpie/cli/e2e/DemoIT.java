package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.client.http.NodeApi;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@EndToEnd
class DemoIT {
  private final Path scratch;
  private final Path output;
  private List<ProcessHandle> children = List.of();

  DemoIT(@TempDir Path scratch, @TempDir Path other) {
    this.scratch = scratch;
    this.output = other.resolve("output");
  }

  @AfterEach
  void killWhatIsLeft() {
    children.forEach(ProcessHandle::destroyForcibly);
  }

  @Test
  void showsCheckedAnswersAndEndsByItself() throws Exception {
    Process demo = start("--duration", "6s");
    try {
      awaitNodes(demo);
      assertThat(demo.waitFor(2 * Eventually.LIMIT_MS, TimeUnit.MILLISECONDS)).isTrue();
      assertThat(demo.exitValue()).as(Files.readString(output)).isZero();
      assertThat(Files.readString(output))
          .contains("Story: ", "amber-market", "P99.9", "every bound holds");
      assertNothingIsLeft();
    } finally {
      demo.destroyForcibly();
    }
  }

  /** Java treats SIGTERM as it does Ctrl-C, and a process in the background ignores the latter. */
  @Test
  void cleansUpBeforeItExitsOnASignal() throws Exception {
    Process demo = start();
    try {
      awaitNodes(demo);
      eventually(() -> assertThat(Files.readString(output)).contains("every bound holds"));
      String dashboard = Files.readString(output).replaceAll("(?s).*Dashboard: (\\S+).*", "$1");
      NodeApi node = new NodeApi(URI.create(dashboard));
      assertThat(node.get("/")).isNotEmpty();
      assertThat(node.slo("refunds", null, "").events().lower()).isPositive();
      demo.destroy();
      assertThat(demo.waitFor(Eventually.LIMIT_MS, TimeUnit.MILLISECONDS)).isTrue();
      assertNothingIsLeft();
    } finally {
      demo.destroyForcibly();
    }
  }

  @Test
  void leavesNothingEvenIfItIsKilled() throws Exception {
    Process demo = start();
    try {
      awaitNodes(demo);
    } finally {
      demo.destroyForcibly();
    }
    eventually(this::assertNothingIsLeft);
  }

  @Test
  void endsOnceItsOutputCannotBeWritten() throws Exception {
    Process demo = command().redirectError(output.toFile()).start();
    try {
      demo.getInputStream().close();
      awaitNodes(demo);
      assertThat(demo.waitFor(Eventually.LIMIT_MS, TimeUnit.MILLISECONDS)).isTrue();
      assertThat(demo.exitValue()).as(Files.readString(output)).isEqualTo(1);
      assertNothingIsLeft();
    } finally {
      demo.destroyForcibly();
    }
  }

  private Process start(String... options) throws IOException {
    return command(options).redirectErrorStream(true).redirectOutput(output.toFile()).start();
  }

  /** The temporary folder and the user's cache are both {@code scratch}. */
  private ProcessBuilder command(String... options) throws IOException {
    ProcessBuilder demo =
        Cli.command(List.of("-Djava.io.tmpdir=" + scratch), "demo", "--rate", "5k");
    demo.command().addAll(List.of(options));
    demo.environment().remove("CACHE_DIRECTORY");
    demo.environment().put("XDG_CACHE_HOME", scratch.toString());
    return demo;
  }

  /** Three nodes, and the process that cleans up. */
  private void awaitNodes(Process demo) throws Exception {
    eventually(() -> assertThat(demo.children()).hasSize(4));
    children = demo.children().toList();
    assertThat(scratch).isNotEmptyDirectory();
  }

  /** A zombie, which the system has yet to reap, has no command. */
  private void assertNothingIsLeft() {
    assertThat(children).noneMatch(child -> child.isAlive() && child.info().command().isPresent());
    assertThat(scratch).isEmptyDirectory();
  }
}
