# A jar of their own for torture, bench and shapes

Status: in force. The packages of these three commands are in `lab/experiments`, whose jar the launcher adds only for commands that run or list them.

A review of 0.5.0 counted 7,820 lines of fault injection and benchmarks on every node's class path.

| Option | Verdict |
|---|---|
| Move the commands too, into a module above `cli`, and find them as services | Not built. The end-to-end tests use `ClockedNode` and `Sandbox`, and `cli` makes the archive, so both would need another module. |
| Move the packages into a module below `cli`, and leave the commands' options in `cli` | Chosen. The files were only renamed. |

The launcher adds `lib/experiments` for the three commands, `help`, `completion`, and a first argument that is an option. Without that folder, `Magpie` leaves the three commands out.
So a mistyped `magpie tortur` no longer gets a suggestion. `ArchitectureTest` lets no other class use these packages, and `ArchiveIT` runs the help and the completion from the archive.
