package dev.magpie.client;

import java.util.List;

/** What {@link MagpieClient.Builder} collected. */
record Settings(
    String source,
    String session,
    List<String> urls,
    boolean discover,
    long batchIntervalMs,
    long minTimeoutMs,
    BatchListener listener) {}
