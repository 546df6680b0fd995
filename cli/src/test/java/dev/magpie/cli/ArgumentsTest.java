package dev.magpie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The command repeats an argument that it does not know, and so shows how it has read it. */
class ArgumentsTest {
  @ParameterizedTest
  @ValueSource(strings = {"C", "C.UTF-8", "xx_XX.UTF-8"})
  void aNameIsReadAsUtf8WhateverTheLocale(String locale) throws Exception {
    assertThat(complaintAbout("caf\\303\\251", locale)).contains("'café'");
  }

  @Test
  void bytesThatAreNoTextAreRefused() throws Exception {
    assertThat(complaintAbout("caf\\351", "C")).contains("write it in UTF-8");
  }

  /** A shell makes the bytes, since this JVM would encode them by its own locale. */
  private static String complaintAbout(String octal, String locale) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            "sh",
            "-c",
            "exec \"$@\" \"$(printf '" + octal + "')\" ''",
            "sh",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Magpie.class.getName());
    builder.environment().put("LC_ALL", locale);
    Process command = builder.redirectErrorStream(true).start();
    String output = new String(command.getInputStream().readAllBytes(), UTF_8);
    assertThat(command.waitFor()).isEqualTo(2);
    return output;
  }
}
