/** Options that several commands share. */
package dev.magpie.cli.options;
