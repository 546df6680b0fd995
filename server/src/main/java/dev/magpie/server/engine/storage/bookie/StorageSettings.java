package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.contracts.log.StorageEngine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * How a node holds its copies of logs.
 *
 * @param host the address to listen on
 * @param maxStoredBytes above this it reports that it has no room; {@code Long.MAX_VALUE} for no
 *     cap
 * @param replaceAfter how long another node must be away before this one takes on its copies
 * @param longLivedLogs the names of those that do not expire with the events
 * @param nanoTime the clock by which it notices that it was paused or cut off
 */
public record StorageSettings(
    Path directory,
    String host,
    int port,
    long maxStoredBytes,
    Duration replaceAfter,
    StorageEngine engine,
    Set<String> longLivedLogs,
    LongSupplier nanoTime) {
  public StorageSettings(
      Path directory, String host, int port, long maxStoredBytes, Duration replaceAfter) {
    this(
        directory,
        host,
        port,
        maxStoredBytes,
        replaceAfter,
        StorageEngine.DIRECT,
        Set.of(),
        System::nanoTime);
  }
}
