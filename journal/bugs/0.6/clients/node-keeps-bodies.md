# The Node client kept whole request bodies in memory

Status: fixed in 0.6. The buffer holds its own copy of each name.

An outside review of 0.5.0 found it. While no node was up, an HTTP server with a heap of 512 MB died after 32,000 forms of 16 KB.

V8 makes a slice of 13 or more characters a pointer into the longer string, and `record` stored the caller's strings. Python encodes each name, and Java's strings own their bytes, so neither had the fault.

`record` now copies the merchant and the region. A table of the last 10,000 names, whose keys are copies too, makes a known name cost one lookup. Skipping short names would save that lookup, but relies on V8's threshold.

`memory.test.js` allows 500 bytes for each buffered event, with few names and with all different.
