/**
 * What the metadata store holds about the logs: their segments, the counter of ledger ids, and the
 * nodes that are given up.
 *
 * <p>Begin with {@link Manifest}.
 */
package dev.magpie.server.engine.storage.manifest;
