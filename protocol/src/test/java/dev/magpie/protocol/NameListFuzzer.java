package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Bytes are refused, or else are a list whose names are valid and can be found. */
public final class NameListFuzzer {
  private NameListFuzzer() {}

  public static void fuzzerTestOneInput(byte[] bytes) {
    NameList list;
    try {
      list = NameList.parse(bytes);
    } catch (Refusal refusal) {
      assertThat(refusal.status()).isEqualTo(Refusal.INVALID);
      return;
    }
    assertThat(NameList.parse(list.toBytes())).isEqualTo(list);
    for (int rank = 0; rank < list.merchantCount(); rank++) {
      String merchant = Names.check("merchant", list.merchant(rank));
      byte[] name = merchant.getBytes(UTF_8);
      assertThat(list.merchant(list.find(name, 0, name.length))).isEqualTo(merchant);
    }
  }

  public static void main(String[] args) throws IOException {
    List<Labels> tuples = List.of(Labels.of(Map.of("k", "v", "l", "é")));
    for (String last : List.of("acct_0123456789abcdef0", "acct_é")) {
      NameList list = NameList.of(7, List.of("eu"), List.of("acct_a1", "acct_b", last), tuples);
      Files.write(Path.of(args[0], "valid-" + last.length()), list.toBytes());
    }
  }
}
