/** Clusters of real node processes on one machine. */
package dev.magpie.lab.local;
