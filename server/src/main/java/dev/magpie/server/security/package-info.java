/** Certificates, tokens, and the checks at the door of every port. */
package dev.magpie.server.security;
