package dev.magpie.cli.logging;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Drops the few errors that BookKeeper and ZooKeeper report whenever a healthy node starts or
 * stops. Each is known by its logger and its exception or message, so any other error of the same
 * logger shows. So do these, if that logger's warnings are asked for.
 */
public final class ExpectedErrorFilter extends Filter<ILoggingEvent> {
  private record Expected(Pattern logger, Pattern message, Pattern exception) {
    Expected(String logger, String message, String exception) {
      this(Pattern.compile(logger), Pattern.compile(message), Pattern.compile(exception));
    }
  }

  private static final String PEER_GONE =
      "Connection refused|Connection reset|SocketException(?!: Too many)|EOFException"
          + "|ClosedChannelException|SSLException|Broken pipe";

  private static final List<Expected> EXPECTED =
      List.of(
          // The other node has stopped. Magpie logs that once, and not for each connection.
          new Expected("\\.quorum\\.(Learner|Leader|Follower|QuorumCnxManager)", "", PEER_GONE),
          new Expected("ClientCnxnSocketNetty$", "", PEER_GONE + "|SessionExpiredException"),
          // A follower lost its leader as it passed a request on. The next term gets a new thread.
          new Expected("ZooKeeperCriticalThread$", "FollowerRequestProcessor", PEER_GONE),
          // At the end of a term a voter hangs up on its clients, also on one that is just
          // arriving.
          // That upsets only ZooKeeper's count for each address, on which Magpie sets no limit.
          new Expected(
              "NettyServerCnxnFactory$", "when removing cnxn|^channelRead\\(\\) on a closed", ""),
          // A cluster may have a single voter.
          new Expected("QuorumPeerConfig$", "only one server specified", ""),
          // Both engines end their threads by interrupting them, even in the middle of a write.
          new Expected(
              "^org\\.apache\\.",
              "",
              "(?m)^java[.\\w]*(Interrupted|ClosedByInterrupt|AsynchronousClose)Exception"),
          // Work that arrives while an engine shuts down.
          new Expected(
              "^org\\.apache\\.", "", "RejectedExecutionException.*\\[(Terminated|Shutting down)"));

  @Override
  public FilterReply decide(ILoggingEvent event) {
    if (LoggerFactory.getLogger(event.getLoggerName()).isWarnEnabled()) {
      return FilterReply.NEUTRAL;
    }
    String exception = describe(event.getThrowableProxy());
    for (Expected expected : EXPECTED) {
      if (expected.logger.matcher(event.getLoggerName()).find()
          && expected.message.matcher(event.getFormattedMessage()).find()
          && expected.exception.matcher(exception).find()) {
        return FilterReply.DENY;
      }
    }
    return FilterReply.NEUTRAL;
  }

  /** One line for the exception, and one for each of its causes. */
  private static String describe(@Nullable IThrowableProxy thrown) {
    return thrown == null
        ? ""
        : thrown.getClassName() + ": " + thrown.getMessage() + "\n" + describe(thrown.getCause());
  }
}
