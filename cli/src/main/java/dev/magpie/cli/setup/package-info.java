/** The commands that make a cluster and its secrets. */
package dev.magpie.cli.setup;
