package dev.magpie.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.RestoreSystemProperties;

/** Against a mock on loopback, which is all that the SDK is told of. */
@RestoreSystemProperties
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init")
class S3StoreTest {
  private static final byte[] FILE = "the whole file".repeat(1000).getBytes(UTF_8);
  private static final S3Store.Limits HASTY =
      new S3Store.Limits(Duration.ofMinutes(1), Duration.ZERO);

  /** Each takes one request to the bucket. Once they are used up, all is well. */
  private final Queue<HttpHandler> faults = new ConcurrentLinkedQueue<>();

  private final List<String> signatures = new CopyOnWriteArrayList<>();
  private final AtomicInteger failingRoleCalls = new AtomicInteger();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Semaphore stalls = new Semaphore(0);
  private HttpServer server;
  @TempDir Path dir;

  @BeforeEach
  void tellTheSdk() throws IOException {
    System.setProperty("aws.region", "us-east-1");
    System.setProperty("aws.disableEc2Metadata", "true");
    System.setProperty("aws.configFile", Files.createFile(dir.resolve("config")).toString());
    System.setProperty("aws.sharedCredentialsFile", "/dev/null");
    System.setProperty("aws.accessKeyId", "tester");
    System.setProperty("aws.secretAccessKey", "only-for-this-test");
  }

  @AfterEach
  void stop() {
    stalls.release(1000);
    server.stop(0);
    threads.shutdownNow();
  }

  private S3Store open(S3Store.Limits limits) throws IOException {
    return open(HttpServer.create(), "http", limits);
  }

  private S3Store open(HttpServer mock, String scheme, S3Store.Limits limits) throws IOException {
    server = mock;
    server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(threads);
    server.createContext("/bucket", this::serveBucket);
    server.createContext("/", this::serveRole);
    server.start();
    URI url = URI.create(scheme + "://127.0.0.1:" + server.getAddress().getPort());
    System.setProperty("aws.endpointUrlSts", url.toString());
    return new S3Store("s3://bucket/a", url, limits);
  }

  private void serveBucket(HttpExchange call) throws IOException {
    try (call) {
      signatures.add(call.getRequestHeaders().getFirst("Authorization"));
      HttpHandler fault = call.getRequestMethod().equals("HEAD") ? null : faults.poll();
      if (fault != null) {
        fault.handle(call);
        return;
      }
      call.getResponseHeaders().set("ETag", "\"tag\"");
      if (call.getRequestMethod().equals("HEAD")) {
        call.getResponseHeaders().set("Content-Length", String.valueOf(FILE.length));
      }
      answer(call, 200, call.getRequestMethod().equals("GET") ? FILE : new byte[0]);
    }
  }

  private void serveRole(HttpExchange call) throws IOException {
    String role =
        """
        <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
        <AccessKeyId>of-the-role</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
        <SessionToken>t</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration>
        </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>""";
    try (call) {
      answer(call, failingRoleCalls.getAndDecrement() > 0 ? 400 : 200, role.getBytes(UTF_8));
    }
  }

  private static void answer(HttpExchange call, int status, byte[] body) throws IOException {
    call.getRequestBody().readAllBytes();
    call.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    call.getResponseBody().write(body);
  }

  private static HttpHandler refusal(int status, String code) {
    return call ->
        answer(call, status, ("<Error><Code>" + code + "</Code></Error>").getBytes(UTF_8));
  }

