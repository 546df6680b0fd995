/**
 * What the protocol logic needs of the world: logs in {@code log}, the state of the cluster in
 * {@code cluster}, and threads and messages in {@code runtime}. The simulation replaces what lies
 * behind these.
 */
package dev.magpie.server.contracts;
