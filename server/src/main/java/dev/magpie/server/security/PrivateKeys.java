package dev.magpie.server.security;

import dev.magpie.protocol.TextFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.security.PrivateKey;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** Reads private keys. */
final class PrivateKeys {
  private PrivateKeys() {}

  /** Takes any PEM form that has no password. */
  static PrivateKey read(Path file) throws IOException {
    try (PEMParser parser = new PEMParser(new StringReader(TextFiles.read(file)))) {
      for (Object item = parser.readObject(); item != null; item = parser.readObject()) {
        if ((item instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : item)
            instanceof PrivateKeyInfo key) {
          return new JcaPEMKeyConverter()
              .setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC")
              .getPrivateKey(key);
        }
      }
    }
    throw new IllegalArgumentException(
        file + " holds no private key in PEM form and without a password");
  }
}
