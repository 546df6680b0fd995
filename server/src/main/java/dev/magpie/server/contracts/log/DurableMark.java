package dev.magpie.server.contracts.log;

/**
 * A writer's word on how far its log is durable.
 *
 * @param writer tells this writer from the log's others
 * @param end the entries below this index are
 * @param segment names where the writer was putting entries
 */
public record DurableMark(long writer, long end, long segment) {}
