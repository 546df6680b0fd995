/** Load, exact checks, fault runs and benchmarks. */
package dev.magpie.lab;
