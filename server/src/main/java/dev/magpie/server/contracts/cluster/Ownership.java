package dev.magpie.server.contracts.cluster;

/** Who should be writing a log. The epoch starts at 1 and rises with each claim. */
public record Ownership(String owner, long epoch) {}
