package dev.magpie.server.storage.bookie;

import java.nio.file.Path;
import java.time.Duration;

/**
 * How a node holds its copies of logs.
 *
 * @param host the address to listen on
 * @param maxStoredBytes above this it reports that it has no room; {@code Long.MAX_VALUE} for no
 *     cap
 * @param replaceAfter how long another node must be away before this one takes on its copies
 */
public record StorageSettings(
    Path directory, String host, int port, long maxStoredBytes, Duration replaceAfter) {}
