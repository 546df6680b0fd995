/** What all nodes agree on: settings, members, owners and regions. */
package dev.magpie.server.cluster;
