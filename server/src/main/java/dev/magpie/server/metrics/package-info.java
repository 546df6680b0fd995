/** What a node tells Prometheus: the latest answer, and how the node itself is doing. */
package dev.magpie.server.metrics;
