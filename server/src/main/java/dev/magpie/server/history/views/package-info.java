/**
 * Views, which split events by label: their definitions, their fold after each result, and their
 * history. Begin with {@link dev.magpie.server.history.views.Views}.
 */
package dev.magpie.server.history.views;
