package dev.magpie.server.group.closing;

/** An owner's answer to a request that only tells it something. */
public record Noted() {}
