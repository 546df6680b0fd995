package dev.magpie.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class LatencyOptionsTest {
  @ParameterizedTest
  @CsvSource({"0.4ms, 400", "1.5ms, 1500", "181.001ms, 181001", "1.001s, 1001000"})
  void aLimitKeepsItsMicroseconds(String text, long us) {
    FilterOptions filter = CommandLine.populateCommand(new FilterOptions(), "--min-latency", text);
    AnswerOptions answer = CommandLine.populateCommand(new AnswerOptions(), "--under", text);

    assertThat(filter.filter().minLatencyUs()).isEqualTo(us);
    assertThat(answer.parameters()).isEqualTo("&under_us=" + us);
  }
}
