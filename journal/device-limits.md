# Device values at the edge of their types and limits

## Arrays that change too fast

43 arrays of 64 KiB at 10 Hz are three times what a run can store. A run of 15 s stayed `draining`, and the hall's memory passed 7.9 GB after 24 s, still growing.

| Cause | Now |
|---|---|
| Each control node kept two minutes of all values | At most 256 MB of large ones. The oldest become unknown, which also bounds how far recording falls behind |
| To fill an entry of 3 MB, it copied the whole backlog, then half of it, and so on | It counts first, and copies once |
| Each range had a limit, but any number could wait to be sealed | 96 MB in all |

The run then ended after 31 s, with memory level at 6.4 GB, in one trial on a crowded machine with an `-O1` build. The three were not measured alone.
That is bounded, and not small: every node holds the catalog. Large values belong in pieces.

## Integers beyond 2⁵³

EXtra-data reads joined runs as the first one's type, so a type that depends on the values rounds them ([recorded-forms.md](bugs/devices/recorded-forms.md)). Each remedy changes some script:

| Remedy | Cost |
|---|---|
| Always i64 | Unknown is -2⁶³ for every counter, which silently spoils means |
| Declare 64 bits in the driver | A field in the SDK, the protocol and the catalog. Each existing driver loses its large values |
| `value` always f64, with an i64 `exact` beside it | Built first. But exact large values in `value` are a released promise, and scripts that read nanosecond stamps silently got NaN |
| An enumeration over i64 | Tried with h5py. HDF5 converts it to a float all the same |
| **Large values in an opaque type that h5py reads as int64, and `exact` beside every integer** | Joining with a run of small values fails, where it rounded. That script, and readers of large values that do not use h5py, read `exact` |

Arrays of different lengths still make `union` fail, with an error. Padding all to 8,192 would cost 64 KiB for each train.

## EPICS fields of unknown type

Channel Access shows an unsigned field as the next wider type. For a record type that the gateway does not know, and with no limits, it now sends only what every type behind that form can hold.
Refusing all negative values would have hit many floating-point fields, so it first reads the field as text: only those have a decimal point.

The first state beyond an unlabelled `mbbo`'s table stays a limit. The record is the same as one that has this state, and [refusing it turned real states away](bugs/epics/epics-other-values.md). The new key `limits` lets users say which they have.

PVs still stay unknown while a write may lie in their old connection ([why](bugs/epics/epics-slow-return.md)). That costs time, and gives no wrong answer.

## A lock and a wrong clock

A clock that is ahead at a restart looks like a long downtime. [Three remedies](bugs/devices/lock-and-boot-clock.md) had been rejected, but there is a second clock in every command: its sender's.
A lock now also stores its end by its holder's clock, and has ended only if both clocks say so. If client and server are ahead together, nothing can tell.

## A motor that waits for its stop

It showed `UNKNOWN`, since a call of over 3 s counted as blocked. A call that goes on setting its state is plainly alive, and no longer counts.
