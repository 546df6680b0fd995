/**
 * Implements the contracts: {@code storage} with BookKeeper, {@code metadata} with ZooKeeper, and
 * {@code net} with Netty.
 */
package dev.magpie.server.engine;
