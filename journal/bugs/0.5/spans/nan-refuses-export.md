# A bare `NaN` or a byte order mark cost a whole export

Status: fixed. Found by [an outside check of edge cases](../../../../audit/checks/2027-01-08-edges.md).

An export in JSON got 400 if it began with UTF-8's byte order mark, or if any attribute was a bare `NaN`, as Python's `json` writes it. No exporter retries 400, so all its spans were lost.

Strict JSON has neither, and the parser was strict. It now takes `NaN` and `Infinity`, and the mark is skipped. The body is still always read as UTF-8. That costs nothing.

`ExportTest.aByteOrderMarkOrABareNanCostsNoSpan` failed before.
