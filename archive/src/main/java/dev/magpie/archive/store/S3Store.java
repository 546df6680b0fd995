package dev.magpie.archive.store;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.CountingInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A prefix in a bucket whose server honours the conditions of a write. Each call is tried again
 * while its failure may pass, and ends within its {@link Limits}.
 */
public final class S3Store implements MutableStore {
  /**
   * How long a call may take.
   *
   * @param longestTry a write to a server that has stopped reading has no other limit
   * @param patience after it, and after three tries, a call is not tried again
   */
  record Limits(Duration longestTry, Duration patience) {
    static final Limits USUAL = new Limits(Duration.ofMinutes(5), Duration.ofSeconds(30));
  }

  private interface Try<T> {
    T run() throws IOException;
  }

  private record Whole<T>(T value, GetObjectResponse answer, long bytes) {}

  private static final Pattern ADDRESS =
      Pattern.compile("s3://([a-z0-9][a-z0-9.-]+)((?:/[^/]+)*)/?");
  private static final int FORBIDDEN = 403;
  private static final int PRECONDITION_FAILED = 412;
  private static final String SHA_256 = "sha256";

  /** S3 answers 409 when two conditional writes meet, and asks for another try. */
  private static final Set<Integer> PASSING_STATUSES = Set.of(408, 409, 429, 500, 502, 503, 504);

  private static final Set<String> PASSING_CODES =
      Set.of("RequestTimeout", "ExpiredToken", "TokenRefreshRequired", "RequestTimeTooSkewed");
  private static final int LEAST_TRIES = 3;
  private static final long FIRST_PAUSE_MS = 100;
  private static final long LONGEST_PAUSE_MS = 3000;

  private final S3Client s3;
  private final Credentials credentials;
  private final Duration patience;
  private final String bucket;
  // Empty, or it ends with a slash.
  private final String prefix;

  /**
   * The region and the credentials are found as by AWS's own tools.
   *
   * @param address as in {@code s3://BUCKET/PREFIX}
   * @param endpoint of a server other than AWS's
   */
  public static MutableStore open(String address, @Nullable URI endpoint) throws IOException {
    return new S3Store(address, endpoint, Limits.USUAL);
  }

  S3Store(String address, @Nullable URI endpoint, Limits limits) throws IOException {
    Matcher parts = ADDRESS.matcher(address);
    if (!parts.matches()) {
      throw new IllegalArgumentException("'" + address + "' is not like s3://BUCKET/PREFIX");
    }
    bucket = parts.group(1);
    prefix = (parts.group(2) + "/").substring(1);
    patience = limits.patience();
    credentials = new Credentials(limits.longestTry());
    S3ClientBuilder client =
        S3Client.builder()
            .httpClientBuilder(Apache5HttpClient.builder())
            .credentialsProvider(credentials)
            // SeaweedFS 4.18 refuses one in eight writes whose checksum trails in a chunk.
            .serviceConfiguration(options -> options.chunkedEncodingEnabled(false))
            // The SDK's own tries would cover neither the credentials nor the checks of an answer.
            .overrideConfiguration(
                calls ->
                    calls
                        .apiCallAttemptTimeout(limits.longestTry())
                        .retryStrategy(AwsRetryStrategy.doNotRetry()));
    if (endpoint != null) {
      if (endpoint.getHost() == null || !String.valueOf(endpoint.getScheme()).matches("https?")) {
        throw new IllegalArgumentException("--endpoint must be a URL like https://s3.example:9000");
      }
      client.endpointOverride(endpoint).forcePathStyle(true);
    }
    try {
      s3 = client.build();
    } catch (SdkException e) {
      throw new IOException("cannot set up S3; is AWS_REGION set? " + e.getMessage(), e);
    }
  }

  @Override
  public boolean putIfAbsent(String name, ByteSource bytes) throws IOException {
    return write(name, bytes, put -> put.ifNoneMatch("*")).isPresent();
  }

  @Override
  public Optional<String> replace(String name, String tag, byte[] bytes) throws IOException {
    return write(name, ByteSource.wrap(bytes), put -> put.ifMatch(tag));
  }

  @Override
  public void put(String name, byte[] bytes) throws IOException {
    if (write(name, ByteSource.wrap(bytes), always -> {}).isEmpty()) {
      throw new IOException("cannot write %s%s: the server refuses it".formatted(this, name));
    }
  }

