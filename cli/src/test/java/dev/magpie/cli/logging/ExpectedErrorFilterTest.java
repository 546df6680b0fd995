package dev.magpie.cli.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.spi.FilterReply;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.channels.ClosedByInterruptException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class ExpectedErrorFilterTest {
  private static final String JOURNAL = "org.apache.bookkeeper.bookie.Journal";
  private static final String LEADER = "org.apache.zookeeper.server.quorum.LearnerHandler";

  @Test
  void anEngineThatInterruptsItsOwnThreadAtAStopLogsNoError() {
    assertThat(shows(JOURNAL, new ClosedByInterruptException())).isFalse();
    assertThat(shows(JOURNAL, new IOException("sync", new ClosedByInterruptException()))).isFalse();
    assertThat(shows(LEADER, new InterruptedException())).isFalse();
  }

  @Test
  void aFailingDiskStillShowsThroughTheSameLoggers() {
    assertThat(shows(JOURNAL, new IOException("Input/output error"))).isTrue();
    assertThat(shows(LEADER, new SyncFailedException("sync failed"))).isTrue();
  }

  @Test
  void aVoterThatHangsUpOnAnArrivingClientLogsNoError() {
    String port = "org.apache.zookeeper.server.NettyServerCnxnFactory";
    assertThat(shows(port, "Unexpected remote address /127.0.0.1 when removing cnxn", null))
        .isFalse();
    assertThat(shows(port, "channelRead() on a closed or closing NettyServerCnxn", null)).isFalse();
    assertThat(shows(port, "Unsuccessful handshake with session 0x0", null)).isTrue();
  }

  private static boolean shows(String name, Throwable failure) {
    return shows(name, "", failure);
  }

  private static boolean shows(String name, String message, @Nullable Throwable failure) {
    Logger logger = (Logger) LoggerFactory.getLogger(name);
    logger.setLevel(Level.ERROR);
    LoggingEvent event =
        new LoggingEvent(name, logger, Level.ERROR, message, failure, new Object[0]);
    return new ExpectedErrorFilter().decide(event) != FilterReply.DENY;
  }
}
