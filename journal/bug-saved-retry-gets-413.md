# A saved batch can get 413 when it is retried in columns

Status: open. Found by an outside test of the core.

A client saved 48,000 events with names of 24 bytes as rows, in 1.3 MB, and missed the receipt. Its retry in columns, of 240 KB, got 413. The binary protocol says that no try is saved then, so it sent both halves anew, and complete results had 96,000 events. That was so in 2 of 2 runs, and not with 40,000 events. Our libraries repeat the same bytes, and are safe.

`Batch` measures rows by their real size, but charges each event in columns its name and 21 bytes. `BinarySession` passes the parser's refusal on without asking the group.

No fix was tried. Either both forms get one measure, or only a 413 that follows a withdrawal may say that nothing is saved.

`BatchTest.aBatchThatFitsInRowsIsNotTooLargeInColumns` is expected to fail.
