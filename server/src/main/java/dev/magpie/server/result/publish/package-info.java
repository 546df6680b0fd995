/**
 * Turns each window into one result, for good, and brings it to every node.
 *
 * <p>Begin with {@link Publisher}, which writes the results log. Every node follows it with a
 * {@link ResultFeed}.
 */
package dev.magpie.server.result.publish;
