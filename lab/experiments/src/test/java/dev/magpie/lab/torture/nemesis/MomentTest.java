package dev.magpie.lab.torture.nemesis;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class MomentTest {
  /** A breakpoint goes by name, so the compiler does not notice when a method is renamed. */
  @ParameterizedTest
  @EnumSource
  void namesCodeThatExists(Moment moment) throws ClassNotFoundException {
    assertThat(Class.forName(moment.type).getDeclaredMethods())
        .extracting(Method::getName)
        .contains(moment.method);
    if (!moment.caller.isEmpty()) {
      assertThat(Class.forName(moment.caller)).isNotNull();
    }
  }
}
