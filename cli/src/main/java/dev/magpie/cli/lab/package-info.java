/** The commands that try Magpie out: on generated load, under faults, or on a file. */
package dev.magpie.cli.lab;
