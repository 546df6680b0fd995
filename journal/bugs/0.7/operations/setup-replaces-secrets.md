# `setup` silently made new secrets for a fleet that had some

Status: fixed in 0.7. It refuses, and asks for the folder.

An outside test of the operator's tools moved `fleet/secrets` away, as the guide advises, and ran `setup` again. Once its files were installed, every token got 401.

## Cause

`Secrets.open` makes an authority and tokens wherever there are none.

## Fix

Before it writes anything, `setup` looks whether the last run's nodes were secured, and then needs `ca.pem` and `tokens.toml`.

## Cost

None.

## Tests

`SetupCommandTest.aRunWithoutTheFleetsSecretsIsRefusedAndChangesNothing`.
