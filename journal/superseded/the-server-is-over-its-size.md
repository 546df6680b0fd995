# The server is over its size

Status: superseded. The limit was withdrawn, and `contracts` is part of `server` again. The server had 88,260 lines then.

The last count was 88,260 lines: 83,883 in the module `server`, and 4,377 in `contracts`.
Views, breakdowns, objectives and findings of labels took about 3,400 lines of the server, against an estimate of 1,450. Snapshots took 520.
A second search for mechanisms to delete found 89 lines, after [the first](../decisions/code/paying-for-lines.md) had found 191. A third found 18.

**`theServerDoesNotOutgrowItsLimit` passes only because `contracts` and `config`, 4,400 lines, became a module of their own.** That was done for the sake of this count, and deleted nothing.
Its one real gain is that the compiler now keeps those packages from using the rest. So `ServerLayoutTest` also counts both modules together, and that test is expected to fail.

What could still go, each at the price of a promise. The figures are estimates.

| Promise given up | Lines |
|---|--:|
| 0.5.0 runs beside this release, and its nested spans count once across the upgrade | 1,100 |
| Layouts that split a batch among groups | 560 |
| OTLP over gRPC | 420 |
| Folders of formats 8 and 9 open directly, and not only through 0.5.0 | 400 |
| BookKeeper's journal as a setting | 270 |

Even all of these are about 1,500 lines short. About 600 lines that only commands run could leave the server, which would delete nothing.
The archive of views [has little more to share](../decisions/code/paying-for-lines.md#a-third-search) with that of summaries.
