package dev.magpie.server.security;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Holds a port's connections until they have proved who they are. Strangers get little time and
 * bounded room. When it is full the oldest goes, so a flood cannot shut out a prompt caller.
 */
public final class HandshakeLimiter {
  public static final long PATIENCE_MS = 10_000;

  /** Completes with whether the caller left in time. */
  private static final class Stay extends CompletableFuture<Boolean> {}

  private final int capacity;
  private final Set<Stay> waiting = new LinkedHashSet<>();

  public HandshakeLimiter(int capacity) {
    this.capacity = capacity;
  }

  /** Returns what to run once the caller has proved itself, or has gone. */
  public Runnable enter(Runnable hangUp) {
    Stay leftInTime = new Stay();
    Stay oldest = null;
    synchronized (waiting) {
      waiting.add(leftInTime);
      if (waiting.size() > capacity) {
        oldest = waiting.iterator().next();
        waiting.remove(oldest);
      }
    }
    if (oldest != null) {
      oldest.complete(false);
    }
    leftInTime
        .completeOnTimeout(false, PATIENCE_MS, MILLISECONDS)
        .thenAccept(
            inTime -> {
              synchronized (waiting) {
                waiting.remove(leftInTime);
              }
              if (!inTime) {
                hangUp.run();
              }
            });
    return () -> leftInTime.complete(true);
  }

  /** The same for a channel, which leaves by itself when it closes. */
  public Runnable enter(Channel channel) {
    // From the head of the pipeline, lest TLS wait to say goodbye to a caller that does not read.
    Runnable leave =
        enter(
            () ->
                Optional.ofNullable(channel.pipeline().firstContext())
                    .ifPresent(ChannelHandlerContext::close));
    channel.closeFuture().addListener(closed -> leave.run());
    return leave;
  }
}
