package dev.magpie.server.pipeline.shard;

/** An owner's answer to a request that only tells it something. */
public record Noted() {}
