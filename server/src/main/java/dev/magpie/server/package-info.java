/** A Magpie node, with a package for each stop on an event's way. */
package dev.magpie.server;
