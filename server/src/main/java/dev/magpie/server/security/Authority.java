package dev.magpie.server.security;

import dev.magpie.protocol.Pem;
import dev.magpie.server.config.SecurityFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Signs a cluster's certificates. Keys are ECDSA P-256, which is cheap and which browsers take. */
final class Authority {
  private static final Duration OWN_LIFE = Duration.ofDays(3650);

  private static final Duration NODE_LIFE = Duration.ofDays(825);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final X509Certificate certificate;
  private final PrivateKey key;

  Authority(Path certificateFile, Path keyFile) throws IOException {
    certificate = Pem.certificates(certificateFile).get(0);
    key = PrivateKeys.read(keyFile);
  }

  static void create(Path certificateFile, Path keyFile)
      throws IOException, GeneralSecurityException {
    KeyPair keys = newKeys();
    // Unique, so that two authorities can be trusted side by side while one replaces the other.
    X500Principal name =
        new X500Principal("CN=Magpie CA " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
    X509v3CertificateBuilder draft =
        draft(name, name, keys, OWN_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    save(draft, keys.getPrivate(), keys, certificateFile, keyFile);
  }

  /** One certificate serves a node as a server and as a caller of other nodes. */
  void certify(String nodeId, List<String> hosts, SecurityFiles files)
      throws IOException, GeneralSecurityException {
    KeyPair keys = newKeys();
    GeneralName[] names = hosts.stream().map(Authority::nameOf).toArray(GeneralName[]::new);
    KeyPurposeId[] uses = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder draft =
        draft(
                certificate.getSubjectX500Principal(),
                new X500Principal("CN=" + nodeId),
                keys,
                NODE_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(uses))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()));
    save(draft, key, keys, files.certificate(), files.key());
  }

  private static GeneralName nameOf(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, KeyPair keys, Duration life)
      throws IOException, GeneralSecurityException {
    // Valid from 1970, so that a machine whose clock is slow or unset can still join.
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(Instant.EPOCH),
            Date.from(Instant.now().plus(life)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static void save(
      X509v3CertificateBuilder draft,
      PrivateKey signer,
      KeyPair keys,
      Path certificateFile,
      Path keyFile)
      throws IOException, GeneralSecurityException {
    try {
      byte[] signed =
          draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer)).getEncoded();
      Secrets.write(keyFile, pem("PRIVATE KEY", keys.getPrivate().getEncoded()), Secrets.PRIVATE);
      Secrets.write(certificateFile, pem("CERTIFICATE", signed), Secrets.PUBLIC);
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("the authority's key is not an ECDSA key", e);
    }
  }

  private static String pem(String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }
}
