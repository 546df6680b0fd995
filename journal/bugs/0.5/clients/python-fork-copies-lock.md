# A fork during the Python client's first lookup hung the workers

Status: fixed. Found by an outside test of the clients.

A parent recorded one event and forked eight workers. In 7 of 12 starts some never sent, and hung in their own next name lookup. With TLS, some hung in the handshake.

The sending thread's first lookup imports `encodings.idna`, and a fork copied that import's lock, whose owner does not exist in the child. The hang with TLS was not traced; it looks like a lock of OpenSSL's.

The codec is now loaded with the package, and a fork waits while a sending thread is in the resolver or in OpenSSL. The handshake and the greeting no longer block, so that a silent node holds up no fork.
One lock for all clients would have been simpler, but one client's slow lookup would have stopped the others.

The cost: a slow name server can delay a fork, by ten seconds at most. A server that forks without running Python's hooks is not held back.

`test_a_fork_copies_no_import_or_lookup_that_is_under_way` failed before on both counts. The case with TLS has no test.
