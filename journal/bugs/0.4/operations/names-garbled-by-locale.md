# Without a UTF-8 locale, commands took a name for another

Status: fixed.

## How it showed

Found by a tester of the clients. Under cron or systemd, or in a container, `magpie rollup --merchant café` answered that the merchant had no requests, and exited with 0 (P50).
`magpie regions fix são-paulo` fixed another name, so that every event of the real region was refused (P30).

## Cause

The JVM decodes its arguments by the locale, and puts U+FFFD for each byte that it cannot read. The result is a valid name. Only the command's output was UTF-8 whatever the locale.

## Fix

Before any command parses its arguments, `Arguments` reads each one that holds U+FFFD again from `/proc/self/cmdline`, as UTF-8. If that fails, the command refuses it, with the exit status 2.
The launcher could have set a locale instead. But that locale may not be installed, and the jars can be run without the launcher.

## Cost

None. A file's name outside ASCII still needs a locale that has its letters.

## Test

`ArgumentsTest` starts the command under three locales. It fails without the fix under the two that are ASCII or not installed.

## Review

A tester who did not write the fix ran `rollup --merchant` against real nodes under the locales C, POSIX, C.UTF-8 and one that is not installed. Names with accents, with Chinese characters and with a true U+FFFD were kept. Under C, `regions fix` stored the right name too.
