package dev.magpie.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.TokenLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("NullAway.Init")
class GrantTest {
  private static final String ODD = "it's \"\u0100\"\\\n";
  private static final List<String> SOURCES = List.of("shop-", "shop-1", "shop", ODD, "api");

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
    Files.writeString(file(), line + "\n", StandardOpenOption.APPEND);

    assertThatThrownBy(() -> TokenFile.read(file())).isInstanceOf(IllegalArgumentException.class);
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
