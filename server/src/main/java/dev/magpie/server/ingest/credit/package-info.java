/**
 * Flow control: when a node takes a sender's request, and whose it takes first. Begin with {@link
 * dev.magpie.server.ingest.credit.Credits}.
 */
package dev.magpie.server.ingest.credit;
