package dev.magpie.server.group.spans;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.server.group.retry.Account;
import dev.magpie.server.group.retry.Account.Exporter;
import java.util.function.Function;

/** What one table about spans has charged to exporters and their accounts. Not thread-safe. */
final class ExporterCharges {
  /** An exporter, and its entry in its account's map. */
  private static final int EXPORTER_BYTES = 40 + 56 + 11 + 24;

  /** An account with its name and its maps, which its first exporter pays for. */
  private static final int ACCOUNT_BYTES = 640;

  private long bytes;

  /** One table may make an exporter and another drop it, so only the sum over all is right. */
  long bytes() {
    return bytes;
  }

  static ByteSink write(Exporter exporter, ByteSink out) {
    return out.text(exporter.account.token).signed(exporter.source);
  }

  Exporter read(ByteSource in, Function<String, Account> accounts) {
    return exporterOf(accounts.apply(in.text()), in.signed());
  }

  /** The caller must charge it for something. */
  Exporter exporterOf(Account account, long source) {
    return account.exporters.computeIfAbsent(
        source,
        first -> {
          charge(account, overheadOfOneMore(account));
          return new Exporter(account, source);
        });
  }

  private static int overheadOfOneMore(Account account) {
    return EXPORTER_BYTES + (account.exporters.isEmpty() ? ACCOUNT_BYTES : 0);
  }

  void charge(Exporter exporter, long more) {
    exporter.bytes += more;
    charge(exporter.account, more);
    if (exporter.bytes == 0) {
      exporter.account.exporters.remove(exporter.source);
      charge(exporter.account, -overheadOfOneMore(exporter.account));
    }
  }

  void charge(Account account, long more) {
    account.exportBytes += more;
    bytes += more;
  }
}
