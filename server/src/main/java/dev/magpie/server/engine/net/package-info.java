/**
 * Requests between nodes over TCP, and the threads that all of a node's own sockets share.
 *
 * <p>Begin with {@link NettyPeers}. A {@link PeerLink} is the asking end of a connection, and a
 * {@link PeerResponder} the answering one.
 */
package dev.magpie.server.engine.net;
