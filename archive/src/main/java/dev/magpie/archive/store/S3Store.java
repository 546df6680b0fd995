package dev.magpie.archive.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A prefix in a bucket whose server honours the conditions of a write. */
public final class S3Store implements MutableStore {
  private static final Pattern ADDRESS =
      Pattern.compile("s3://([a-z0-9][a-z0-9.-]+)((?:/[^/]+)*)/?");
  private static final int PRECONDITION_FAILED = 412;
  private static final String SHA_256 = "sha256";

  /** A write to a server that has stopped reading has no other limit. */
  private static final Duration LONGEST_TRY = Duration.ofMinutes(5);

  private final S3Client s3;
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
    Matcher parts = ADDRESS.matcher(address);
    if (!parts.matches()) {
      throw new IllegalArgumentException("'" + address + "' is not like s3://BUCKET/PREFIX");
    }
    S3ClientBuilder client =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            // SeaweedFS 4.18 refuses one in eight writes whose checksum trails in a chunk.
            .serviceConfiguration(options -> options.chunkedEncodingEnabled(false))
            .overrideConfiguration(limits -> limits.apiCallAttemptTimeout(LONGEST_TRY));
    if (endpoint != null) {
      if (endpoint.getHost() == null || !String.valueOf(endpoint.getScheme()).matches("https?")) {
        throw new IllegalArgumentException("--endpoint must be a URL like https://s3.example:9000");
      }
      client.endpointOverride(endpoint).forcePathStyle(true);
    }
    try {
      return new S3Store(client.build(), parts.group(1), (parts.group(2) + "/").substring(1));
    } catch (SdkException e) {
      throw new IOException("cannot set up S3; is AWS_REGION set? " + e.getMessage(), e);
    }
  }

  private S3Store(S3Client s3, String bucket, String prefix) {
    this.s3 = s3;
    this.bucket = bucket;
    this.prefix = prefix;
  }

  @Override
  public boolean putIfAbsent(String name, byte[] bytes) throws IOException {
    return write(name, bytes, put -> put.ifNoneMatch("*")).isPresent();
  }

  @Override
  public Optional<String> replace(String name, String tag, byte[] bytes) throws IOException {
    return write(name, bytes, put -> put.ifMatch(tag));
  }

  @Override
  public void put(String name, byte[] bytes) throws IOException {
    if (write(name, bytes, always -> {}).isEmpty()) {
      throw new IOException("cannot write %s%s: the server refuses it".formatted(this, name));
    }
  }

  /** Gives the new tag, or nothing if the condition did not hold. */
  private Optional<String> write(
      String name, byte[] bytes, Consumer<PutObjectRequest.Builder> condition) throws IOException {
    Map<String, String> note = Map.of(SHA_256, sha256Of(bytes));
    try {
      return Optional.of(
          s3.putObject(
                  put -> condition.accept(put.bucket(bucket).key(prefix + name).metadata(note)),
                  RequestBody.fromContentProvider(
                      () -> new ByteArrayInputStream(bytes),
                      bytes.length,
                      "application/octet-stream"))
              .eTag());
    } catch (SdkException | UncheckedIOException e) {
      if (e instanceof S3Exception refusal && refusal.statusCode() == PRECONDITION_FAILED) {
        return Optional.empty();
      }
      throw failure("write", name, e);
    }
  }

  @Override
  public Optional<byte[]> get(String name) throws IOException {
    return getTagged(name).map(Tagged::bytes);
  }

  @Override
  public Optional<Tagged> getTagged(String name) throws IOException {
    try {
      ResponseBytes<GetObjectResponse> file =
          s3.getObjectAsBytes(get -> get.bucket(bucket).key(prefix + name));
      return Optional.of(new Tagged(file.asByteArrayUnsafe(), file.response().eTag()));
    } catch (NoSuchKeyException absent) {
      return Optional.empty();
    } catch (SdkException | UncheckedIOException e) {
      throw failure("read", name, e);
    }
  }

  @Override
  public Optional<String> notedSha256(String name) throws IOException {
    try {
      // Servers differ in the case of the note's name.
      return s3.headObject(head -> head.bucket(bucket).key(prefix + name))
          .sdkHttpResponse()
          .firstMatchingHeader("x-amz-meta-" + SHA_256);
    } catch (NoSuchKeyException absent) {
      return Optional.empty();
    } catch (SdkException | UncheckedIOException e) {
      throw failure("read", name, e);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    try {
      s3.deleteObject(delete -> delete.bucket(bucket).key(prefix + name));
    } catch (SdkException | UncheckedIOException e) {
      throw failure("delete", name, e);
    }
  }

  @Override
  public List<String> list(String folder) throws IOException {
    String start = prefix + folder + "/";
    SortedSet<String> names = new TreeSet<>();
    try {
      for (ListObjectsV2Response page :
          s3.listObjectsV2Paginator(list -> list.bucket(bucket).prefix(start).delimiter("/"))) {
        page.contents().forEach(file -> names.add(file.key()));
        page.commonPrefixes().forEach(inner -> names.add(inner.prefix()));
      }
    } catch (SdkException | UncheckedIOException e) {
      throw failure("list", folder, e);
    }
    names.remove(start);
    return names.stream().map(name -> name.substring(start.length()).replace("/", "")).toList();
  }

  private static String sha256Of(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }

  private IOException failure(String verb, String name, RuntimeException cause) {
    return new IOException(
        "cannot %s %s%s: %s".formatted(verb, this, name, cause.getMessage()), cause);
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + prefix;
  }
}
