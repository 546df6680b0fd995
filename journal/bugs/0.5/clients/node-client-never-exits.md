# A Node process never ended if a node's first address failed

Status: fixed. Found by an outside test of the documents' promises.

With `localhost` resolving to `::1` and then `127.0.0.1`, a program was still alive 30 s after its last line.

The socket was unreferenced once, before it connected. Node tries each further address with a new handle, which does not inherit that. It is now unreferenced again once it has connected, at no cost.

`link.test.js` failed before.
