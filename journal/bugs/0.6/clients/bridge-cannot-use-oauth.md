# The bridge could not log in with OAuth, and hid the cause

Status: fixed in 0.6. The release has jose4j, and a failed start prints every cause.

An outside review of 0.5.0 found it. `kafka-clients` 4.4.0 needs jose4j for that login, but does not declare it. The bridge printed only Kafka's outermost cause, "Failed to create new NetworkClient", as it did for a malformed `sasl.jaas.config` or a missing trust store.

The deeper messages can hold secrets: the JAAS parser quotes the word at which it fails, which may be part of a password. `StartFailure` hides whatever a message quotes from a secret property, and the exception keeps no cause.

`KafkaBridgeTest` has a login at a local issuer, three malformed configurations and a missing trust store.
