/**
 * Feeds a Kafka topic into a cluster, exactly once. A batch's name and its range of offsets are
 * committed to Kafka before it is sent, so whoever sends it again sends the same.
 */
package dev.magpie.bridge;
