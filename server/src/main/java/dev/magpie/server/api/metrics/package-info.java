/**
 * What a node tells Prometheus: the latest answer, and how the node itself is doing.
 *
 * <p>Begin with {@link Page}, to which the others write.
 */
package dev.magpie.server.api.metrics;
