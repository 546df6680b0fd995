# A token that was revoked through a symbolic link stayed valid

Status: fixed.

## How it showed

Found by a reviewer of the fixes to the clients. `magpie token revoke --file LINK` exited with 0, where the link named the nodes' `tokens.toml`. Five seconds later a real node still accepted the token (P84).

## Cause

A change renames a new file over the path that was given. That replaced the link, and left the nodes' file as it was.

## Fix

The commands follow the link first, and then lock, read and replace its target. A link that leads nowhere is an error.

## Cost

The user must be allowed to write in the target's folder. A hard link is still parted from its file by a change, since nothing tells its other names.

## Test

`SecretsTest.aChangeThroughALinkReachesTheFileThatItNames` failed before the fix. In the reviewer's case the node now refuses the token.

## Review

A tester who did not write the fix ran the real commands, without a node, through a relative link and a chain of two, three at a time. Every change reached the target, and the links stayed. A link that leads nowhere or to itself was an error.

The tester also found an older fault, on a real node: the folder was not synced after the rename, so a power cut two seconds after a revocation made the token valid again.
