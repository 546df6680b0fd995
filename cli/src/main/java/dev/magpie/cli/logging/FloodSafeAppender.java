package dev.magpie.cli.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Rations each logger's lines of each level, so that a lasting fault can neither fill a disk nor
 * bury the line that matters. Each kind of exception has a ration of its own, and a smaller one,
 * since it comes with a stack trace. What was left out is counted before the next line that passes.
 */
public final class FloodSafeAppender extends ConsoleAppender<ILoggingEvent> {
  static final int BURST = 100;
  static final long MS_PER_LINE = 1000;

  static final int LINES_PER_TRACE = 10;

  private record Origin(String logger, Level level, @Nullable String exception) {}

  private final Map<Origin, Ration> rations = new ConcurrentHashMap<>();
  private final LogOutput output = new LogOutput();
  private final AtomicLong dropped = new AtomicLong();

  @Override
  protected void append(ILoggingEvent logged) {
    ILoggingEvent event = StopWarnings.apply(logged, (LoggerContext) getContext());
    // Whoever turns on debugging wants all of it.
    if (event.getLevel().isGreaterOrEqual(Level.INFO)) {
      IThrowableProxy thrown = event.getThrowableProxy();
      Origin origin =
          new Origin(
              event.getLoggerName(),
              event.getLevel(),
              thrown == null ? null : thrown.getClassName());
      long costMs = MS_PER_LINE * (thrown == null ? 1 : LINES_PER_TRACE);
      long leftOut =
          rations.computeIfAbsent(origin, key -> new Ration()).ask(event.getTimeStamp(), costMs);
      if (leftOut < 0) {
        return;
      }
      if (leftOut > 0) {
        write(notice(origin.logger, origin.level, "({} lines left out)", leftOut));
      }
    }
    write(event);
  }

  private void write(ILoggingEvent event) {
    long before = dropped.getAndSet(0);
    String template = "({} lines left out while the output was blocked)";
    if (before > 0 && !offer(notice(getClass().getName(), Level.WARN, template, before))) {
      dropped.addAndGet(before + 1);
    } else if (!offer(event)) {
      dropped.incrementAndGet();
    }
  }

  private boolean offer(ILoggingEvent event) {
    return output.write(getEncoder().encode(event), getOutputStream());
  }

  private ILoggingEvent notice(String logger, Level level, String template, long leftOut) {
    LoggerContext loggers = (LoggerContext) getContext();
    return new LoggingEvent(
        getClass().getName(),
        loggers.getLogger(logger),
        level,
        template,
        null,
        new Object[] {leftOut});
  }

  private static final class Ration {
    private long creditMs = BURST * MS_PER_LINE;
    private long lastMs;
    private long leftOut;

    /** Negative if the line must be left out, and else how many were before it. */
    synchronized long ask(long nowMs, long costMs) {
      creditMs = Math.min(BURST * MS_PER_LINE, creditMs + Math.max(0, nowMs - lastMs));
      lastMs = nowMs;
      if (creditMs < costMs) {
        leftOut++;
        return -1;
      }
      creditMs -= costMs;
      long before = leftOut;
      leftOut = 0;
      return before;
    }
  }
}
