/**
 * This node's own copies of logs, on a disk that is not trusted to remember. Only a node with the
 * role storage runs it.
 *
 * <p>Begin with {@link StorageNode}, which keeps a {@link GuardedBookie} and its {@link Repair}
 * running. The bookie keeps its entries in a {@link LedgerStore}, whose journal writes the {@link
 * SharedFiles}.
 */
package dev.magpie.server.engine.storage.bookie;
