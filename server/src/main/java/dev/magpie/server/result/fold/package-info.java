/**
 * Gathers and merges the groups' parts of a window.
 *
 * <p>Begin with {@link WindowCollector}, the root, which asks each owner's {@link NodeFold}. A
 * {@link Hedge} asks standbys for late parts, and a {@link SecondRound} narrows uncertain counts.
 */
package dev.magpie.server.result.fold;
