package dev.magpie.server.security;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.runtime.Threads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tokens that this node accepts now. It follows their file, on a thread of its own. */
public final class Tokens implements AutoCloseable {
  /** Leave to do one kind of thing, for as long as the token that earned it is listed. */
  public interface Pass {
    boolean isValid();
  }

  private static final Logger LOG = LoggerFactory.getLogger(Tokens.class);
  private static final long POLL_MS = 500;

  private final Path file;
  private final ScheduledExecutorService thread = Threads.scheduler("tokens");
  // Looked up by hash, so the time that it takes says nothing about any token.
  private volatile Map<String, Set<Scope>> scopesByHash;
  private String lastRead;
  private String lastUsed;
  private String complaint = "";

  public Tokens(Path file) throws IOException {
    this.file = file;
    lastRead = Files.readString(file);
    lastUsed = lastRead;
    scopesByHash = index(lastRead);
    thread.scheduleWithFixedDelay(this::poll, POLL_MS, POLL_MS, MILLISECONDS);
  }

  /** Throws a {@link Refusal} unless the token is listed with this scope. */
  public Pass check(@Nullable String token, Scope scope) {
    if (token == null) {
      throw new Refusal(Refusal.UNAUTHORIZED, null, "this needs a token with the scope " + scope);
    }
    String hash = TokenFile.hashOf(token);
    Set<Scope> scopes = scopesByHash.get(hash);
    if (scopes == null) {
      throw new Refusal(Refusal.UNAUTHORIZED, null, "the token is unknown or revoked");
    }
    if (!scopes.contains(scope)) {
      throw new Refusal(Refusal.FORBIDDEN, null, "the token lacks the scope " + scope);
    }
    return () -> scopesByHash.getOrDefault(hash, Set.of()).contains(scope);
  }

  private void poll() {
    try {
      String text = Files.readString(file);
      // Only once it reads the same twice: a file that is half written would lock callers out.
      if (text.equals(lastRead) && !text.equals(lastUsed)) {
        scopesByHash = index(text);
        lastUsed = text;
        LOG.info("{} has changed; tokens accepted now: {}", file, scopesByHash.size());
      }
      lastRead = text;
      complaint = "";
    } catch (IOException | RuntimeException bad) {
      if (!complaint.equals(bad.toString())) {
        complaint = bad.toString();
        LOG.warn("The tokens stay as they were, because their file cannot be used: {}", complaint);
      }
    }
  }

  private Map<String, Set<Scope>> index(String text) {
    return TokenFile.parse(file, text).stream()
        .collect(
            toUnmodifiableMap(
                TokenFile.Entry::sha256, TokenFile.Entry::scopes, (first, again) -> first));
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
