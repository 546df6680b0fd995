package dev.magpie.server.result.fold;

import static java.util.Objects.requireNonNull;

import dev.magpie.server.group.window.WindowPart;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The parts that one request awaits of this node's groups. Each is first a draft, while its seal is
 * being written. Nothing that is made of drafts may leave the node unless {@link #draftsHold}.
 */
final class OwnParts {
  private final Map<Integer, CompletableFuture<WindowPart>> drafts = new LinkedHashMap<>();
  private final Map<Integer, CompletableFuture<WindowPart>> sealed = new LinkedHashMap<>();

  /** {@code ask} gives the sealed part. If it shows no draft before, that part is its own draft. */
  void add(int group, Function<Consumer<WindowPart>, CompletableFuture<WindowPart>> ask) {
    CompletableFuture<WindowPart> draft = new CompletableFuture<>();
    drafts.put(group, draft);
    sealed.put(
        group,
        ask.apply(draft::complete)
            .thenApply(
                part -> {
                  draft.complete(part);
                  return part;
                }));
  }

  Map<Integer, CompletableFuture<WindowPart>> drafts() {
    return drafts;
  }

  Map<Integer, CompletableFuture<WindowPart>> sealed() {
    return sealed;
  }

  /** Whether every group has a durable seal, and has given the very part that it drafted. */
  boolean draftsHold() {
    return sealed.entrySet().stream()
        .allMatch(one -> isSame(one.getValue(), requireNonNull(drafts.get(one.getKey()))));
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isSame(
      CompletableFuture<WindowPart> part, CompletableFuture<WindowPart> draft) {
    return part.isDone() && !part.isCompletedExceptionally() && part.join() == draft.join();
  }
}
