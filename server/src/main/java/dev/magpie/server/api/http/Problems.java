package dev.magpie.server.api.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.RateLimiter;
import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.NoAnswer;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns failures into what callers are told. */
public final class Problems {
  public static final String TYPE = "application/problem+json";

  private static final Logger LOG = LoggerFactory.getLogger(Problems.class);
  private static final RateLimiter LOGGED = RateLimiter.create(1.0 / 10);

  /** Magpie's own programs read only 64 KiB of a problem. */
  private static final int MAX_BARRED_BYTES = 56_000;

  private Problems() {}

  /** Whatever is not a refusal leaves the outcome unknown, which is what 503 says. */
  public static Refusal refusalOf(Throwable failure) {
    Throwable cause = Loop.cause(failure);
    if (cause instanceof Refusal refusal) {
      return refusal.status() == Refusal.MOVED ? Refusal.unavailable(refusal.detail()) : refusal;
    }
    if (cause instanceof NoAnswer) {
      return Refusal.unavailable(String.valueOf(cause.getMessage()));
    }
    if (cause instanceof TimeoutException) {
      return Refusal.unavailable("the cluster did not answer in time");
    }
    logSparingly(cause);
    return Refusal.unavailable("the request failed within this node; its log says why");
  }

  /** As an RFC 9457 problem document. */
  public static Response responseTo(Throwable failure) {
    Refusal refusal = refusalOf(failure);
    ObjectNode problem = Json.MAPPER.createObjectNode();
    problem.put("type", "about:blank");
    problem.put("title", HttpResponseStatus.valueOf(refusal.status()).reasonPhrase());
    problem.put("status", refusal.status()).put("detail", refusal.detail());
    if (refusal.field() != null) {
      problem.put("field", refusal.field());
    }
    Gone gone = refusal.gone();
    if (gone != null) {
      problem.put("gone", gone.code());
    }
    if (!refusal.barredRegions().isEmpty()) {
      listBarredRegions(refusal, problem.putArray("barred_regions"));
    }
    Response response = Response.of(refusal.status(), TYPE, Json.toBytes(problem));
    return refusal.retryable() ? response.with("Retry-After", "1") : response;
  }

  private static void listBarredRegions(Refusal refusal, ArrayNode list) {
    int bytes = 0;
    for (String region : refusal.barredRegions()) {
      bytes += Json.toBytes(region).length + 1;
      if (bytes > MAX_BARRED_BYTES) {
        return;
      }
      list.add(region);
    }
  }

  public static void hangUp(Channel channel, Throwable cause) {
    // A failed handshake comes wrapped, and is the caller's fault like a broken connection.
    if (!(cause instanceof IOException || cause.getCause() instanceof SSLException)) {
      logSparingly(cause);
    }
    channel.close();
  }

  private static void logSparingly(Throwable cause) {
    if (LOGGED.tryAcquire()) {
      LOG.warn("A request failed unexpectedly; others are not logged for 10 s", cause);
    }
  }
}
