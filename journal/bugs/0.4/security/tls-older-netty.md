# With TLS, build() crashed under older versions of Netty

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Under Spring Boot 2.7.18 and 3.3.2, `build()` with an `https` URL threw `NoSuchMethodError`.

## Cause

The client asked for the check of host names with a method that Netty 4.1.111 lacks.

## Fix

It sets that check on each engine's `SSLParameters`, which every version has. The readers in `dev.magpie.client.http`, which serve the commands and are not part of the client's documented interface, still need the Jackson that the commands bring.

## Cost

None.

## Test

`SocketLinkTest.anOlderNettyWorksAndTheNameIsStillChecked` takes that method and its default out of Netty.

## Review

Someone else read it. Each engine is made in one place, which always sets the check of the name.
