# Replacing the authority locked out every running client

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

The documented change of authority replaces the clients' file with one that holds both. A client that was already running never got in again once the nodes had their new certificates.

## Cause

The client read the file once, when it was built. The bridge and the commands cached it by its path.

## Fix

All of them read it at each connection, and cache their TLS contexts by the certificates. While the file is missing or half written, what was last read still holds.

## Cost

One small file is read for each connection, and for each HTTPS request of the bridge and the commands.

## Test

`SocketLinkTest.theClientAndTheReadersFollowTheirFileOfAuthorities`.

## Review

A reviewer only read the fix, and found no way round it.
