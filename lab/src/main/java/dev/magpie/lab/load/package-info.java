/** Sends traffic to a cluster through the real client, at a pace that the cluster cannot slow. */
package dev.magpie.lab.load;
