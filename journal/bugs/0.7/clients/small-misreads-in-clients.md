# Four small faults of the clients

Status: fixed in 0.7. Each has a line below.

Outside tests, by a new user and of the clients, found these.

- Node took `record(merchant, region, us, { labels })` for a failed request. Python did the same with a dict.
- Python spelt the label 402.0 otherwise than 402.
- The Python client did not install with Debian 12's setuptools 66.
- Java's heap grew to three times the buffer if each event's unit was a new string.

## Cause

Any object is true. A float stood for its text. The licence was given in a form that needs setuptools 77. Each unit's string was kept, and not charged.

## Fix

Node takes options there, and counts any other object but an `Error` as invalid. Python counts a dict as invalid, and drops a zero fraction. The licence is a classifier. Java shares equal units, and charges the others.
Python also passes `getaddrinfo` its arguments by position, which eventlet was seen to need. That was not tried.

## Cost

A program that passed its own error object as `failed` must pass a boolean.

## Tests

Node's `client.test.js`, Python's `test_client.py` and `test_package.py`, and `BufferHeapTest`.
