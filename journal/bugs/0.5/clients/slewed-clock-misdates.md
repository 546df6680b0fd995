# Python and Node followed a host's clock while it was slewed

Status: fixed. Found by an outside test of the clients.

After two minutes of a slew by 5%, events were dated 5 s ahead. Of 11,456, 2,544 counted in another window, and none was called redated.

The offset to the cluster's time was renewed every ten minutes, or when the host's two clocks moved apart. A slew moves both alike.

The first attempt connected again every five seconds while the host's clock was wrong. In a unit test that kept the error under 500 ms at chrony's 8.3%. But it missed a clock that was right at the greeting, and cost a handshake each time.

Each receipt now has the cluster's time, in a new field at its end. If that is over 100 ms outside what the batch's round trip allows, the client connects again, at most every two seconds. This also follows a leap of the cluster's time.
In the first case the worst error is now 310 ms. It costs seven bytes in a receipt. Nodes of 0.4.0 leave it out.

The time first went into a field that was called unused. But the client of 0.3.0 reads that as the length of a text, and `UpgradeIT` failed.

The cases of a slew in `test_clock.py` (9,877 ms of error before) and `clock.test.js` show it, as do `ClientRulesIT.aReceiptShowsThatTheHostsClocksHaveDrifted` and `BinaryTest.aReceiptTellsTheTime`.
