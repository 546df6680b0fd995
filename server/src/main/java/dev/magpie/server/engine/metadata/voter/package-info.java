/**
 * The embedded ZooKeeper server, guarded against a disk that has gone back in time.
 * docs/design/metadata.md gives the argument.
 *
 * <p>Begin with {@link Voter}, which runs a {@link GuardedPeer} under the rules of {@link Guard}.
 * {@link SeatKeeper} starts and stops it as seats pass between nodes.
 */
package dev.magpie.server.engine.metadata.voter;
