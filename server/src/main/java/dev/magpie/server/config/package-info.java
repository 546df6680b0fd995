/** A node's configuration file. */
package dev.magpie.server.config;
