/**
 * What a node knows of the others: members, the logs' owners, regions and small shared documents.
 * There are only values and interfaces here; {@code metadata} keeps them in ZooKeeper.
 *
 * <p>Begin with {@link Directory}, and the {@link ClusterView} that it gives.
 */
package dev.magpie.server.contracts.cluster;
