# `regions open` could retire a region that had just been registered

Status: fixed. An outside test of the operator's tools found it by reading. The race was not run.

`regions open`, and `regions fix` without names, read the list and wrote it back. A region that a sender registered in between was retired.

`PUT /v1/regions` may now leave `regions` out, as it could the limit, and the commands do so. The list is then kept within one compare-and-set. A node of 0.4.0 refuses that request with 400, so the new command needs an upgraded node.

`RegionRegistrantsTest.openingTheListRetiresNoRegion` and `HttpTest` cover the new request.
