package dev.magpie.cli.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import org.slf4j.LoggerFactory;

/**
 * Makes warnings of the libraries' errors while a node stops. The node then ends their threads and
 * connections on purpose, and which of them takes that for a failure is a matter of chance.
 * Magpie's own errors stay errors. See journal/bugs/0.5/clients/error-logged-at-a-stop.md.
 */
public final class StopWarnings {
  static final String STOPPING = StopWarnings.class.getName();

  private StopWarnings() {}

  public static void begin() {
    if (LoggerFactory.getILoggerFactory() instanceof LoggerContext loggers) {
      loggers.putObject(STOPPING, true);
    }
  }

  static ILoggingEvent apply(ILoggingEvent event, LoggerContext loggers) {
    if (!event.getLevel().equals(Level.ERROR)
        || event.getLoggerName().startsWith("dev.magpie.")
        || loggers.getObject(STOPPING) == null) {
      return event;
    }
    LoggingEvent warning =
        new LoggingEvent(
            StopWarnings.class.getName(),
            loggers.getLogger(event.getLoggerName()),
            Level.WARN,
            event.getMessage(),
            event.getThrowableProxy() instanceof ThrowableProxy thrown
                ? thrown.getThrowable()
                : null,
            event.getArgumentArray());
    warning.setKeyValuePairs(event.getKeyValuePairs());
    return warning;
  }
}
