package dev.magpie.cli.backup;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import dev.magpie.archive.store.MutableStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A bucket in which something can happen before or after any call. */
final class MemoryBucket implements MutableStore {
  interface Action {
    void run() throws Exception;
  }

  final Map<String, byte[]> files = new TreeMap<>();
  final Map<String, String> notes = new TreeMap<>();
  boolean ignoresTags;

  /** Whether each write is done twice, as after a lost answer. */
  boolean repeatsWrites;

  long downloads;
  private long stepsToGo = -1;
  private Action action = () -> {};

  MemoryBucket copy() {
    MemoryBucket copy = new MemoryBucket();
    copy.files.putAll(files);
    copy.notes.putAll(notes);
    return copy;
  }

  /** Each write has two steps: before it takes effect, and after. A read has one. */
  void atStep(long step, Action once) {
    stepsToGo = step;
    action = once;
  }

  /** Whether the action has run. If not, it never will. */
  boolean hasActed() {
    boolean acted = stepsToGo < 0;
    stepsToGo = -1;
    return acted;
  }

  private void step() throws IOException {
    if (stepsToGo-- == 0) {
      try {
        action.run();
      } catch (IOException e) {
        throw e;
      } catch (Exception e) {
        throw new AssertionError(e);
      }
    }
  }

  private static String sha256Of(byte[] bytes) {
    return Hashing.sha256().hashBytes(bytes).toString();
  }

  private boolean writeIf(boolean holds, String name, byte[] bytes) throws IOException {
    if (holds) {
      files.put(name, bytes);
      notes.put(name, sha256Of(bytes));
    }
    step();
    return holds && !repeatsWrites;
  }

  @Override
  public boolean putIfAbsent(String name, ByteSource bytes) throws IOException {
    step();
    return writeIf(!files.containsKey(name), name, bytes.read());
  }

  @Override
  public Optional<String> replace(String name, String tag, byte[] bytes) throws IOException {
    step();
    boolean holds =
        ignoresTags || (files.containsKey(name) && sha256Of(files.get(name)).equals(tag));
    return writeIf(holds, name, bytes) ? Optional.of(sha256Of(bytes)) : Optional.empty();
  }

  @Override
  public void put(String name, byte[] bytes) throws IOException {
    step();
    writeIf(true, name, bytes);
  }

  @Override
  public void delete(String name) throws IOException {
    step();
    files.remove(name);
    notes.remove(name);
    step();
  }

  @Override
  public <T> Optional<T> read(String name, Reader<T> reader) throws IOException {
    step();
    downloads++;
    byte[] bytes = files.get(name);
    return bytes == null
        ? Optional.empty()
        : Optional.of(reader.from(new ByteArrayInputStream(bytes)));
  }

  @Override
  public Optional<Tagged> getTagged(String name) throws IOException {
    step();
    return Optional.ofNullable(files.get(name)).map(bytes -> new Tagged(bytes, sha256Of(bytes)));
  }

  @Override
  public Optional<String> notedSha256(String name) throws IOException {
    step();
    return Optional.ofNullable(notes.get(name));
  }

  @Override
  public List<String> list(String folder) throws IOException {
    step();
    return files.keySet().stream()
        .filter(name -> name.startsWith(folder + "/"))
        .map(name -> name.substring(folder.length() + 1))
        .toList();
  }

  @Override
  public String toString() {
    return "s3://memory/";
  }
}
