/** A time of day that one wrong clock cannot move. */
package dev.magpie.server.time;
