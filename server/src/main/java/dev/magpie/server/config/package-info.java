/**
 * A node's configuration file, and the inventory from which a whole cluster's files are made.
 *
 * <p>Begin with {@link NodeConfig}. The keys and their defaults are in {@link ConfigReader}.
 */
package dev.magpie.server.config;
