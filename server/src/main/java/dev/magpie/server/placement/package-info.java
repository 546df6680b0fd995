/** Who writes which log: standbys, takeover and rebalancing. */
package dev.magpie.server.placement;
