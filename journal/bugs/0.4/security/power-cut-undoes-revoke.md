# A power cut brought a revoked token back

Status: fixed.

## How it showed

Found by a tester of other fixes to the file of tokens. A real node refused a token after `magpie token revoke`, and took it again after its disk had lost power a moment later (P84).

## Cause

`Secrets.write` synced the new file and renamed it into place, but did not sync the folder. So the rename reached the disk only with the file system's next commit, which can take five seconds.

## Fix

The folder is synced after the rename, which also covers keys and certificates, and again after the lock file is deleted.

## Cost

Two more syncs for each change of a token.

## Test

`PowerCutIT.aRevokedTokenStaysRevoked` cuts the power of a real ext4 disk, and fails without the fix. The tester's case passes too.

## Review

A tester who did not write the fix cut the power of a real node's disk after a revocation, and the token stayed refused. A trace showed both syncs on the folder of the real file when the command was given a link.
Relative paths and four commands at once worked too. The syncs for keys and certificates were only read. Nothing was found.
