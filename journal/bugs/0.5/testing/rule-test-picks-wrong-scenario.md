# A test of the failover rules could pick the wrong scenario

Status: fixed. Found in a run of the scenarios by one of those who fixed the budgets of memory.

## How it showed

`FailoverRulesTest.isNeeded` failed with a `NullPointerException` for the rule that a stalled owner may hold a window only for so long.

## Cause

A rule names its scenario by the beginning of its name. A later test, which is expected to fail and is not repeated, began with the same words. The order in which Java lists a class's methods differs between runs.

## Fix

Only repeated scenarios are considered, since the test needs their seeds. What it demands of them is unchanged.

## Test

`FailoverRulesTest` itself.
