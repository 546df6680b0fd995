/**
 * A node's side of ZooKeeper: it implements the interfaces of {@code cluster}.
 * docs/design/metadata.md has the design.
 *
 * <p>Begin with {@link Metadata#join}. {@link Store} makes every request, and {@link ViewWatcher}
 * keeps the view fresh.
 */
package dev.magpie.server.engine.metadata;
