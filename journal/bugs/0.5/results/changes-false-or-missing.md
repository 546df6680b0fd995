# Three changes could be false or missing

Status: fixed. Outside tests of the answers and of the history noted them by reading. Each was then shown by a test in `BaselineTest`, which failed before.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One request in twenty fails, but by luck none of a region's first 160. When its traffic rose, it was listed as `region_failing`, and stayed so. | Luck had to have a chance of e^-20 in the window, but only e^-3 in the baseline. Merchants had been mended, and regions had not. | The baseline must rule the new share out too (`Average.rulesOut`). The cap on what it learns allows for the same luck. Without that it would learn 1.9%, with the large window's weight, and the next window would list the change. | `failuresThatAQuietStartMissedByLuckAreNoChange` |
| One whole window without events ended `merchant_vanished`, and the next began it with a new `since`. | Merchants were not judged in such a window, and only what is judged lasts. | They are judged, and nothing is learnt. | `aWindowWithoutEventsDoesNotBringAVanishedMerchantBack` |
| 100 windows after a fleet had grown from 40 to 50, ten sources stopped, and there was no `sources_silent`. | While the average lagged, each window added up to the square root of the fleet to the usual variation. | Above the average, a window counts by its difference from the one before. | `aFleetThatHasGrownMissesAFifthOfItsSources` |

## Cost

A region's failures are a change only once its baseline has seen enough events to expect about 20 failures at the new share. A region with 160 events behind it must so fail an eighth of its requests.
`aSmallYoungRegionThatFailsWhollyIsAChange` guards that. Its failing sources and merchants need no baseline.
