/** Reads a cluster over HTTP, as any outside program would. */
package dev.magpie.lab.http;
