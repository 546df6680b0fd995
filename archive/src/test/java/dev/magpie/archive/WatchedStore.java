package dev.magpie.archive;

import com.google.common.io.ByteSource;
import dev.magpie.archive.store.Store;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/** Calls a hook before each call to a store takes effect, and again before its caller learns so. */
class WatchedStore implements Store {
  interface Hook {
    void at(int step) throws IOException;
  }

  final AtomicInteger steps = new AtomicInteger();
  private final Store store;
  private final Hook hook;

  WatchedStore(Store store, Hook hook) {
    this.store = store;
    this.hook = hook;
  }

  @Override
  public boolean putIfAbsent(String name, ByteSource bytes) throws IOException {
    step();
    return after(store.putIfAbsent(name, bytes));
  }

  @Override
  public <T> Optional<T> read(String name, Reader<T> reader) throws IOException {
    step();
    return after(store.read(name, reader));
  }

  @Override
  public List<String> list(String folder) throws IOException {
    step();
    return after(store.list(folder));
  }

  private void step() throws IOException {
    hook.at(steps.getAndIncrement());
  }

  private <T> T after(T answer) throws IOException {
    step();
    return answer;
  }
}
