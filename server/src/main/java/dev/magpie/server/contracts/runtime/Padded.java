package dev.magpie.server.contracts.runtime;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * A message by which a link is judged. It is sent with more bytes than fit one packet, so that a
 * link that loses full packets, as with a wrong MTU, fails the test just as it fails real work.
 */
public interface Padded {
  /** The receiver skips it. */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  default byte[] padding() {
    return new byte[1500];
  }
}
