package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Reads certificates from PEM files. */
public final class Pem {
  private static final Map<Path, List<X509Certificate>> LAST_READ = new ConcurrentHashMap<>();

  private Pem() {}

  /**
   * The file's certificates as they are now, or none without a file. A file that is being replaced,
   * or has been deleted, counts as it was last read.
   */
  public static List<X509Certificate> currentAuthorities(@Nullable Path file) throws IOException {
    if (file == null) {
      return List.of();
    }
    try {
      List<X509Certificate> read = certificates(file);
      LAST_READ.put(file, read);
      return read;
    } catch (IOException | IllegalArgumentException unreadable) {
      List<X509Certificate> last = LAST_READ.get(file);
      if (last == null) {
        throw unreadable;
      }
      return last;
    }
  }

  /** At least one, in the file's order. */
  public static List<X509Certificate> certificates(Path file) throws IOException {
    try (InputStream in = new ByteArrayInputStream(TextFiles.read(file).getBytes(UTF_8))) {
      List<X509Certificate> all =
          CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (all.isEmpty()) {
        throw new CertificateException("it is empty");
      }
      return all;
    } catch (CertificateException bad) {
      throw new IllegalArgumentException(file + " is not a PEM file of certificates", bad);
    }
  }

  /** Trusts the authorities in this file and no others; without a file, those of the JDK. */
  public static TrustManagerFactory trust(@Nullable Path file) throws IOException {
    return trusting(file == null ? List.of() : certificates(file));
  }

  /** Trusts these authorities and no others; without any, those of the JDK. */
  public static TrustManagerFactory trusting(List<X509Certificate> certificates)
      throws IOException {
    try {
      KeyStore authorities = null;
      if (!certificates.isEmpty()) {
        authorities = KeyStore.getInstance(KeyStore.getDefaultType());
        authorities.load(null, null);
        for (X509Certificate certificate : certificates) {
          authorities.setCertificateEntry("ca" + authorities.size(), certificate);
        }
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(authorities);
      return trust;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot trust the authorities: " + e.getMessage(), e);
    }
  }
}
