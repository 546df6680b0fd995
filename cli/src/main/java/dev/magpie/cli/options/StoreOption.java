package dev.magpie.cli.options;

import dev.magpie.archive.store.FolderStore;
import dev.magpie.archive.store.MutableStore;
import dev.magpie.archive.store.S3Store;
import dev.magpie.archive.store.Store;
import dev.magpie.server.config.LocalPaths;
import java.io.IOException;
import java.net.URI;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** How a store is reached. Its address is the value of another option. */
public final class StoreOption {
  private static final String S3 = "s3://";

  @Option(names = "--endpoint", paramLabel = "URL", description = "An S3 server other than AWS's.")
  private @Nullable URI endpoint;

  /** Refuses any URL but one of S3 while the arguments are parsed. */
  public static final class Address implements ITypeConverter<String> {
    @Override
    public String convert(String address) {
      try {
        return address.startsWith(S3) ? address : LocalPaths.parse(address).toString();
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  /** A folder, or {@code s3://BUCKET/PREFIX}. Nothing is read or written yet. */
  public Store open(String address) throws IOException {
    Optional<MutableStore> bucket = bucketAt(address);
    return bucket.isPresent() ? bucket.get() : new FolderStore(LocalPaths.parse(address));
  }

  /** Empty if the address is that of a folder. */
  public Optional<MutableStore> bucketAt(String address) throws IOException {
    if (address.startsWith(S3)) {
      return Optional.of(S3Store.open(address, endpoint));
    }
    if (endpoint != null) {
      throw new IllegalArgumentException("--endpoint goes only with s3://BUCKET/PREFIX");
    }
    return Optional.empty();
  }
}
