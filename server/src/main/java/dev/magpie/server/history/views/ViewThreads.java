package dev.magpie.server.history.views;

import java.util.concurrent.Executor;

/**
 * The threads that make and fold the views of windows. Each lane has so many of its own, so that
 * neither a reader nor the other lane holds it up.
 */
public record ViewThreads(Executor prompt, Executor declared, int count) {}
