# Calls to S3

Status: in force. The SDK's Apache client makes them, and one loop of our own tries them again.

## The problem

Outside tests showed that a cut download passed for a whole one, that a stalled upload over TLS hung for good, and that 409, 503 and failing credentials ended a command.

| Client | Verdict |
|---|---|
| The JDK's `HttpURLConnection`, with a check of the length | It mends the download. It cannot abort a write over TLS. |
| That, and ending the process when a call is far over its limit | A follower would need a service manager in order to go on. |
| The SDK's Netty client | It would tie the SDK to the version of Netty that nodes use, and make every call asynchronous. Not tried. |
| **The SDK's Apache 5 client** | Chosen. It is the SDK's default, throws on a short body, and closes the socket beneath TLS. |

## The tries

The SDK can be told to retry 409. But it resolves credentials once, outside its tries, and knows nothing of our checks for a length or an ETag. Two loops inside each other would multiply the limit. So its tries are off.
Ours last for 30 s, as a command's patience with the cluster does, and are three at least, so that a stall of five minutes is followed by another try. The worst call thus takes 15 minutes, or 30 if its credentials are slow too.
A 403 is not tried again. It makes the search for credentials start over, since the SDK's chain would keep to a machine's role that it took while STS was away.

The SDK ends a try by interrupting its thread, and that closes a `FileChannel`. So the temporary files are `RandomAccessFile`s.

## Not done

- AWS itself, single sign-on, and a profile's `role_arn` were not tried. A web identity was, against a mock.
- A backup's `HEAD` passes for an object in an archive class. The restore then fails as a read.
- A bucket that allows only conditional writes refuses the mending of a file, and the backup says so.
- A folder that cannot be synced fails an export, with the reason.
