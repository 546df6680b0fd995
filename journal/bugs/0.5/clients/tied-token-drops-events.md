# Clients threw away every event after their source was tied to another token

Status: fixed. Found by an outside test of the clients.

The token's file had long held the new token. Yet from the tie on, all three clients counted each event as `refused`: about 3,600 of 6,000.

A connection keeps the token with which it was opened. The node answered each batch with 403 and kept the connection, and the clients took that as final.
They now hold the batch and connect again, as after 401, and so read the file again. Ending the connection on the node would also mend clients that are already deployed; that was not done.

The cost: a client whose token never may use its source now fills its buffer and warns, where it counted `refused` at once.

`ClientRulesIT.aBatchThatItsTokenMayNotSendIsHeldForANewConnection` shows it. `TokenLimitsIT` waited for such a batch to be given up, and timed out after the fix. It now asserts that the node refuses the batch again, and that it stays pending and unsaved.
