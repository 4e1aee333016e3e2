# The check of 0.5.0 as released

Three models that had not written the code tested ab6cd6a5 for 15 to 40 minutes each, at a load of up to 120 on 32 cores. They found 18 bugs. Five more then tried to break the fixes.
What they found is in [`bugs`](bugs) or in the [known issues](../docs/known-issues.md).

## The record against the promises

Sixteen soaks at 10 to 1,000 Hz made 53,078 requests and 175,023 saved trains through 273 faults. Their checker noticed all 21 falsifications. 138 losses that `status` claimed to survive were inflicted.

| Promises | |
|---|---|
| Broke | Claims of survival, in four ways; protection of a new run's constants; each train once in a stream |
| Held | Verdicts, file order, pixels, device replies and their order, old or empty nodes catching up, drains, the times of 500 ms and 2.5 s |
| Not tried | Overload, full scale, clocks, full or several disks, racks, `recover`, EPICS, security, times of recovery |

The operator's tools removed no last copy in eight upgrades of 0.4.0 with crashes, and four mixes of drains, exports and lost disks. All readers agreed on which pixels are unknown.
C++ drivers, interlocks, the EPICS motor record and Bluesky's pauses were only read.

On the fixes, two soaks ran: one with faults of the control nodes, and one with power cuts. The checker's only suspect was a fetch that exited with 1 and named the trains that had no verdict yet after an outage. The whole check has not been repeated on them.

## Leads

- A paused control node may commit a stale order to free. Files that are already in the archive are accepted with no fsync. `run delete` may take an incomplete salvage in an export's folder for proof.
- A restored catalog does not renew a storage node's count of unsettled shares.
- Bundled rebuilds are not cancelled by a new placement, and a salvage of their range waits behind them.
- A `reset` that waits behind a stop could abandon a later move. `reset` also confirms copied values that `status` never named.
- Salvage does not restore which keys a run lacked, so keys that are stated later may not count a salvaged run's photons.
- An EPICS write's check that the record holds the value ignores the rounding of float32.
