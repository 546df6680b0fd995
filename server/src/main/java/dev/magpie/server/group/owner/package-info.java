/**
 * Runs the groups that this node owns, and saves their batches.
 *
 * <p>Begin with {@link Groups}, which starts a {@link GroupOwner} for each term. A batch waits in
 * an {@link Inbox} for the {@link BatchSaver}, which asks whether it is a retry, appends it to the
 * log, and answers once that is durable. A batch of spans first passes the {@link SpanStage}.
 */
package dev.magpie.server.group.owner;
