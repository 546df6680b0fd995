# Many refused regions made a client drop its good events

Status: fixed. Found by an outside test of the clients.

At 4,000 events a second, one in four named one of 1,000 regions that were not on the fixed list. Python dropped 147,408 of 175,206 good events, and Node and Java many too.

A refused batch was split into one for each region, and those went before all new events, at about 120 a second.

A refusal now names the batch's new regions if not one more may be registered: the list is fixed or full, or the token is at its limit. The other events then go again in one batch.
If there is room for some, the clients split by region as before, which fills the list. Remembering refused regions in the client needs no new field, but would refuse a region that has just been allowed, and fails if each name is new.

In the first case Python now saved all 169,919 good events, and Java all 152,697.

The cost is a longer refusal. Older clients ignore the field. The Java client sends the barred events once more, in one batch, so that its listener hears one outcome for them.

`ClientRulesIT.manyBarredRegionsDoNotCostABatchEach` and `MetadataTest.aRefusalBarsOnlyRegionsThatWouldBeRefusedAlone` show it.
