/** Load, exact checks and local clusters. */
package dev.magpie.lab;
