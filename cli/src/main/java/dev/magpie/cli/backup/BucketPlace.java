package dev.magpie.cli.backup;

import com.google.common.hash.Hashing;
import dev.magpie.archive.store.MutableStore;
import dev.magpie.archive.store.MutableStore.Tagged;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A backup in a bucket, which has no locks. The manifest is replaced only if it is still the one
 * that this run knows, so of two runs at once, one fails. A new file never replaces another, since
 * the other run may have listed that.
 */
final class BucketPlace implements Place {
  private static final String NO_FILES_TAG = "\"" + "0".repeat(32) + "\"";

  private final MutableStore store;
  // Null while there is no manifest.
  private @Nullable String manifestTag;
  // A backup runs every hour, and would otherwise download all its files each time.
  private boolean trustsNotes;

  BucketPlace(MutableStore store) {
    this.store = store;
  }

  @Override
  public Closeable openToWrite(boolean isPrivate) throws IOException {
    byte[] none = {};
    store.putIfAbsent(LOCK, none);
    if (store.putIfAbsent(LOCK, none) || store.replace(LOCK, NO_FILES_TAG, none).isPresent()) {
      throw new IOException(
          "the server of %s ignores If-None-Match or If-Match, so two backups could spoil each other"
              .formatted(store));
    }
    trustsNotes = true;
    return () -> {};
  }

  @Override
  public Closeable openToRead() {
    return () -> {};
  }

  @Override
  public Optional<byte[]> readManifest() throws IOException {
    Optional<Tagged> found = store.getTagged(MANIFEST);
    manifestTag = found.map(Tagged::tag).orElse(null);
    return found.map(Tagged::bytes);
  }

  @Override
  public void writeManifest(byte[] bytes) throws IOException {
    if (manifestTag == null) {
      store.putIfAbsent(MANIFEST, bytes);
    } else {
      Optional<String> tag = store.replace(MANIFEST, manifestTag, bytes);
      if (tag.isPresent()) {
        manifestTag = tag.get();
        return;
      }
    }
    // A write whose answer was lost is sent again, and then refused.
    manifestTag =
        store
            .getTagged(MANIFEST)
            .filter(found -> Arrays.equals(found.bytes(), bytes))
            .orElseThrow(() -> new IOException("another backup is writing to " + store))
            .tag();
  }

  @Override
  public boolean hasFolder(String name) throws IOException {
    return !store.list(name).isEmpty();
  }

  @Override
  public byte[] read(String name) throws IOException {
    return store.get(name).orElseThrow(() -> new IOException(addressOf(name) + " is missing"));
  }

  @Override
  public boolean create(String name, byte[] bytes) throws IOException {
    return store.putIfAbsent(name, bytes)
        || store.get(name).filter(found -> Arrays.equals(found, bytes)).isPresent();
  }

  @Override
  public boolean rewrite(String name, byte[] bytes) throws IOException {
    store.put(name, bytes);
    return true;
  }

  @Override
  public void delete(String name) throws IOException {
    store.delete(name);
  }

  /** A failing server is no damage, or {@code --skip-damaged} would leave sound files out. */
  @Override
  public Optional<String> faultOf(String name, String sha256) throws IOException {
    if (trustsNotes && store.notedSha256(name).equals(Optional.of(sha256))) {
      return Optional.empty();
    }
    Optional<byte[]> bytes = store.get(name);
    if (bytes.isEmpty()) {
      return Optional.of(addressOf(name) + " is missing");
    }
    return Hashing.sha256().hashBytes(bytes.get()).toString().equals(sha256)
        ? Optional.empty()
        : Optional.of(addressOf(name) + " is damaged");
  }

  @Override
  public String addressOf(String name) {
    return store + name;
  }

  @Override
  public String toString() {
    return store.toString();
  }
}
