package dev.magpie.protocol;

/**
 * How far a node is from being needed no more.
 *
 * @param drained nothing depends on it or will, so it may be switched off and its disk erased
 * @param logs how many it still owns
 * @param segments how many still count on its copy
 * @param voter whether it still votes on metadata, or the heir of its seat has yet to catch up
 */
public record DrainStatus(
    String node, boolean draining, boolean drained, int logs, int segments, boolean voter) {}
