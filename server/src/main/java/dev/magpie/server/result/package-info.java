/**
 * Turns the groups' parts of a window into one published result. {@code fold} gathers and merges
 * the parts, {@code baseline} compares the window with the usual traffic, and {@code publish}
 * stores the result and brings it to every node. Begin with {@code publish}, which drives the other
 * two.
 */
package dev.magpie.server.result;
