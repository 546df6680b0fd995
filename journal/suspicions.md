# Suspicions that nobody has shown

Those who tried to break [the fixes](bugs.md) noted these by reading, or saw them in runs that nobody traced. None was reproduced, so none has a test. Each needs to be shown and fixed, or refuted.


## Seen, but not traced

