/** Turns each window into one result, for good, and brings it to every node. */
package dev.magpie.server.publish;
