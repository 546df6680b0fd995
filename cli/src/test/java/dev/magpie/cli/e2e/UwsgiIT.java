package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static dev.magpie.cli.e2e.StubNode.refuse;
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
        "--master --processes 2 --enable-threads"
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
        .isEqualTo(options.contains("--enable-threads"));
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
    List<String> words = new ArrayList<>(List.of("uwsgi_python3", "--disable-logging"));
    words.addAll(List.of("--http-socket", socket().toString(), "--env", "URL=" + node.url()));
    words.addAll(List.of("--wsgi-file", ClientProcess.CLIENTS + "/conformance/uwsgi_app.py"));
    words.addAll(List.of(options.split(" ")));
    ProcessBuilder command = ClientProcess.withPythonClient(new ProcessBuilder(words));
    command.environment().put("PYTHONDONTWRITEBYTECODE", "1");
    server =
        command.redirectErrorStream(true).redirectOutput(folder.resolve("log").toFile()).start();
    eventually(() -> assertThat(Files.readString(folder.resolve("log"))).contains("spawned uWSGI"));
  }

  private Path socket() {
    return folder.resolve("socket");
  }

  private void request(long number) throws IOException {
    try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(socket()))) {
      String request = "GET /?" + number + " HTTP/1.0\r\n\r\n";
      channel.write(ByteBuffer.wrap(request.getBytes(StandardCharsets.US_ASCII)));
      assertThat(Channels.newInputStream(channel).readAllBytes()).asString().endsWith("ok");
    }
  }

  private void awaitSaved(long number) throws Exception {
    eventually(() -> assertThat(node.saved()).extracting(Event::latencyUs).contains(number));
  }
}
