package dev.magpie.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.TokenLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("NullAway.Init")
class GrantTest {
  private static final String ODD = "it's \"\u0100\"\\\n";
  private static final List<String> SOURCES = List.of("shop-", "shop-1", "shop", ODD, "api");
  private static final Batch LARGE =
      Batch.of(new BatchId("s", "t", 0), Collections.nCopies(20_000, new Event(0, "m", "r", 1)));

  @TempDir private Path dir;

  @Test
  void aTiedTokenHasItsNamesAndAnUntiedOneAllOthers() throws IOException {
    String shop = add("shop", "shop-*", ODD);
    String untied = add("untied");
    String any = add("any", "*");

    try (Tokens tokens = new Tokens(file(), new AuditLog())) {
      assertThat(sourcesOf(tokens, shop)).containsExactly("shop-", "shop-1", ODD);
      assertThat(sourcesOf(tokens, untied)).containsExactly("shop", "api");
      assertThat(sourcesOf(tokens, any)).isEqualTo(SOURCES);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"source = ['a']", "sources = 'a'", "max_regions = '5'", "max_sources = -1"})
  void aMistypedLimitIsAnErrorAndNotTheDefault(String line) throws IOException {
    add("shop");
    Files.writeString(file(), Files.readString(file()).replace("scopes =", line + "\nscopes ="));

    assertThatThrownBy(() -> TokenFile.read(file()))
        .isInstanceOf(IllegalArgumentException.class)
        .message()
        .doesNotContain("cut short");
  }

  @Test
  void aGroupIsToldHowManyTokensMaySend() throws IOException {
    String token = add("shop");
    add("other");
    TokenFile.add(file(), "viewer", Set.of(Scope.READ), entry -> entry);

    try (Tokens tokens = new Tokens(file(), new AuditLog())) {
      ByteSink forwarded = new ByteSink(16);
      tokens.check(token, Scope.INGEST).grant().admit(LARGE).limits().writeTo(forwarded);

      assertThat(TokenLimits.readFrom(new ByteSource(forwarded.toBytes())))
          .isEqualTo(TokenLimits.DEFAULT.among(2));
    }
  }

  @Test
  void aFileThatIsCutShortAnywhereIsRefused() throws IOException {
    add("shop", "shop-*");
    add("other");
    String whole = Files.readString(file()).stripTrailing();
    for (int length = 0; length < whole.length(); length++) {
      String start = whole.substring(0, length);
      assertThatThrownBy(() -> TokenFile.parse(file(), start), start)
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void batchesThatPassedTheFirstCheckTogetherDoNotAllGetIn() throws IOException {
    String token = addWithRateOfOne();
    try (Tokens tokens = new Tokens(file(), new AuditLog())) {
      Grant grant = tokens.check(token, Scope.INGEST).grant();
      grant.checkRate();
      grant.checkRate();
      grant.admit(LARGE);

      assertThatThrownBy(() -> grant.admit(LARGE)).hasMessageContaining("reached its limit");
    }
  }

  @Test
  @Timeout(60)
  void aChangeToAnotherTokenForgivesNoDebt() throws Exception {
    String token = addWithRateOfOne();
    String other = add("other");
    try (Tokens tokens = new Tokens(file(), new AuditLog())) {
      Tokens.Pass pass = tokens.check(token, Scope.INGEST);
      Tokens.Pass otherPass = tokens.check(other, Scope.INGEST);
      pass.grant().admit(LARGE);
      TokenFile.revoke(file(), "other");
      while (otherPass.isValid()) {
        Thread.sleep(20);
      }

      assertThatThrownBy(pass.grant()::checkRate).hasMessageContaining("reached its limit");
    }
  }

  private String addWithRateOfOne() throws IOException {
    return TokenFile.add(
        file(),
        "slow",
        Set.of(Scope.INGEST),
        token -> token.limitedTo(List.of(), new TokenLimits(10, 10, 10, 1)));
  }

  private Path file() {
    return dir.resolve("tokens.toml");
  }

  private String add(String name, String... sources) throws IOException {
    return TokenFile.add(
        file(),
        name,
        Set.of(Scope.INGEST),
        token -> token.limitedTo(List.of(sources), TokenLimits.DEFAULT));
  }

  private static List<String> sourcesOf(Tokens tokens, String token) {
    return SOURCES.stream().filter(tokens.check(token, Scope.INGEST).grant().sources()).toList();
  }
}
