/**
 * Reads saved events back from the groups' logs, on any node.
 *
 * <p>Begin with {@link Replays}. Queries use its {@link EventSelection} too.
 */
package dev.magpie.server.history.replay;
