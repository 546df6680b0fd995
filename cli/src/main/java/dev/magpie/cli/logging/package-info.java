/** How log lines are written, and rationed. logback.xml names these classes. */
package dev.magpie.cli.logging;
