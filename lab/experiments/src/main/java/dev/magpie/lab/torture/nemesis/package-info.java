/** Does harm to a local cluster, by a seeded schedule. */
package dev.magpie.lab.torture.nemesis;
