# What streams and master files cannot promise

## A worker that dies with a train

Handing a train to a program and telling the dealer are two steps, and a worker can die between them. If it tells first, the train is counted and never used. If it tells last, the dealer
sees the same silence whether or not the train was used. So the train is now counted as `unconfirmed` until the worker asks again or leaves. That also covers death in the middle of the analysis.
Dealing it again was not chosen: a train that crashes one worker would then crash them all.

One case was a plain bug. After `poll` had returned `None`, a worker took its train after 15 s, because the dealer would soon forget the verdict. The dealer now leaves a train with a worker that already has the verdict, for as long as it hears that worker.

## A train that goes to two workers

A new coordinator that does not hear a worker cannot know whether it is dead, or is still being dealt trains by the old one. If it waits, one dead worker stops the group. If it goes on, both may deal one train.
Only a third party that both must ask can decide, which means a write to the catalog for each train. Streams must not load the recording, so the group goes on, and each train carries its ID.

## Master files at the limit of open files

HDF5 gives the fill value for a source that it cannot open, and [no layout makes that an error](geometry.md). The fill value is the one for masked pixels, so nothing wrong is read as a count.
A master with its own copy of the chunks would need one file, but doubles the size of just those runs that are largest. Joining ranges only moves the limit, and breaks the one file for each range that exports and resumed fetches rely on.
`fetch` now prints the `ulimit -n` that the folder needs.
