package dev.magpie.peer.wire;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/**
 * What the senders, the jobs and the reader agree on.
 *
 * <pre>
 * single = merchant region latency                     the record's timestamp is the event's
 * batch  = regionCount region* event*                  the record's timestamp is the newest event's
 * event  = merchant regionIndex timeStep latency       the first step counts from zero
 * </pre>
 *
 * A number takes seven bits a byte, and a name has its length in front.
 */
public final class Wire {
  public static final String EVENTS_TOPIC = "events";
  public static final String RESULTS_TOPIC = "results";
  public static final long WINDOW_MS = 10_000;
  public static final long GRACE_MS = 500;

  private Wire() {}

  /** The settings of one kind of Kafka client, from {@code NAME.properties} in the folder. */
  public static Properties settings(Path folder, String name) throws IOException {
    Properties settings = new Properties();
    try (Reader file = Files.newBufferedReader(folder.resolve(name + ".properties"))) {
      settings.load(file);
    }
    return settings;
  }
}
