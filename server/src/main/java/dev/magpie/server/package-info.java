/**
 * A Magpie node. Each package uses only those after it, and docs/design/architecture.md has the
 * map.
 *
 * <ol>
 *   <li>{@code node} puts the others together, and is the place to begin.
 *   <li>{@code api} serves clients.
 *   <li>{@code ingest} carries each batch to the owners of its groups.
 *   <li>{@code history} answers questions about the past.
 *   <li>{@code result} merges the groups' parts of a window, and publishes the result.
 *   <li>{@code group} saves batches, and summarises and closes windows.
 *   <li>{@code retention} says when data expires, and {@code legacy} reads old formats.
 *   <li>{@code failover} keeps an owner for each log.
 *   <li>{@code contracts} and {@code clock} are all that those from {@code ingest} on see of the
 *       world, through {@link Context}.
 * </ol>
 *
 * <p>Beside them, {@code engine} implements the contracts, with {@code config} and {@code
 * security}.
 */
package dev.magpie.server;
