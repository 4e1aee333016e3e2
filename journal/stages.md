# Users' stages

## The problem

A train that crashes a stage inside a builder is retried on the next builder, and so on through all 40.
A thread cannot be stopped when it hangs. So a stage needs a process of its own.

## Choices

**What it is given.** Handing over the compressed pieces needs no copy, but decoding at about 0.5 GB/s
would take 1.5 s for a full train. The builder instead writes corrected frames into shared memory while
they are in cache. That memory is touched at start-up, because first touches were measured elsewhere at
up to 4 s per GB on a busy machine, and they would fall on the builder's loop.

**Where the result goes.** In the verdict, so it is as durable as the ledger and cannot be from another
attempt than the stored one. That is why it is limited to 512 numbers, and why the verdict waits for it.
A result that came later would need its own command, and a rule for ranges that are already sealed.

**Starting the process.** A stage that crashes on every train is started ten times a second.
`alternatives/clients/spawn_cost.cpp` times a start and the next pass over 2 GiB of the parent's memory:

| | `fork` | `posix_spawn` |
|---|---|---|
| Huge pages | 17–20 ms | 10 ms |
| Small pages | 755–762 ms | 14 ms |

A builder asks for huge pages but may not get them, so stages do not use `start_process`, which forks.

**Waiting.** The builder polls the stage's socket every 2 ms while a train is with it. One state machine on
the loop then handles answers, deaths and deadlines, and nothing waits for a child.
