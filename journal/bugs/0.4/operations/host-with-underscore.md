# A host name with _ was accepted by the node, and by no caller

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

With `host = "magpie_1"` the node ran, but `top`, `verify` and `drain` failed with "is not a URL", even when they were given its address.

## Cause

The configuration allowed a character that host names may not hold, and that Java's URLs refuse.

## Fix

The configuration refuses any host that cannot be part of a URL, and says why.

## Cost

Such a node needs another name, or its IP address.

## Test

`NodeConfigTest.aMistakeIsNamed`.

## Review

A second engineer tried twelve odd hosts. The check skipped every host with a colon, so `1:2:3` and `:::` passed, though no URL can hold them. They are now refused too, and the test has a row for that.