  private void fail(int times, HttpHandler fault) {
    for (int i = 0; i < times; i++) {
      faults.add(fault);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aShortDownloadIsTriedAgainAndThenFailsAsARead(boolean statesLength) throws IOException {
    HttpHandler cut =
        call -> {
          call.getResponseHeaders().set("ETag", "\"tag\"");
          call.sendResponseHeaders(200, statesLength ? FILE.length : 0);
          call.getResponseBody().write(FILE, 0, FILE.length / 2);
          call.getResponseBody().flush();
        };
    S3Store store = open(HASTY);
    fail(2, cut);
    try (Scratch into = new Scratch()) {
      assertThat(store.read("file", into::fillFrom).orElseThrow().read()).isEqualTo(FILE);
    }

    fail(3, cut);
    assertThatThrownBy(() -> store.getTagged("file"))
        .hasMessageStartingWith("cannot read s3://bucket/a/file");
  }

  @Test
  void whatMayPassIsTriedAgain() throws IOException {
    S3Store store = open(new S3Store.Limits(Duration.ofMinutes(1), Duration.ofMinutes(1)));
    fail(4, refusal(503, "SlowDown"));
    assertThat(store.get("file")).contains(FILE);

    fail(1, refusal(409, "ConditionalRequestConflict"));
    fail(1, refusal(400, "ExpiredToken"));
    fail(1, refusal(200, "InternalError"));
    assertThat(store.putIfAbsent("file", FILE)).isTrue();
    assertThat(faults).isEmpty();

    fail(1, refusal(409, "ConditionalRequestConflict"));
    fail(1, refusal(412, "PreconditionFailed"));
    assertThat(store.putIfAbsent("file", FILE)).isFalse();
  }

  @Test
  void aRefusalIsNeitherAbsenceNorTriedAgain() throws IOException {
    S3Store store = open(HASTY);
    fail(1, refusal(403, "AccessDenied"));
    assertThatThrownBy(() -> store.get("file")).hasMessageContaining("403");

    fail(1, refusal(404, "NoSuchKey"));
    assertThat(store.get("file")).isEmpty();
  }

  @Test
  @Tag("slow")
  void anUploadThatStallsOverTlsIsGivenUp() throws Exception {
    Path keys = dir.resolve("keys");
    String keytool =
        "%s/bin/keytool -genkeypair -keyalg EC -dname CN=mock -ext san=ip:127.0.0.1 -storepass secret -keystore %s"
            .formatted(System.getProperty("java.home"), keys);
    assertThat(new ProcessBuilder(keytool.split(" ", -1)).start().waitFor()).isZero();
    System.setProperty("javax.net.ssl.trustStore", keys.toString());
    System.setProperty("javax.net.ssl.trustStorePassword", "secret");
    KeyManagerFactory own = KeyManagerFactory.getInstance("PKIX");
    own.init(KeyStore.getInstance(keys.toFile(), "secret".toCharArray()), "secret".toCharArray());
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(own.getKeyManagers(), null, null);
    HttpsServer mock = HttpsServer.create();
    mock.setHttpsConfigurator(new HttpsConfigurator(tls));
    S3Store store = open(mock, "https", new S3Store.Limits(Duration.ofSeconds(3), Duration.ZERO));
    fail(3, call -> stalls.acquireUninterruptibly());

    // More than the sockets' buffers take.
    assertThatThrownBy(() -> store.putIfAbsent("file", new byte[24 << 20]))
        .hasMessageContaining("cannot write")
        .hasMessageContaining("timeout");
  }

  @Test
  void aRoleIsAssumedOnceItsServerAnswers() throws IOException {
    System.clearProperty("aws.accessKeyId");
    System.setProperty("aws.roleArn", "arn:aws:iam::123456789012:role/exporter");
    System.setProperty(
        "aws.webIdentityTokenFile", Files.writeString(dir.resolve("token"), "jwt").toString());
    failingRoleCalls.set(2);

    assertThat(open(HASTY).get("file")).contains(FILE);

    assertThat(signatures).singleElement().asString().contains("Credential=of-the-role/");
  }

  private void takeCredentialsFrom(String script) throws IOException {
    System.clearProperty("aws.accessKeyId");
    Path program = Files.writeString(dir.resolve("program"), "cd " + dir + "\n" + script);
    Files.writeString(
        dir.resolve("config"), "[default]\ncredential_process = sh " + program + "\n");
  }

  @Test
  void credentialsThatFailForAWhileFailOnlyTheCallsOfThatWhile() throws IOException {
    takeCredentialsFrom(
        """
        test ! -e broken && echo '{"Version": 1, "AccessKeyId": "k", "SecretAccessKey": "s",
          "Expiration": "'$(date -u -d '2 seconds' +%FT%TZ)'"}'""");
    S3Store store = open(HASTY);
    assertThat(store.get("file")).contains(FILE);

    Path broken = Files.createFile(dir.resolve("broken"));
    assertThatThrownBy(
            () -> {
              while (store.get("file").isPresent()) {
                Thread.sleep(100);
              }
            })
        .isInstanceOf(IOException.class);

    Files.delete(broken);
    assertThat(store.get("file")).contains(FILE);
  }

  @Test
  void aProgramForCredentialsThatHangsIsGivenUp() throws IOException {
    takeCredentialsFrom("while test -e program; do sleep 0.1; done");
    S3Store store = open(new S3Store.Limits(Duration.ofMillis(200), Duration.ZERO));

    assertThatThrownBy(() -> store.get("file")).hasMessageContaining("no credentials came");
  }
}
