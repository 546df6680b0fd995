# A `secrets` that was killed never made its other tokens

Status: fixed. Found by a reviewer's reading. `setup` and a secured local cluster share the code.

The command took `tokens.toml` for proof that all first tokens were made, but that file appeared with the first of them. Making whichever token is missing would bring back those that an operator has revoked.
So the file is now built under another name, and moved into place last. It costs nothing.

`SecretsTest.aRunThatEndsAmongTheTokensIsMadeGoodByTheNext` ends the first run by a failed write. It failed before.
