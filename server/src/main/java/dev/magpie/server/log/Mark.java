package dev.magpie.server.log;

/**
 * A writer's word on how far its log is durable.
 *
 * @param end the entries below this index are
 * @param segment names where the writer was putting entries
 */
public record Mark(long end, long segment) {}
