/** Puts the parts together into one process. */
package dev.magpie.server.node;
