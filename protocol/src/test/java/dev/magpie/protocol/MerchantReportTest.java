package dev.magpie.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MerchantReportTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"=1+2", "+1", "-1", "@SUM(A1)", " =1", "007", "1e5", "True", "MAR-1", "'a"})
  void aNameThatASpreadsheetWouldActOnIsMarkedAsText(String name) {
    assertThat(MerchantReport.asText(name)).isEqualTo("'" + name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"acct_5d8b", "m1", "Müller, Sohn; GmbH", "true north", "店"})
  void anOrdinaryNameStaysAsItIs(String name) {
    assertThat(MerchantReport.asText(name)).isEqualTo(name);
  }

  @Test
  void controlCodesAndASecondCellsFormulaAreSpeltOut() {
    assertThat(MerchantReport.asText("a\033[2J\t=1;=2")).isEqualTo("a\\u001b[2J\\u0009=1\\u003b=2");
  }
}
