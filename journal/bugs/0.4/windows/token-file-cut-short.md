# A token file that was cut short was believed

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A copy of `tokens.toml` that ended after a token's scopes untied that token from its sources. An empty copy revoked every token (P85).

## Cause

The start of such a file is valid TOML, and nothing marked its end.

## Fix

The file ends with the line `# end of tokens`. Without it, a running node keeps the tokens that it has, a node does not start, and `magpie token` changes nothing.

## Cost

An existing file needs that line added by hand.

## Test

`GrantTest.aFileThatIsCutShortAnywhereIsRefused`.

## Review

Someone else read the fix and its tests, and found no fault.
