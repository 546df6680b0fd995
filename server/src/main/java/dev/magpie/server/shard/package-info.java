/** A group of shards as a function of its log: retries, windows, seals and replay. */
package dev.magpie.server.shard;
