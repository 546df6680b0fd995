/** A client's counts as Micrometer metrics. */
package dev.magpie.client.micrometer;
