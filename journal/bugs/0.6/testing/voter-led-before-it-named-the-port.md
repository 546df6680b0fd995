# A voter led before it had named the blocked port

Status: fixed in 0.6, in the test. The server is unchanged.

`SingleFaultTest.theOthersPassOverALeaderWhosePortTheyCannotReachAndNameIt` failed once in CI, after 1.1 s: v0 served, where it should first have named v2's port.

A voter works out why it waits twice a second. Having failed to reach v2, v0 wins the next election itself, which takes about as long. In 55 runs it named the port after 1.2 s or more, and for as little as 52 ms before it served.
So a quick run can miss that moment. An operator loses nothing then, since nothing waits.

It is now two tests. In `aVoterNamesThePortOfALeaderThatItCannotReach`, v0's own port is blocked too, so it must go on naming v2's and must not serve. The other keeps the faults and the limit of 20 s, and starts v1 once v0 names the port or serves.
