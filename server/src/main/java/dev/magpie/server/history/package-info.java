/**
 * Answers questions about the past. {@code rollup} serves ranges from stored summaries, {@code
 * query} scans saved events with a filter, {@code replay} reads those events from the groups' logs,
 * and {@code restore} loads a backup. Begin with {@code rollup}.
 */
package dev.magpie.server.history;
