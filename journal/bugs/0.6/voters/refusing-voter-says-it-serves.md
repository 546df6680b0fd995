# A single voter that had refused a write still said that it served

Status: fixed in 0.6.

`SeatGrowthTest.aRunningSingleVoterGoesOn...` failed once in CI with "v0 serves". A single voter that [nobody confirms](../../../decisions/voters/single-voter-asks-before-each-write.md) refuses the write and ends its server.
The client could learn that up to half a second before `waitingFor` gave any reason. Only the report was wrong, since every write is refused from the first refusal on.

`waitingFor` now reads the flag that the refusal sets. The test is unchanged.

To repeat it, a scratch copy slowed the server's shutdown and did not wait for the client to close. Two of three runs then failed in the same way, and none of three with the fix.
CI's own run left no trace, so that it had this cause is an inference.
