# The bridge exits if Kafka is away and the broker's name does not resolve

Status: fixed.

## How it showed

Found by a tester of the clients. A real broker was stopped, and its host name was taken away meanwhile, as happens when its container is down.
A running bridge exited with status 1 after about 25 s, with 100 of 200 records saved. A bridge that was given the IP address ran on and saved all 200.

## Cause

After a timeout the bridge joins its group afresh with new Kafka clients. Their constructors resolve `bootstrap.servers`, and if no name resolves they throw an exception that `KafkaBridge` did not retry.

## Fix

That one failure is now a passing error, for the consumer and for the admin client. Only the first look at Kafka, at the start, takes it for a mistake in the options.
Any other reason why a client does not start still ends the bridge, and the admin client's reason is now shown too.

## Cost

A bridge whose brokers' names are gone for good runs on, and warns twice a second. Kafka has no exception of its own for this case, so the bridge knows it by the property that the message names. The test fails if that wording changes.

## Test

`KafkaBridgeTest.aRunningBridgeWaitsForItsBrokersNameToResolveAgain` fails without the fix. The two other tests of that class show that mistakes in the options still end the bridge.
The tester's case was run again, and the bridge saved 200 of 200.
