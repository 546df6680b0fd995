package dev.magpie.cli.logging;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.magpie.cli.terminal.Terminal;
import dev.magpie.protocol.Credentials;
import dev.magpie.protocol.Json;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Writes a log's lines by the pattern for a person, and as JSON for anything else. */
public final class LogEncoder extends PatternLayoutEncoder {
  private static final String FORMAT = "MAGPIE_LOG_FORMAT";
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private static volatile @Nullable String node;

  public static boolean writesJson() {
    String format = System.getProperty(FORMAT, System.getenv(FORMAT));
    return "json".equals(format) || (!"text".equals(format) && !Terminal.ERR.isWatched());
  }

  /** From now on, each JSON line names this node. */
  public static void speakFor(String id) {
    node = id;
  }

  @Override
  public byte[] encode(ILoggingEvent event) {
    String line = writesJson() ? toJson(event) + "\n" : getLayout().doLayout(event);
    return Credentials.withoutTokens(line).getBytes(UTF_8);
  }

  private static ObjectNode toJson(ILoggingEvent event) {
    ObjectNode line = Json.MAPPER.createObjectNode();
    line.put("time", TIME.format(Instant.ofEpochMilli(event.getTimeStamp())));
    line.put("level", event.getLevel().toString());
    if (node != null) {
      line.put("node", node);
    }
    line.put("logger", event.getLoggerName()).put("message", event.getFormattedMessage());
    if (event.getArgumentArray() != null && event.getArgumentArray().length > 0) {
      ArrayNode values = line.put("template", event.getMessage()).putArray("values");
      for (Object value : event.getArgumentArray()) {
        if (value instanceof Long || value instanceof Integer) {
          values.add(((Number) value).longValue());
        } else {
          values.add(String.valueOf(value));
        }
      }
    }
    if (!event.getMDCPropertyMap().isEmpty()) {
      event.getMDCPropertyMap().forEach(line.putObject("context")::put);
    }
    if (event.getThrowableProxy() != null) {
      line.put("stack", ThrowableProxyUtil.asString(event.getThrowableProxy()));
    }
    return line;
  }
}
