# A slow disk and a kill lost a spooled batch

Status: fixed in 0.7. A number stays unsettled while a file may still have it.

Found by reading, while writing the table of interleavings. Outside tests had seen its harmless form, in which saved events counted as `unknown`.

## Cause

A batch was withdrawn, or its naming was given up, and the next live batch called its number settled before the disk had renamed its file. After a kill the next process got 409 and deleted the file.
A rename or a part's write that failed gave the events up at once. So did a deleted file, although memory had them. And a write that hung held its batches for ever, although no file had their name.

## Fix

The session's `settled below` waits for those jobs. After 512 batches the client begins a new session instead. Steps that follow a final answer are tried until they succeed. Events without a file go back to memory, and the sender may give up a draft.

## Cost

While the disk hangs on such a file, the open number marks the client's windows.

## Tests

`SpoolInterleavingsIT`, `SpoolRulesIT.eventsWhoseFileWasDeletedAreSentFromMemory` and `aDiskThatHangsCostsNoEventAndKeepsNoProcessFromEnding`.
