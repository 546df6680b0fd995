# A process that served no requests was listed among the sources that are behind

Status: fixed. Found by an outside test of spans.

Five workers that exported only internal spans were named in `sources.behind`, with none reporting. Windows waited their grace for them.

Such spans are logged as [links](../../../superseded/pairing-by-proof.md#how-it-is-built), and each logged batch of spans made its source live. A batch of links no longer does. That costs nothing.

`TracesTest.aProcessThatServesNoRequestsIsNotAwaited` failed without the fix.
