package dev.magpie.archive.store;

import com.google.common.util.concurrent.SimpleTimeLimiter;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.TimeLimiter;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;

/**
 * Credentials as AWS's own tools find them. They may come from a program or a server, which the
 * SDK's limits for a call do not cover. Thread-safe.
 */
final class Credentials implements AwsCredentialsProvider {
  private static final TimeLimiter LIMITER =
      SimpleTimeLimiter.create(
          Executors.newCachedThreadPool(new ThreadFactoryBuilder().setDaemon(true).build()));

  private final Duration limit;
  private volatile DefaultCredentialsProvider chain = DefaultCredentialsProvider.builder().build();

  Credentials(Duration limit) {
    this.limit = limit;
  }

  @Override
  public AwsCredentials resolveCredentials() {
    try {
      return LIMITER.callUninterruptiblyWithTimeout(chain::resolveCredentials, limit);
    } catch (TimeoutException e) {
      forget();
      throw SdkClientException.create("no credentials came in " + limit.toSeconds() + " s", e);
    } catch (ExecutionException | RuntimeException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw SdkClientException.create("no credentials: " + cause.getMessage(), cause);
    }
  }

  /** The chain keeps to the source that answered first, even if a better one was only away. */
  void forget() {
    chain = DefaultCredentialsProvider.builder().build();
  }
}
