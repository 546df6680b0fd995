package dev.magpie.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeUrlsTest {
  @ParameterizedTest
  @ValueSource(strings = {"http://a:7401", "https://a/", "http://[::1]:7401"})
  void aSchemeAHostAndAPortAreTaken(URI url) {
    assertThat(NodeUrls.check(url)).isEqualTo(url);
  }

  @ParameterizedTest
  @CsvSource({
    "http://a:24600/staging/, a path",
    "http://a?cluster=staging, a query",
    "http://a/#at=5, a fragment",
    "https://ann:secret@a, only tokens",
    "http://my_node:7401, an underscore",
    "localhost:7401, not a URL"
  })
  void aPartThatWouldBeDroppedIsRefused(URI url, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> NodeUrls.check(url))
        .withMessageContaining(cause)
        .withMessageNotContaining("secret");
  }
}
