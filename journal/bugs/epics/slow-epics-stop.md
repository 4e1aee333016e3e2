# A motor shows UNKNOWN while its move waits for a slow stop

A model that checked the fixes in `awkward-moments.md` found this with the real motor record. The move waits within its driver's call, and a call of over 3 s counts as blocked.

It was [fixed later](../../device-limits.md). Returning early would report a move as applied before it was sent, and the old fault, a dropped move, was worse.
