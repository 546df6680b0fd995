/** The commands that show or check a cluster's state and answers. */
package dev.magpie.cli.read;
