package dev.magpie.server.history.views;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.ViewDefinition;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.contracts.runtime.SharedQuestion;
import dev.magpie.summary.view.View;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The views and objectives that users have defined, in one record at the voters. Thread-safe. */
public final class ViewCatalog {
  private static final String NAME = "views";
  private static final int MAX_BYTES = 900_000;

  private static final long READ_PAUSE_MS = 20;
  private static final long READ_PATIENCE_MS = 500;
  private static final long CONFIRM_PATIENCE_MS = 2500;

  /** A view has one summary. An objective has that of all traffic, and then its merchants'. */
  public record Defined(ViewDefinition definition, List<View> views) {
    public static Defined of(ViewDefinition it) {
      try {
        return new Defined(
            it,
            it.objective() == null
                ? List.of(View.of(it.by(), it.where(), it.merchants()))
                : View.objectives(it.where(), it.objective().underUs(), it.merchants()));
      } catch (IllegalArgumentException fault) {
        throw new Refusal(Refusal.INVALID, null, String.valueOf(fault.getMessage()));
      }
    }
  }

  private final Documents documents;
  private final Loop loop;
  private final SharedQuestion<List<Defined>> latest;
  private volatile List<Defined> known = List.of();
  private volatile List<View> knownViews = viewsOf(List.of());
  private volatile boolean hasRead;
  private int knownVersion = Documents.ABSENT;

  ViewCatalog(Documents documents, Loop loop) {
    this.documents = documents;
    this.loop = loop;
    this.latest =
        new SharedQuestion<>(
            loop,
            READ_PAUSE_MS,
            () -> documents.readLatest(NAME).thenApplyAsync(this::learn, loop));
  }

  /** The built-in view, and then those of these definitions. */
  public static List<View> viewsOf(List<Defined> all) {
    return Stream.concat(Stream.of(View.LABELS), all.stream().flatMap(one -> one.views.stream()))
        .distinct()
        .toList();
  }

  /** With every change that was confirmed before the call; without voters, as last seen here. */
  public CompletableFuture<List<Defined>> list() {
    if (!hasRead) {
      return Retry.refusing(latest());
    }
    CompletableFuture<List<Defined>> answer = latest().exceptionally(failure -> known);
    loop.schedule(READ_PATIENCE_MS, () -> answer.complete(known));
    return answer;
  }

  /** The same, but without voters it refuses with 503. */
  public CompletableFuture<List<Defined>> confirmed() {
    CompletableFuture<List<Defined>> answer = Retry.refusing(latest());
    loop.schedule(
        CONFIRM_PATIENCE_MS,
        () ->
            answer.completeExceptionally(
                Refusal.unavailable("the voters do not confirm the definitions")));
    return answer;
  }

  /** The same, for as long as the voters take. */
  CompletableFuture<List<Defined>> latest() {
    return latest.ask();
  }

  /** Without a vote, so it may lag. */
  CompletableFuture<List<Defined>> cached() {
    return documents.readCached(NAME).thenApplyAsync(this::learn, loop);
  }

  /** From memory. The publisher and the owners of groups keep up once views have begun. */
  public List<Defined> known() {
    return known;
  }

  List<View> knownViews() {
    return knownViews;
  }

  /** Those of the views with these ids that are still defined. */
  CompletableFuture<List<View>> find(List<Long> ids) {
    // So an owner also learns that a view was removed, which no question names.
    cached();
    boolean knowsAll = Lists.transform(knownViews, View::id).containsAll(ids);
    return (knowsAll ? completedFuture(known) : latest())
        .thenApply(all -> viewsOf(all).stream().filter(view -> ids.contains(view.id())).toList());
  }

  private List<Defined> learn(Documents.Document stored) {
    if (stored.version() > knownVersion) {
      known = StoredDefinitions.in(stored).withFormer().map(Defined::of).toList();
      knownViews = viewsOf(known);
      knownVersion = stored.version();
    }
    hasRead = true;
    return known;
  }

  /**
   * Defines it from {@link ViewDefinition#fromWindow} on, in the place of any with its name. If
   * that one, or any former objective of that name, counts the same events, the earlier first
   * window stays.
   */
  public CompletableFuture<List<Defined>> put(ViewDefinition wanted) {
    // A bad definition is refused here, and not on the loop.
    Defined.of(wanted);
    return change(all -> all.put(wanted));
  }

  /**
   * Like {@link #put}, from the first window that is sure to be folded with it. That is known only
   * once the definition is written, so a second write states it.
   *
   * @param current gives a window that has no result yet
   */
  CompletableFuture<List<Defined>> putFromNow(ViewDefinition wanted, LongSupplier current) {
    Defined.of(wanted);
    return change(all -> all.propose(wanted.from(current.getAsLong())))
        .thenCompose(written -> change(all -> all.settle(wanted, current.getAsLong())));
  }

  /** What is stored of it stays, and is found again if the same is defined later. */
  public CompletableFuture<List<Defined>> remove(String name, boolean isObjective) {
    return change(
        all -> {
          if (all.remove(name, isObjective).isEmpty()) {
            String kind = isObjective ? "objective" : "view";
            throw new Refusal(Refusal.NOT_FOUND, null, "no " + kind + " has that name");
          }
        });
  }

  private CompletableFuture<List<Defined>> change(Consumer<StoredDefinitions> how) {
    return Retry.refusing(
        documents
            .readLatest(NAME)
            .thenComposeAsync(
                stored ->
                    documents
                        .write(NAME, changed(stored, how), stored.version())
                        .thenCompose(written -> written ? latest.ask() : change(how)),
                loop));
  }

  private static byte[] changed(Documents.Document stored, Consumer<StoredDefinitions> how) {
    StoredDefinitions all = StoredDefinitions.in(stored);
    how.accept(all);

    byte[] bytes = Json.toBytes(new ViewDefinition.All(all.views()));
    if (all.views().size() > ViewDefinition.MAX_COUNT || bytes.length > MAX_BYTES) {
      throw Refusal.conflict(
          "a cluster keeps at most %d views and objectives, of %d bytes together; remove one"
              .formatted(ViewDefinition.MAX_COUNT, MAX_BYTES));
    }
    return Json.toBytes(all);
  }
}
