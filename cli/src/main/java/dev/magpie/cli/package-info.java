/** The magpie command. */
package dev.magpie.cli;
