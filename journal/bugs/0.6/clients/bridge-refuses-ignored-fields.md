# The bridge set a record aside for a field that it does not read

Status: fixed in 0.6. The bridge skips over other fields, and no longer builds a tree of the record.

An outside review of 0.5.0 found it, with the `NaN` that Python's `json.dumps` writes, and with 1,200 levels of nesting. Jackson's limits on the length of numbers and keys had the same effect.

Raising the limits alone would have made the tree convert a number of a million digits. `FieldFinder` reads only the five paths, in one pass, which also replaces the six passes that a repeated key used to take.

`EventFormatTest.anIgnoredFieldMayHoldWhatAProducersLibraryWrites` shows it.
