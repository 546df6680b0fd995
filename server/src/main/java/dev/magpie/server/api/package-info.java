/** The port that clients and readers talk to. */
package dev.magpie.server.api;
