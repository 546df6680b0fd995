# A slow source was no suspect in windows that were cut short

Status: open. Found by [the outside check of 0.4.0](../audit/checks/2027-01-09-release.md).

In four windows that were cut short, over 97% of one source's requests were slow, and no result named it.

The cause was not traced. A guess is the caution that [keeps innocent sources from being blamed](bug-first-limit-blames-innocent.md). No fix was tried.

It has no test, since it has not been reproduced.
