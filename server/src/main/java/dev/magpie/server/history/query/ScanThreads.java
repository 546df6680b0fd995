package dev.magpie.server.history.query;

import java.util.concurrent.Executor;

/** The threads that scan and fold for queries. Nothing else may wait for them. */
public record ScanThreads(Executor executor, int count) {}
