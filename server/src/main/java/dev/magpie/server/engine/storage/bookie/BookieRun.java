package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.engine.storage.fleet.BookieIncarnation;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** One run of the embedded bookie, from opening its store to closing it. */
final class BookieRun implements AutoCloseable {
  private final StorageSettings settings;
  private final LedgerStore store;
  private final GuardedBookie bookie;
  private final BookieService service;
  private @Nullable BookieServer server;

  /** Opens the store and replays its journal, but does not listen yet. */
  BookieRun(StorageSettings settings, Disk disk, BookieIncarnation self) throws IOException {
    this.settings = settings;
    store = new LedgerStore(disk, settings);
    bookie = new GuardedBookie(store, disk, new Contact(settings.nanoTime()));
    service = new BookieService(bookie, self);
  }

  GuardedBookie bookie() {
    return bookie;
  }

  BookieService service() {
    return service;
  }

  void listen() throws IOException {
    server = new BookieServer(new InetSocketAddress(settings.host(), settings.port()), service);
  }

  /** Throws once this run is over, and says why. */
  void checkRunning() throws IOException {
    if (bookie.guard().isSuperseded()) {
      throw new IOException("another process has started under this node's id");
    }
    store.checkRunning();
  }

  @Override
  public void close() {
    try (store;
        service) {
      if (server != null) {
        server.close();
      }
    }
  }
}
