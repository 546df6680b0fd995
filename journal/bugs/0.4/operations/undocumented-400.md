# Five routes gave a status that their description lacked

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

The routes under `/v1/nodes/{id}` answered 400 to an id that is not UTF-8, and `openapi.json` did not list that status for them.

## Cause

The path is checked before any route sees it, and no test had sent a malformed one to these routes.

## Fix

The description lists 400 for all five. The refusal itself was right.

## Cost

None.

## Test

`OpenApiIT` sends such an id to each, and holds the answer to the description.

## Review

Someone else read it, and found nothing wrong.
