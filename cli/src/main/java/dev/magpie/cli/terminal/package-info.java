/** Text for a person: colour, tables and signs of progress. */
package dev.magpie.cli.terminal;
