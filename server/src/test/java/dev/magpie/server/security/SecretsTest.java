package dev.magpie.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Pem;
import dev.magpie.server.config.SecurityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SecretsTest {
  private static final List<String> HOSTS = List.of("10.0.0.1", "::1", "magpie.example");

  @Test
  void secretsAreTheOwnersAloneAndSurviveASecondRun(@TempDir Path dir) throws Exception {
    Secrets secrets = Secrets.open(dir);
    SecurityFiles first = secrets.certify("n1", HOSTS);
    String token = Files.readString(secrets.token(Scope.READ)).strip();
    Secrets.open(dir).certify("n2", HOSTS);

    assertThatNoException().isThrownBy(() -> new NodeTls(first));
    assertThat(secrets.token(Scope.READ)).hasContent(token);
    assertThat(Files.readString(secrets.tokens())).doesNotContain(token);
    for (Path file : List.of(dir.resolve("ca.key"), first.key(), secrets.token(Scope.ADMIN))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void aRunThatEndsAmongTheTokensIsMadeGoodByTheNext(@TempDir Path dir) throws Exception {
    Path obstacle = Files.createDirectory(dir.resolve("read.token"));
    assertThatThrownBy(() -> Secrets.open(dir)).isInstanceOf(IOException.class);
    Files.delete(obstacle);

    Secrets secrets = Secrets.open(dir);

    for (Scope scope : Scope.values()) {
      assertThat(Files.readString(secrets.tokens()))
          .contains(TokenFile.hashOf(Files.readString(secrets.token(scope)).strip()));
    }
  }

  @Test
  void filesThatDoNotBelongTogetherStopTheNode(@TempDir Path dir) throws Exception {
    SecurityFiles ours = Secrets.open(dir.resolve("a")).certify("n1", HOSTS);
    SecurityFiles theirs = Secrets.open(dir.resolve("b")).certify("n1", HOSTS);

    assertRefused(ours.ca(), ours.certificate(), theirs.key(), "is not the ECDSA or RSA key of");
    assertRefused(theirs.ca(), ours.certificate(), ours.key(), "must be signed by");
    assertRefused(ours.ca(), ours.key(), ours.key(), "is not a PEM file of certificates");
    assertRefused(ours.ca(), ours.certificate(), ours.certificate(), "holds no private key");
  }

  @Test
  void aCertificateForClientsMustNotMakeANode(@TempDir Path dir) throws Exception {
    Secrets ours = Secrets.open(dir.resolve("a"));
    SecurityFiles node = ours.certify("n1", HOSTS);
    SecurityFiles company = Secrets.open(dir.resolve("b")).certify("front", HOSTS);

    ApiSecurity.open(showing(node, company)).close();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ApiSecurity.open(showing(node, ours.certify("front", HOSTS))))
        .withMessageContaining("pass for a node");
  }

  @Test
  void aWildcardMayStandOnlyForTheFirstLabel(@TempDir Path dir) throws Exception {
    Secrets secrets = Secrets.open(dir);
    SecurityFiles files = secrets.certify("n1", List.of("*.corp.example"));

    assertThat(Pem.certificates(files.certificate()).get(0).getSubjectAlternativeNames())
        .extracting(kindAndName -> kindAndName.get(1).toString())
        .containsExactly("*.corp.example");
    for (String name : List.of("*", "*.", "a.*.example", "*.*.example", "*.10.0.1")) {
      assertThatIllegalArgumentException()
          .as(name)
          .isThrownBy(() -> secrets.certify("n1", List.of(name)));
    }
  }

  @Test
  void noNodeGetsTheAuthoritysFiles() {
    assertThatIllegalArgumentException().isThrownBy(() -> SecurityFiles.in(Path.of(""), "ca"));
  }

  /** Or a node could not read the file that root has revoked a token in, and would keep it. */
  @Test
  void aStrictUmaskLeavesTheTokenFileReadable(@TempDir Path dir) throws Exception {
    Path file = dir.resolve("tokens.toml");
    TokenFile.add(file, "old", Set.of(Scope.READ), entry -> entry);
    Process revoke =
        new ProcessBuilder(
                "sh",
                "-c",
                "umask 077; exec \"$@\"",
                "sh",
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                Revoke.class.getName(),
                file.toString())
            .start();

    assertThat(revoke.waitFor()).isZero();
    assertThat(TokenFile.read(file)).isEmpty();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-r--r--");
  }

  @Test
  void aChangeToTheTokenFileUndoesNoneThatIsMadeAtTheSameTime(@TempDir Path dir) throws Exception {
    Path file = dir.resolve("tokens.toml");
    TokenFile.add(file, "old", Set.of(Scope.READ), entry -> entry);
    FutureTask<Boolean> revocation =
        new FutureTask<>(
            () -> {
              TokenFile.revoke(file, "old");
              return true;
            });
    Thread other = new Thread(revocation);

    TokenFile.add(
        file,
        "new",
        Set.of(Scope.READ),
        entry -> {
          // The file is read, and not yet written. The other either finishes now, or waits.
          other.start();
          while (other.isAlive() && other.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
          }
          return entry;
        });

    revocation.get();
    assertThat(TokenFile.read(file)).extracting(TokenFile.Entry::name).containsExactly("new");
    assertThat(dir.toFile().list()).containsExactly("tokens.toml");
  }

  @Test
  void aChangeThroughALinkReachesTheFileThatItNames(@TempDir Path dir) throws Exception {
    Path file = dir.resolve("tokens.toml");
    TokenFile.add(file, "old", Set.of(Scope.READ), entry -> entry);
    Path link = Files.createSymbolicLink(dir.resolve("link"), file.getFileName());

    TokenFile.add(link, "new", Set.of(Scope.READ), entry -> entry);
    TokenFile.change(link, "new", entry -> entry.limitedTo(List.of("shop"), entry.limits()));
    TokenFile.revoke(link, "old");

    assertThat(TokenFile.read(file)).extracting(TokenFile.Entry::name).containsExactly("new");
    assertThat(TokenFile.read(file).get(0).sources()).containsExactly("shop");
    assertThat(link).isSymbolicLink();
  }

  static final class Revoke {
    private Revoke() {}

    public static void main(String[] args) throws Exception {
      TokenFile.revoke(Path.of(args[0]), "old");
    }
  }

  private static SecurityFiles showing(SecurityFiles node, SecurityFiles api) {
    return new SecurityFiles(
        node.ca(), node.certificate(), node.key(), node.tokens(), api.certificate(), api.key());
  }

  @Test
  void aSpoiltTokenFileChangesNothingUntilItIsMended(@TempDir Path dir) throws Exception {
    Path file = dir.resolve("tokens.toml");
    String token = TokenFile.add(file, "old", Set.of(Scope.READ), entry -> entry);
    try (Tokens tokens = new Tokens(file, new AuditLog())) {
      Tokens.Pass pass = tokens.check(token, Scope.READ);
      Files.writeString(file, "[old]\nsha256 = 'cut sh");
      Thread.sleep(1500);
      assertThat(pass.isValid()).isTrue();

      Path mended = dir.resolve("mended.toml");
      String next = TokenFile.add(mended, "new", Set.of(Scope.READ), entry -> entry);
      Files.move(mended, file, StandardCopyOption.ATOMIC_MOVE);
      while (pass.isValid()) {
        Thread.sleep(20);
      }
      assertThat(tokens.check(next, Scope.READ).isValid()).isTrue();
    }
  }

  private static void assertRefused(Path ca, Path certificate, Path key, String complaint) {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> new NodeTls(new SecurityFiles(ca, certificate, key, ca, certificate, key)))
        .withMessageContaining(complaint);
  }
}
