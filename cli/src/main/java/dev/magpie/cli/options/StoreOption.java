package dev.magpie.cli.options;

import dev.magpie.archive.store.FolderStore;
import dev.magpie.archive.store.S3Store;
import dev.magpie.archive.store.Store;
import dev.magpie.server.config.LocalPaths;
import java.io.IOException;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a store is reached. Its address is the value of another option. */
public final class StoreOption {
  @Option(names = "--endpoint", paramLabel = "URL", description = "An S3 server other than AWS's.")
  private @Nullable URI endpoint;

  /** A folder, or {@code s3://BUCKET/PREFIX}. Nothing is read or written yet. */
  public Store open(String address) throws IOException {
    if (address.startsWith("s3://")) {
      return S3Store.open(address, endpoint);
    }
    if (endpoint != null) {
      throw new IllegalArgumentException("--endpoint goes only with s3://BUCKET/PREFIX");
    }
    return new FolderStore(LocalPaths.parse(address));
  }
}
