/** A node's side of the metadata store, embedded or external. docs/metadata.md has the layout. */
package dev.magpie.server.cluster.store;
