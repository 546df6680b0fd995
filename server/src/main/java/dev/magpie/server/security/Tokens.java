package dev.magpie.server.security;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.TextFiles;
import dev.magpie.server.contracts.runtime.Threads;
import dev.magpie.server.security.AuditLog.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tokens that this node accepts now. It follows their file, on a thread of its own. */
public final class Tokens implements AutoCloseable {
  /** Leave to do one kind of thing, for as long as the token that earned it is listed. */
  public interface Pass {
    boolean isValid();

    /** As the file has it now, or as it was at first if the token has since been revoked. */
    Grant grant();
  }

  private record Listed(Set<Scope> scopes, Grant grant) {}

  private static final Logger LOG = LoggerFactory.getLogger(Tokens.class);
  private static final String RELOAD = "reload tokens";
  private static final long POLL_MS = 500;
  private static final int AUDIENCE_DIGITS = 16;

  private final Path file;
  private final AuditLog audit;
  private final ScheduledExecutorService thread = Threads.scheduler("tokens");
  // Looked up by hash, so the time that it takes says nothing about any token.
  private volatile Map<String, Listed> byHash = Map.of();
  private String lastRead;
  private String lastUsed;
  private String complaint = "";

  public Tokens(Path file, AuditLog audit) throws IOException {
    this.audit = audit;
    audit.declare(RELOAD);
    this.file = file;
    lastRead = TextFiles.read(file);
    lastUsed = lastRead;
    byHash = index(lastRead);
    thread.scheduleWithFixedDelay(this::poll, POLL_MS, POLL_MS, MILLISECONDS);
  }

  /** Throws a {@link Refusal} unless the token is listed with this scope. */
  public Pass check(@Nullable String token, Scope scope) {
    if (token == null) {
      throw new Refusal(Refusal.UNAUTHORIZED, null, "this needs a token with the scope " + scope);
    }
    String hash = TokenFile.hashOf(token);
    Listed listed = byHash.get(hash);
    if (listed == null) {
      throw new Refusal(Refusal.UNAUTHORIZED, null, "the token is unknown or revoked");
    }
    if (!listed.scopes.contains(scope)) {
      throw new Refusal(Refusal.FORBIDDEN, null, "the token lacks the scope " + scope);
    }
    return new Pass() {
      @Override
      public boolean isValid() {
        Listed now = byHash.get(hash);
        return now != null && now.scopes.contains(scope);
      }

      @Override
      public Grant grant() {
        return byHash.getOrDefault(hash, listed).grant;
      }
    };
  }

  private void poll() {
    try {
      String text = TextFiles.read(file);
      // Only once it reads the same twice: a file that is half written would lock callers out.
      if (text.equals(lastRead) && !text.equals(lastUsed)) {
        byHash = index(text);
        String change =
            "added or changed "
                + namesOnlyIn(text, lastUsed)
                + ", revoked or changed "
                + namesOnlyIn(lastUsed, text);
        lastUsed = text;
        audit.ended(RELOAD, "The file " + file, RELOAD, Outcome.DONE, change);
      }
      lastRead = text;
      complaint = "";
    } catch (IOException | RuntimeException bad) {
      if (!complaint.equals(bad.toString())) {
        complaint = bad.toString();
        LOG.warn("The tokens stay as they were, because their file cannot be used: {}", complaint);
        audit.ended(RELOAD, "The file " + file, RELOAD, Outcome.REFUSED, "it cannot be used");
      }
    }
  }

  private List<String> namesOnlyIn(String text, String other) {
    Set<TokenFile.Entry> others = Set.copyOf(TokenFile.parse(file, other));
    return TokenFile.parse(file, text).stream()
        .filter(entry -> !others.contains(entry))
        .map(TokenFile.Entry::name)
        .toList();
  }

  private Map<String, Listed> index(String text) {
    List<TokenFile.Entry> entries = TokenFile.parse(file, text);
    // A lone star lets its token use any name, and takes none away from the others.
    SourceNames reserved =
        new SourceNames(
            entries.stream()
                .flatMap(entry -> entry.sources().stream())
                .filter(pattern -> !pattern.equals(SourceNames.ANY))
                .toList());
    int senders =
        (int)
            Math.max(
                1, entries.stream().filter(entry -> entry.scopes().contains(Scope.INGEST)).count());
    Map<String, Listed> index = new HashMap<>();
    for (TokenFile.Entry entry : entries) {
      Predicate<String> sources =
          entry.sources().isEmpty()
              ? source -> !reserved.contains(source)
              : new SourceNames(entry.sources())::contains;
      Listed earlier = byHash.get(entry.sha256());
      Grant grant =
          new Grant(
              entry.name(),
              entry.limits().among(senders).withAudience(audienceOf(entry)),
              sources,
              entry.scopes().contains(Scope.REPLAY),
              earlier == null ? null : earlier.grant);
      index.putIfAbsent(entry.sha256(), new Listed(entry.scopes(), grant));
    }
    return index;
  }

  /** It goes into the logs, so it is hashed once more. */
  private static String audienceOf(TokenFile.Entry entry) {
    return TokenFile.hashOf("audience " + entry.sha256()).substring(0, AUDIENCE_DIGITS);
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
