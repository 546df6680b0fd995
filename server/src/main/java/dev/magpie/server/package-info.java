/**
 * A Magpie node. Each package uses only those below it, and docs/design/architecture.md has the
 * map.
 *
 * <ol>
 *   <li>{@code node} puts the others together, and is the place to begin.
 *   <li>{@code api} serves clients.
 *   <li>{@code pipeline} turns events into results.
 *   <li>{@code failover} keeps an owner for each log.
 *   <li>{@code contracts} is all that the last two see of the world, through {@link Context}.
 * </ol>
 *
 * <p>Beside them, {@code engine} implements the contracts, with {@code config} and {@code
 * security}.
 */
package dev.magpie.server;
