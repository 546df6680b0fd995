# An error repeated a token that was given in the wrong place

Status: fixed. Found by an outside test of the guards.

`--token-file TOKEN` printed the token as the name of a missing file. So did `--ca`, a mistyped option, and the three clients' settings.

## Fix

The commands' errors and all log lines pass through `Credentials.withoutTokens`. The clients write to other programs' logs, so they refuse a token as a file's name without repeating it.
Tokens are known by their form: `magpie_` and 43 characters. Leaving out every missing file's name would also cover tokens that Magpie did not make, but would make the common mistake of a wrong path hard to find.

## Cost

One search in each line of the log.

## Test

`SecurityIT.dataAndBackupsAreForTheirOwnerAloneAndNoErrorShowsAToken`, and a case in the Python and Node clients' tests of their settings.
