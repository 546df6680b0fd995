package dev.magpie.server.group.retry;

import java.util.HashMap;
import java.util.Map;

/**
 * What the holders of one token take up in one group. A session is charged to the token that began
 * it, but any token that may use its source's name can continue it. Otherwise a retry that follows
 * a change of tokens would be refused, or taken for a new batch.
 */
public final class Account {
  /** One source's part of an account. */
  public static final class Source {
    final Account account;
    public final String name;
    public int sessions;
    long bytes;
    // As in its account.
    int lastingSessions;

    Source(Account account, String name) {
      this.account = account;
      this.name = name;
    }
  }

  /** What the spans of one source take up in an account. The source is a hash of its name. */
  public static final class Exporter {
    public final Account account;
    public final long source;
    public long bytes;
    public long distantWeight;

    public Exporter(Account account, long source) {
      this.account = account;
      this.source = source;
    }
  }

  public final String token;
  // Invariant: each has at least one session.
  final Map<String, Source> sources = new HashMap<>();
  // Invariant: each is charged for something.
  public final Map<Long, Exporter> exporters = new HashMap<>();
  int sessions;
  public long sessionBytes;
  public long exportBytes;
  long historyBytes;
  public long distantWeight;

  /** Its sessions whose time is far ahead. Valid only while {@link Sessions} has counted them. */
  int lastingSessions;

  /** How many batches each of its sessions may remember. It is lowered while memory is short. */
  int depth = Session.REMEMBERED;

  public Account(String token) {
    this.token = token;
  }

  boolean isEmpty() {
    return sessions == 0 && exportBytes == 0;
  }
}