  /** Gives the new tag, or nothing if the condition did not hold. */
  private Optional<String> write(
      String name, ByteSource bytes, Consumer<PutObjectRequest.Builder> condition)
      throws IOException {
    Map<String, String> note = Map.of(SHA_256, bytes.hash(Hashing.sha256()).toString());
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> streamOf(bytes), bytes.size(), "application/octet-stream");
    Consumer<PutObjectRequest.Builder> request =
        condition.andThen(put -> put.bucket(bucket).key(prefix + name).metadata(note));
    return persist(
        "write",
        name,
        () -> {
          try {
            return Optional.of(required(s3.putObject(request, body).eTag()));
          } catch (S3Exception refusal) {
            if (refusal.statusCode() == PRECONDITION_FAILED) {
              return Optional.empty();
            }
            throw refusal;
          }
        });
  }

  private static InputStream streamOf(ByteSource bytes) {
    try {
      return bytes.openStream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String required(@Nullable String tag) throws IOException {
    if (tag == null) {
      throw new IOException("the answer has no ETag");
    }
    return tag;
  }

  @Override
  public <T> Optional<T> read(String name, Reader<T> reader) throws IOException {
    return ifPresent(name, () -> readWhole(name, reader).value());
  }

  @Override
  public Optional<Tagged> getTagged(String name) throws IOException {
    return ifPresent(
        name,
        () -> {
          Whole<byte[]> file = readWhole(name, InputStream::readAllBytes);
          return new Tagged(file.value(), required(file.answer().eTag()));
        });
  }

  private <T> Whole<T> readWhole(String name, Reader<T> reader) throws IOException {
    Whole<T> file =
        s3.getObject(
            get -> get.bucket(bucket).key(prefix + name),
            (answer, body) -> {
              CountingInputStream counted = new CountingInputStream(body);
              return new Whole<>(reader.from(counted), answer, counted.getCount());
            });
    // A proxy may leave the length out, and pass a cut on as the end.
    Long stated = file.answer().contentLength();
    Long length = stated != null ? stated : head(name).contentLength();
    if (!Objects.equals(length, file.bytes())) {
      throw new IOException("it broke off after %s of %s bytes".formatted(file.bytes(), length));
    }
    return file;
  }

  private HeadObjectResponse head(String name) {
    return s3.headObject(head -> head.bucket(bucket).key(prefix + name));
  }

  @Override
  public Optional<String> notedSha256(String name) throws IOException {
    // Servers differ in the case of the note's name.
    return ifPresent(name, () -> head(name).sdkHttpResponse())
        .flatMap(answer -> answer.firstMatchingHeader("x-amz-meta-" + SHA_256));
  }

  private <T> Optional<T> ifPresent(String name, Try<T> read) throws IOException {
    return persist(
        "read",
        name,
        () -> {
          try {
            return Optional.of(read.run());
          } catch (NoSuchKeyException absent) {
            return Optional.empty();
          }
        });
  }

  @Override
  public void delete(String name) throws IOException {
    persist("delete", name, () -> s3.deleteObject(file -> file.bucket(bucket).key(prefix + name)));
  }

  @Override
  public List<String> list(String folder) throws IOException {
    String start = prefix + folder + "/";
    SortedSet<String> names = new TreeSet<>();
    ListObjectsV2Request.Builder request =
        ListObjectsV2Request.builder().bucket(bucket).prefix(start).delimiter("/");
    ListObjectsV2Response page;
    do {
      page = persist("list", folder, () -> s3.listObjectsV2(request.build()));
      page.contents().forEach(file -> names.add(file.key()));
      page.commonPrefixes().forEach(inner -> names.add(inner.prefix()));
      request.continuationToken(page.nextContinuationToken());
    } while (!Strings.isNullOrEmpty(page.nextContinuationToken()));
    names.remove(start);
    return names.stream().map(name -> name.substring(start.length()).replace("/", "")).toList();
  }

  private <T> T persist(String verb, String name, Try<T> call) throws IOException {
    long deadline = System.nanoTime() + patience.toNanos();
    long pauseMs = FIRST_PAUSE_MS;
    for (int tries = 1; ; tries++) {
      try {
        return call.run();
      } catch (IOException | SdkException | UncheckedIOException e) {
        if (e instanceof S3Exception refusal && refusal.statusCode() == FORBIDDEN) {
          credentials.forget();
        }
        if (!mayPass(e) || (tries >= LEAST_TRIES && System.nanoTime() - deadline > 0)) {
          throw new IOException(
              "cannot %s %s%s: %s".formatted(verb, this, name, e.getMessage()), e);
        }
      }
      pause(pauseMs);
      pauseMs = Math.min(LONGEST_PAUSE_MS, 2 * pauseMs);
    }
  }

  private static boolean mayPass(Exception failure) {
    return !(failure instanceof S3Exception refusal)
        || PASSING_STATUSES.contains(refusal.statusCode())
        || PASSING_CODES.contains(String.valueOf(refusal.awsErrorDetails().errorCode()));
  }

  /** For between half of this and all of it, so that writers that have met part. */
  private static void pause(long ms) throws InterruptedIOException {
    try {
      Thread.sleep(ThreadLocalRandom.current().nextLong(ms / 2, ms));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + prefix;
  }
}
