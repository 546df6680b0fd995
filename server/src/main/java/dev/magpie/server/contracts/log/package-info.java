/**
 * What protocol logic may expect of a replicated, fenced, append-only log. {@code storage} keeps
 * these promises with BookKeeper.
 *
 * <p>Begin with {@link LogStore}.
 */
package dev.magpie.server.contracts.log;
