/**
 * Calls a cluster over HTTP, as any outside program would. It serves Magpie's own commands, bridge
 * and checks, and may change in any release.
 */
package dev.magpie.client.http;
