/**
 * The bookies as their callers see them: which there are, how each is doing, and how to fence them
 * and find a ledger's end.
 *
 * <p>Begin with {@link Fleet}. {@link Bookies} makes the requests, and {@link Recovery} is the
 * heart of a takeover.
 */
package dev.magpie.server.engine.storage.fleet;
