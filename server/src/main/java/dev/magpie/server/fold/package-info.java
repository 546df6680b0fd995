/** Gathers and merges the groups' parts of a window. */
package dev.magpie.server.fold;
