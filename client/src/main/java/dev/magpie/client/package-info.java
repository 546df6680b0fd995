/** What an API server embeds to send its events. */
package dev.magpie.client;
