package dev.magpie.archive.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A prefix in a bucket whose server honours {@code If-None-Match} on a write. */
public final class S3Store implements Store {
  private static final Pattern ADDRESS =
      Pattern.compile("s3://([a-z0-9][a-z0-9.-]+)((?:/[^/]+)*)/?");
  private static final int PRECONDITION_FAILED = 412;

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
  public static Store open(String address, @Nullable URI endpoint) throws IOException {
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
    try {
      s3.putObject(
          put -> put.bucket(bucket).key(prefix + name).ifNoneMatch("*"),
          RequestBody.fromContentProvider(
              () -> new ByteArrayInputStream(bytes), bytes.length, "application/octet-stream"));
      return true;
    } catch (SdkException | UncheckedIOException e) {
      if (e instanceof S3Exception refusal && refusal.statusCode() == PRECONDITION_FAILED) {
        return false;
      }
      throw failure("write", name, e);
    }
  }

  @Override
  public Optional<byte[]> get(String name) throws IOException {
    try {
      return Optional.of(
          s3.getObjectAsBytes(get -> get.bucket(bucket).key(prefix + name)).asByteArrayUnsafe());
    } catch (NoSuchKeyException absent) {
      return Optional.empty();
    } catch (SdkException | UncheckedIOException e) {
      throw failure("read", name, e);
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

  private IOException failure(String verb, String name, RuntimeException cause) {
    return new IOException(
        "cannot %s %s%s: %s".formatted(verb, this, name, cause.getMessage()), cause);
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + prefix;
  }
}
