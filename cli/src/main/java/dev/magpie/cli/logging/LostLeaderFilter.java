package dev.magpie.cli.logging;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.io.IOException;

/**
 * Drops a false alarm. ZooKeeper calls it an unrecoverable error when a follower loses its leader
 * just as it passes a request on. That thread touches no disk, and the next term gets a new one.
 */
public final class LostLeaderFilter extends Filter<ILoggingEvent> {
  @Override
  public FilterReply decide(ILoggingEvent event) {
    boolean lostLeader =
        event.getLoggerName().endsWith(".ZooKeeperCriticalThread")
            && event.getFormattedMessage().contains("FollowerRequestProcessor")
            && event.getThrowableProxy() instanceof ThrowableProxy thrown
            && thrown.getThrowable() instanceof IOException;
    return lostLeader ? FilterReply.DENY : FilterReply.NEUTRAL;
  }
}
