package dev.magpie.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@link MagpieClient.Builder} collected. */
record Settings(
    String source,
    String session,
    List<String> urls,
    @Nullable String clusterId,
    boolean discover,
    long batchIntervalMs,
    long minTimeoutMs,
    BatchListener listener) {}
