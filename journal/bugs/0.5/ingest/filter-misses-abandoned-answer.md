# On Jetty, the filter missed an asynchronous request whose caller had left before a large answer

Status: fixed. Found by an outside test of the clients.

A handler answered after 600 ms with 200 KB, and its caller gave up after 300 ms. None of 50 such requests counted, in three runs. Tomcat and Undertow recorded all.

After the last asynchronous dispatch, the filter waited for `onComplete`, which Jetty does not call in that case. It now records a request at the end of any dispatch that leaves it synchronous.
So the latency no longer includes the container's last flush, just as for a plain request.

`MagpieFilterTest.theLastAsynchronousDispatchIsRecordedWithoutACompletion` failed before.
