# `/-/safe-to-stop` overlooks a voter that has never joined

Status: open. Found by an outside test of the operator's tools of 0.4.0.

One of three listed voters never started, and was given up. `status` showed no node as down, and `/-/safe-to-stop` gave 200. Stopping a second voter then ended the quorum, and starting it again did not help, in 2 of 2 runs. A voter is overlooked too if four of five found the cluster, or if `add-voters` names a host that never starts.

`StatusSurvey` lists only members, and a node becomes one by joining. `SafeToStop` goes by that list.

No fix was tried. The status could list each other holder of a seat as a voter that is down.

`FourCopiesIT.noVoterMayStopWhileAnotherHasNeverJoined` is expected to fail.
