package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.contracts.runtime.DiskCalls;
import dev.magpie.server.contracts.runtime.Loop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Where {@link Repair} runs. Its state belongs to the loop, and only the workers touch the disk.
 */
record RepairThreads(Loop loop, Executor workers) {
  interface DiskCall<T> {
    T run() throws IOException;
  }

  interface DiskTask {
    void run() throws IOException;
  }

  /** Takes the next step on the loop. */
  <T, U> CompletableFuture<U> then(
      CompletableFuture<T> future, Function<T, CompletableFuture<U>> step) {
    return future.thenComposeAsync(step, loop);
  }

  CompletableFuture<Void> runOnDisk(DiskTask task) {
    return onDisk(
            () -> {
              task.run();
              return task;
            })
        .thenAccept(done -> {});
  }

  <T> CompletableFuture<T> onDisk(DiskCall<T> call) {
    return CompletableFuture.supplyAsync(
        () -> {
          DiskCalls.Call timed = DiskCalls.begin("storage");
          try {
            return call.run();
          } catch (IOException e) {
            throw new CompletionException(e);
          } finally {
            timed.end();
          }
        },
        workers);
  }
}
