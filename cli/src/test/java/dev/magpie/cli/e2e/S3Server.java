package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** SeaweedFS on loopback, with one bucket and one key. */
final class S3Server implements AutoCloseable {
  static final String BUCKET = "events";
  private static final String KEY = "tester";
  private static final String SECRET = "only-for-this-test";

  /** All that a client would otherwise look for elsewhere. */
  static final Map<String, String> ENVIRONMENT =
      Map.of(
          "AWS_REGION", "us-east-1",
          "AWS_ACCESS_KEY_ID", KEY,
          "AWS_SECRET_ACCESS_KEY", SECRET,
          "AWS_CONFIG_FILE", "/dev/null",
          "AWS_SHARED_CREDENTIALS_FILE", "/dev/null",
          "AWS_EC2_METADATA_DISABLED", "true");

  final URI url;
  private final Process process;
  private final S3Client client;

  /** It starts in the background. */
  S3Server(Path dir) throws IOException {
    Path keys =
        Files.writeString(
            Files.createDirectories(dir).resolve("keys.json"),
            """
            {"identities": [{"name": "tester", "actions": ["Admin", "Read", "List", "Write"],
              "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}"""
                .formatted(KEY, SECRET));
    List<Integer> ports = freePorts(8);
    List<String> command = new ArrayList<>(List.of("weed", "server", "-s3", "-s3.config=" + keys));
    command.addAll(List.of("-ip=127.0.0.1", "-dir=" + dir, "-master.telemetry=false"));
    command.addAll(List.of("-master.peers=none", "-master.volumeSizeLimitMB=64"));
    command.addAll(List.of("-volume.max=32", "-volume.minFreeSpace=0", "-s3.port.iceberg=0"));
    command.addAll(List.of("-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"));
    List<String> parts = List.of("s3", "master", "volume", "filer");
    for (int i = 0; i < parts.size(); i++) {
      command.add("-" + parts.get(i) + ".port=" + ports.get(2 * i));
      command.add("-" + parts.get(i) + ".port.grpc=" + ports.get(2 * i + 1));
    }
    url = URI.create("http://127.0.0.1:" + ports.get(0));
    client =
        S3Client.builder()
            .endpointOverride(url)
            .forcePathStyle(true)
            .serviceConfiguration(options -> options.chunkedEncodingEnabled(false))
            .region(Region.US_EAST_1)
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY, SECRET)))
            .build();
    process =
        new ProcessBuilder(command)
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("log").toFile())
            .start();
  }

  /** The release's launcher, since it must find the libraries. */
  static ProcessBuilder launcher(String arguments) throws IOException {
    ProcessBuilder program = new ProcessBuilder(("src/release/magpie " + arguments).split(" ", -1));
    Map<String, String> environment = program.environment();
    environment.keySet().removeIf(name -> name.startsWith("AWS_"));
    environment.putAll(ENVIRONMENT);
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    environment.put("MAGPIE_LIB", Path.of("target/lib").toRealPath().toString());
    environment.put("MAGPIE_JAVA_OPTS", "-Xmx512m -XX:TieredStopAtLevel=1");
    return program;
  }

  static List<Integer> freePorts(int count) throws IOException {
    if (count == 0) {
      return new ArrayList<>();
    }
    try (ServerSocket held = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      List<Integer> ports = freePorts(count - 1);
      ports.add(held.getLocalPort());
      return ports;
    }
  }

  void awaitBucket() throws Exception {
    eventually(
        () -> {
          try {
            if (client.listBuckets().buckets().isEmpty()) {
              client.createBucket(bucket -> bucket.bucket(BUCKET));
            }
            client.putObject(put -> put.bucket(BUCKET).key("up"), RequestBody.fromString("up"));
          } catch (SdkException notYet) {
            throw new IOException(notYet);
          }
        });
  }

  /** As another tool would. */
  void overwrite(String key, String text) {
    client.putObject(put -> put.bucket(BUCKET).key(key), RequestBody.fromString(text));
  }

  /** Copies every object of the bucket. */
  void download(Path folder) throws IOException {
    for (S3Object object : client.listObjectsV2Paginator(list -> list.bucket(BUCKET)).contents()) {
      Path file = folder.resolve(object.key());
      Files.createDirectories(file.getParent());
      client.getObject(get -> get.bucket(BUCKET).key(object.key()), file);
    }
  }

  @Override
  public void close() {
    client.close();
    process.destroyForcibly().onExit().join();
  }
}
