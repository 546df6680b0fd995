package dev.magpie.server.group.retry;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Utf8;
import dev.magpie.server.group.retry.Account.Source;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One group's {@link Account}s, and what their sessions are charged. Not thread-safe. */
public final class Accounts {
  // Objects with compressed pointers. A map's entry is the larger kind that colliding names get.
  private static final int MAP_ENTRY_BYTES = 56 + 11;
  private static final int STRING_BYTES = 24 + 16 + 7;
  private static final int SOURCE_BYTES = MAP_ENTRY_BYTES + 40;

  /** The map's entry, the key, the session, its shortest history, and its checkpoint's numbers. */
  static final int SESSION_BYTES =
      MAP_ENTRY_BYTES + 24 + 72 + 16 + Session.BASE_DEPTH * Session.BATCH_BYTES + 32;

  private final Map<String, Account> accounts = new TreeMap<>();
  // The sum over all accounts.
  private long sessionBytes;

  /** It is a view. */
  public Collection<Account> all() {
    return accounts.values();
  }

  /** Adds none. */
  public Account accountOrEmpty(String token) {
    return accounts.getOrDefault(token, new Account(token));
  }

  public Account accountOf(String token) {
    return accounts.computeIfAbsent(token, Account::new);
  }

  Source sourceOf(String token, String name) {
    Account account = accountOf(token);
    return account.sources.computeIfAbsent(name, first -> new Source(account, name));
  }

  public @Nullable Source sourceWithMostSessions() {
    return accounts.values().stream()
        .flatMap(account -> account.sources.values().stream())
        .max(Comparator.comparingInt(source -> source.sessions))
        .orElse(null);
  }

  public long sessionBytes() {
    return sessionBytes;
  }

  void dropEmpty() {
    accounts.values().removeIf(Account::isEmpty);
  }

  /** Asserts that each of the group's sessions is charged to exactly one account. */
  void checkChargedFor(int sessions) {
    int charged = all().stream().mapToInt(account -> account.sessions).sum();
    checkState(charged == sessions, "%s of %s sessions are charged", charged, sessions);
    long bytes = all().stream().mapToLong(account -> account.sessionBytes).sum();
    checkState(bytes == sessionBytes, "the accounts hold %s of %s bytes", bytes, sessionBytes);
  }

  /** Charges for one session more, or with -1 for one fewer. */
  void chargeSession(Source source, String name, int change) {
    Account account = source.account;
    long bytes = SESSION_BYTES + heapBytesOf(name);
    bytes += account.token.length() + Utf8.encodedLength(source.name) + Utf8.encodedLength(name);
    if (source.sessions == 0 || source.sessions + change == 0) {
      bytes += SOURCE_BYTES + heapBytesOf(source.name);
    }
    source.sessions += change;
    source.bytes += change * bytes;
    account.sessions += change;
    account.sessionBytes += change * bytes;
    sessionBytes += change * bytes;
    if (source.sessions == 0) {
      account.sources.remove(source.name);
    }
  }

  /** One letter beyond Latin-1 makes a string take two bytes for each. */
  private static long heapBytesOf(String name) {
    return STRING_BYTES + name.length() * (Utf8.encodedLength(name) == name.length() ? 1L : 2L);
  }
}
