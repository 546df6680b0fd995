/**
 * A Magpie node. docs/design/architecture.md draws it.
 *
 * <ul>
 *   <li>An event's way: {@code api}, {@code ingest}, {@code shard}, {@code fold}, {@code baseline},
 *       {@code publish}, and for ranges {@code rollup}.
 *   <li>A log's way to another node: {@code placement}, {@code takeover}, then {@code shard} or
 *       {@code publish} again.
 *   <li>All that those see of the world, through {@link Context}: {@code cluster}, {@code log},
 *       {@code runtime} and {@code time}.
 *   <li>The world itself, which the simulation replaces: {@code metadata}, {@code net}, and the
 *       disks and sockets under {@code storage}.
 *   <li>Beside the way: {@code config}, {@code security}, {@code metrics} and {@code otlp}.
 * </ul>
 *
 * <p>{@code node} puts them together, and is the place to begin.
 */
package dev.magpie.server;
