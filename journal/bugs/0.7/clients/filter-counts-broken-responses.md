# The servlet filter counted broken responses of Spring MVC as successes

Status: fixed in 0.7. It looks for the exception that Spring has swallowed.

An outside test of the clients broke responses after their first bytes in Spring Boot. A list whose 401st row threw counted as a success with the status 200, 15 times of 15.

## Cause

Spring's resolver swallows an exception once the response is committed. The filter saw a dispatch that returned with 200.

## Fix

Spring leaves that exception in an attribute of the request. With a status below 300 it now makes the request a failure. The filter also takes an amount that is a `Short`, a `BigInteger` or a whole `BigDecimal`.

## Cost

An application whose exception handler answers 200 now has those requests counted as failed, as the guide has always said.

## Tests

`SpringBootTest`, at `/breaks`.
