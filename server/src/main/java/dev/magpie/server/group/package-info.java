/**
 * A group of shards: a deterministic function of its log, from saved batches to the parts of
 * windows. Begin with {@code owner}. Each package uses only those after it:
 *
 * <ol>
 *   <li>{@code owner} runs a group for one term, and saves its batches.
 *   <li>{@code closing} decides when a window closes, and writes its seal.
 *   <li>{@code lists} makes the lists of frequent names, and ships them to senders.
 *   <li>{@code state} is what the log implies, and replays it.
 *   <li>{@code window} summarises the events of one window.
 *   <li>{@code senders} knows how far each sender has come.
 *   <li>{@code spans} recognises OpenTelemetry spans that are sent again.
 *   <li>{@code retry} recognises batches that are sent again.
 *   <li>{@code entry} has the bytes of the log.
 * </ol>
 */
package dev.magpie.server.group;
