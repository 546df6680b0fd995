# A step of the machine's clock failed the end-to-end tests

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

In one full run the machine was suspended four times, and seven end-to-end tests failed. The torture reported a broken promise for the same reason.

## Cause

The tests' clusters met [a fault that no test had asked for](../../open/all-machines-suspended.md).

## Fix

`scripts/test` runs under `scripts/steady-clock`, which preloads a small library. In every process of the run the time of day is then elapsed time plus one fixed offset. No test's limit has changed.
Prometheus reads the clock without the C library, so its test now asks Prometheus for the time. Outside the tests, the torture records a step of its own clock, and gives `UNKNOWN` for the promise to resume.

## Cost

A machine without a C compiler runs the tests on its own clock, as before.

## Test

`SteadyClockTest`, and `CheckerTest.cannotTellWhetherItResumedIfTheRecordersClockStepped`.

## Review

Someone else only read it, and found no assertion or limit changed. The tests no longer meet steps of the clock by chance, but those that make their own still do. `UNKNOWN` still fails a test.
