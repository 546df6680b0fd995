# A new cluster keeps three copies until enough of its machines have joined

Status: open. Found by an outside test of the operator's tools.

One of five listed machines stayed down at the first start. The cluster was ready, showed no node as down, and said "3 copies, receipts at 2", in 2 of 2 runs. With all five it kept four. No loss was seen, but such segments have [the weaknesses of three copies](resumes-by-deployment.md), and by reading they never get a fourth.

`Copies.in` counts members, and a node is none before it has joined once. Four machines now keep four copies, which covers the case that was seen. The cause remains, and shows if one of four machines is absent.

No fix was tried. `setup` could write down how many storage machines to expect. [An absent voter](bug-safe-despite-absent-voter.md) is overlooked for the same reason.

`FourCopiesIT.aNewClusterKeepsFourCopiesThoughOneOfItsMachinesIsDown` is expected to fail.
