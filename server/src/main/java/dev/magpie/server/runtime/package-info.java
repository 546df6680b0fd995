/**
 * What protocol logic needs from the world, so that a simulation can supply it: threads, time and
 * messages.
 */
package dev.magpie.server.runtime;
