# A new, healthy cluster marked its first minute

Status: fixed in 0.6. Neither the nodes' first start nor a short wait is a fault for senders without watermarks.

In an outside stress test of 0.5.0, senders without watermarks and with 4% late events marked a new cluster's windows in three runs of three.

By reading, a late event made its sender seem to have begun before the nodes' start, which counted as a fault. Now a sender begins with the end of its first batch. Around the founding, only a fault after its first batch has arrived counts.

Our first build of [the new rule](../../../decisions/windows/cut-short-from-facts.md) marked that minute for another reason: cold nodes hold their first batches for over 300 ms. Such a wait now marks only a window that is closing, which can still be a cluster's first.

`CutShortScenariosTest.lateEventsFromBeforeANewClustersStartMarkNothing` and `RosterTest.lateEventsFromBeforeTheFoundingDoNotMakeItAFault` show the first cause.
