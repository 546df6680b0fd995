# Suspicions that nobody has shown

Those who tried to break [the fixes](bugs.md) noted these by reading. None was reproduced, so none has a test. Each needs to be shown and fixed, or refuted.
