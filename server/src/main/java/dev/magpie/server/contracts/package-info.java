/**
 * What the pipeline and the failover need of the world: logs, the state of the cluster, messages
 * and time. The simulation replaces what lies behind these.
 */
package dev.magpie.server.contracts;
