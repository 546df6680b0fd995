/** The commands that change a running cluster. */
package dev.magpie.cli.admin;
