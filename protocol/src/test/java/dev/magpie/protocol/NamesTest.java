package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamesTest {
  /** The first and last code point of each length in UTF-8. */
  @ParameterizedTest
  @ValueSource(ints = {0, 0x7F, 0x80, 0x7FF, 0x800, 0xFFFF, 0x10000, 0x10FFFF})
  void theLimitIsInBytes(int codePoint) {
    String character = Character.toString(codePoint);
    String longest = character + "x".repeat(128 - character.getBytes(UTF_8).length);
    assertThat(Names.check("merchant", longest)).isSameAs(longest);
    assertThatThrownBy(() -> Names.check("merchant", longest + "x")).isInstanceOf(Refusal.class);
    byte[] bytes = (longest + "x").getBytes(UTF_8);
    assertThat(Names.isValid(bytes, 0, 128)).isTrue();
    assertThat(Names.isValid(bytes, 0, 129)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\ud800", "a\udfff", "\udc26\ud83d"})
  void textThatEncodingWouldChangeIsRefused(String name) {
    assertThatThrownBy(() -> Names.check("region", name))
        .isInstanceOfSatisfying(Refusal.class, e -> assertThat(e.field()).isEqualTo("region"));
  }

  /** Empty, stray, cut short, overlong, a surrogate, and past the last code point. */
  @ParameterizedTest
  @ValueSource(strings = {"", "80", "61c3", "c0af", "eda080", "f4908080"})
  void illFormedBytesAreRefusedWhateverSurroundsThem(String hex) {
    byte[] bytes = HexFormat.of().parseHex("c3" + hex + "a9");
    assertThat(Names.isValid(bytes, 1, bytes.length - 2)).isFalse();
  }
}
