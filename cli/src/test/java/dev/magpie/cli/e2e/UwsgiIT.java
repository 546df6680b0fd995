package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static dev.magpie.cli.e2e.StubNode.refuse;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.magpie.protocol.Event;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Python client under uWSGI, whose idle workers by default let no thread run. */
@SuppressWarnings("NullAway.Init")
class UwsgiIT {
  private static final Path APPLICATION =
      Path.of(ClientProcess.CLIENTS + "/conformance/uwsgi_app.py").toAbsolutePath();

  @AutoClose private final StubNode node = new StubNode();
  @TempDir private Path folder;
  private @Nullable Process server;

  UwsgiIT() throws IOException {}

  @AfterEach
  void stop() {
    if (server != null) {
      List<ProcessHandle> workers = server.descendants().toList();
      server.destroyForcibly();
      workers.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--processes 1",
        "--master --processes 4",
        "--master --processes 2 --lazy-apps",
        "--master --processes 2 --env LAZY=1",
        "--master --processes 2 --enable-threads",
        "--master --processes 2 --env NO_CTYPES=1",
        "--master --processes 2 --env NO_CTYPES=1 --env NO_PYTHON=1"
      })
  void eachEventArrivesWithoutAFurtherRequest(String options) throws Exception {
    node.serve(node::save);
    start(options);
    for (long number = 0; number < 8; number++) {
      request(number);
      awaitSaved(number);
    }
    assertThat(node.saved()).hasSize(8);
    // A worker that cannot end each window must not be awaited as if it could.
    assertThat(node.received.stream().anyMatch(batch -> batch.retryInfo().hasWatermark()))
        .isEqualTo(!options.contains("NO_PYTHON"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--processes 1",
        "--processes 3",
        "--master --processes 4 --harakiri 2",
        "--master --processes 2 --lazy-apps",
        "--master --processes 2 --env LAZY=1",
        "--master --processes 2 --py-call-uwsgi-fork-hooks",
        "--master --processes 2 --async 4 --plugin ugreen --ugreen",
        "--master --processes 2 --env RECORDER=thread",
        "--master --processes 2 --env RECORDER=worker",
        "--master --mule --env RECORDER=mule",
        "--master --spooler FOLDER/spool --env RECORDER=spooler",
        "--processes 3 --env NO_CTYPES=1",
        "--master --processes 2 --lazy-apps --env NO_CTYPES=1",
        "--master --mule --env RECORDER=mule --env NO_CTYPES=1"
      })
  void anIdleProcessSendsItsEventsOnceAnOutageHasEnded(String options) throws Exception {
    start(options);
    for (long number = 0; number < 4; number++) {
      request(number);
    }
    // This is the outage. No request follows it.
    Thread.sleep(3000);
    node.serve(node::save);
    for (long number = 0; number < 4; number++) {
      awaitSaved(number);
    }
    assertThat(node.saved()).hasSize(4);
    assertThat(log()).doesNotContain("DAMN", "HARAKIRI", "Segmentation", "Fatal", "Traceback");
  }

  @Test
  void twoInterpretersOfOneWorkerSendWhileIdleAndCanStillFork() throws Exception {
    start("--processes 1 --manage-script-name --env FORK=1 --mount /second=" + APPLICATION);
    request("/second", 0);
    request("/", 1);
    request("/second", 2);
    node.serve(node::save);
    for (long number = 0; number < 3; number++) {
      awaitSaved(number);
    }
    assertThat(log()).containsOnlyOnce("python threads support enabled");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--processes 1",
        "--processes 3",
        "--master --processes 4 --max-requests 1 --min-worker-lifetime 0 --mule",
        "--master --processes 2 --env NO_CTYPES=1",
        "--master --processes 2 --spooler FOLDER/spool --py-call-uwsgi-fork-hooks"
      })
  void anEventThatIsRecordedBeforeTheForkOutlastsAnOutage(String options) throws Exception {
    start(options + " --env AT_LOAD=100");
    // This is the outage.
    Thread.sleep(2000);
    node.serve(node::save);
    awaitSaved(100);
    for (long number = 0; number < 8; number++) {
      request(number);
      awaitSaved(number);
    }
    assertThat(node.saved()).hasSize(9);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--processes 1", "--master --processes 2", "--master --env NO_CTYPES=1"})
  void aGracefulStopSendsWhatAWorkerHolds(String options) throws Exception {
    start(options + " --exit-on-reload");
    request(0);
    // After SIGTERM, uWSGI runs no exit handler in a worker that has not quite ended its request.
    String pid = String.valueOf(requireNonNull(server).pid());
    assertThat(new ProcessBuilder("sh", "-c", "kill -HUP " + pid).start().waitFor()).isZero();
    node.serve(node::save);
    assertThat(server.waitFor(30, TimeUnit.SECONDS)).isTrue();
    assertThat(node.saved()).hasSize(1);
    assertThat(log()).doesNotContain("Segmentation", "Fatal", "Traceback");
  }

  @Test
  void anIdleWorkerTriesARefusedBatchAgain() throws Exception {
    AtomicInteger tries = new AtomicInteger();
    node.serve(
        batch ->
            tries.incrementAndGet() == 2
                ? refuse(batch, Refusal.UNAVAILABLE, null)
                : node.save(batch));
    start("--processes 1");
    request(0);
    awaitSaved(0);
    request(1);
    awaitSaved(1);
  }

  @Test
  void requestsAreServedInAnOutageAndTheirEventsFollowWithLaterOnes() throws Exception {
    start("--processes 1");
    long startMs = System.currentTimeMillis();
    for (long number = 0; number < 200; number++) {
      request(number);
    }
    // It would take 20 s or more if the worker waited for the cluster while a request was due.
    assertThat(System.currentTimeMillis() - startMs).isLessThan(15_000);
    node.serve(node::save);
    eventually(
        () -> {
          request(200);
          assertThat(node.saved()).filteredOn(event -> event.latencyUs() < 200).hasSize(200);
        });
  }

  private void start(String options) throws Exception {
    assumeTrue(Cli.isInstalled("uwsgi_python3"));
    Files.createDirectory(folder.resolve("spool"));
    List<String> words = new ArrayList<>(List.of("uwsgi_python3", "--disable-logging"));
    words.addAll(List.of("--http-socket", socket().toString(), "--env", "URL=" + node.url()));
    words.addAll(List.of("--wsgi-file", APPLICATION.toString()));
    words.addAll(List.of(options.replace("FOLDER", folder.toString()).split(" ")));
    ProcessBuilder command = ClientProcess.withPythonClient(new ProcessBuilder(words));
    command.environment().put("PYTHONDONTWRITEBYTECODE", "1");
    server =
        command.redirectErrorStream(true).redirectOutput(folder.resolve("log").toFile()).start();
    eventually(() -> assertThat(log()).contains("spawned uWSGI"));
  }

  private String log() throws IOException {
    return Files.readString(folder.resolve("log"));
  }

  private Path socket() {
    return folder.resolve("socket");
  }

  private void request(long number) throws IOException {
    request("/", number);
  }

  private void request(String path, long number) throws IOException {
    try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(socket()))) {
      String request = "GET " + path + "?" + number + " HTTP/1.0\r\n\r\n";
      channel.write(ByteBuffer.wrap(request.getBytes(StandardCharsets.US_ASCII)));
      assertThat(Channels.newInputStream(channel).readAllBytes()).asString().endsWith("ok");
    }
  }

  private void awaitSaved(long number) throws Exception {
    eventually(() -> assertThat(node.saved()).extracting(Event::latencyUs).contains(number));
  }
}
