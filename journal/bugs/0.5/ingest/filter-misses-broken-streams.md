# The servlet filter never recorded a stream that broke

Status: fixed. Found by an outside test of the clients.

Of 100 requests, none was recorded if callers hung up before a stream's first event on Tomcat, or if a stream threw after its first bytes on Jetty.

The filter recorded an asynchronous request only in `onComplete`. Tomcat may call only `onError`, and Jetty calls neither. The filter now records at the first of `onComplete`, `onError`, and a dispatch that throws.

The cost: it sees Jetty's dispatch only if it is registered for `ASYNC` too, which is one more line in the guide's bean.

Both cases of `MagpieFilterTest`, which replays the containers' calls, failed before.
