/** Measures freshness and cost under load, and checks every answer as it goes. */
package dev.magpie.lab.bench;
