# Doubtful spans hid a suspect, and began changes

Status: fixed. Found by a check of [the new pairing](../../../superseded/pairing-by-proof.md), before its release.

| How it showed | Cause | Fix |
|---|---|---|
| A server failed 20 of 100 requests, and was no suspect, since it also had 20 doubtful ones that succeeded. | All of a name's doubts were taken from its failed or slow events. | `Doubts` counts the failed and the slow ones by themselves. |
| A Collector began to filter internal spans. A merchant had `count` 400 and `lower` 100, and yet `merchant_surged` and `region_failing` began. | The baseline read the summaries, and not the widened bounds. | It takes the doubts off a merchant's count, a region's failures and its tail. |

## Cost

Six more small tables in a window that has doubts. A real surge that consists only of doubtful spans is not listed.

## Test

`BaselineTest.doubtfulEventsThatSucceededHideNoFailingServer` and `noChangeBeginsOnDoubtfulEventsAlone` failed before.
