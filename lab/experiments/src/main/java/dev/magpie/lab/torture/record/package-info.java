/** Sends to a cluster and reads from it, and writes down all that happens. */
package dev.magpie.lab.torture.record;
