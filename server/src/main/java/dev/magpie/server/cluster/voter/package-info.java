/**
 * The embedded ZooKeeper server, guarded against a disk that has gone back in time.
 * docs/metadata.md gives the argument.
 */
package dev.magpie.server.cluster.voter;
