/** Moves the logs that Magpie 0.3 kept in an external BookKeeper into the cluster's own storage. */
package dev.magpie.server.node.migrate;
