# The order of commands, and stops

## The problem

While a device server was away for 2 s, a move and then a stop were given. In 6 of 14 tries the stop was applied first, and the
motor ran. Each command was repeated on its own 200 ms timer, so whichever timer fired first after the server's return won.

Two promises are wanted. One client's commands to a device apply in order. A stop cancels every move that was given before it, by
any client. The second is the hard one: the clients share no clock, and the move may not have left its client yet.

## One client's order

| Option | Result |
|---|---|
| Number the commands, and let the server hold back those that come early | Not built. The server must learn when a missing number has been given up, and must keep a counter for each client and device |
| **One unanswered command for each device** | Chosen. A client gives up only after the server's deadline, so the next command can never be overtaken. It needs nothing of the server |

The cost is a round trip for each command that one client gives to one device, which a blocking caller paid already. A stop does not
wait, or it would sit behind the move that it is meant to cancel.

## "Given before it"

| Option | Result |
|---|---|
| Empty the server's queue on a stop | Misses the move that is still on its way, which is the case that was seen |
| Compare wall clocks | A client whose clock is ahead cannot be stopped, and one whose clock is behind cannot move |
| A count of stops, which a move must quote | Not built. A client that first hears from the server after the stop quotes the new count |
| **The moment of giving, as a span of the server's uptime** | Chosen. Deadlines are already translated so |

A stamp was made after its request was sent and before its answer arrived, which bounds the moment of giving on both sides. A device
keeps the uptime at which its last stop arrived. I first meant to use the stop's own moment of giving, but its upper bound is loose by
the whole outage, and a move that arrives just before a stop is stopped by it anyway.

With only the lower bound, `a.stop(); b.move()` from two connections is refused: a stamp that is 2 s old is 4 ms off for drift alone.
Delaying the stop's answer by the uncertainty, as Spanner does with commits, would need a bound on it. Instead the server says "too
close to tell" when the stop lies within the span. The refusal carries a fresh stamp, so the client narrows the span and asks again.
After 20 tries the stop wins. A client's own stop and move are compared by its own clock, which is exact.

A restart must not forget a stop. Refusing every move that was given before the server started is safe, but would turn each quick
restart into refused moves. So the server stores the boot clock of its last stop, one value for all its devices, and falls back on
refusing only when the boot ID has changed.

The server cannot know which of a driver's commands move something, so every call but `stop` and `reset` counts as a move.

## The console

Eight threads each waited on one command, so eight commands to a dead server shut out a stop. Now no thread waits. The browser has
the same fault one level up, with six connections to a host; the page gives up its oldest requests, reads first, to make room.

A frozen console applied a click a minute late, because the deadline began when the request was read. The kernel knows how long a
request has lain in its socket (`TCP_INFO`), which covers scripts. It does not cover a request that waits in the browser, or behind a
TLS handshake, so the page also reads the console's clock after the click and says when the click was.

## Checks

`tests/device_sim/order_test.cpp` runs three clients with unrelated clocks over a network that loses and holds messages, with pauses,
a blocked driver and restarts. The judge of `test_device_faults.py` checks the same of real processes, and also that no move is
cancelled without a stop, since a server that cancelled everything would keep both promises.

Each part was taken out in turn, over 20 seeds. Without the check of when a move was given, or without the one unanswered command, all
20 break the order. Without the narrowing, all 20 refuse a move that follows another client's stop.

The round trip's cost showed in the fault trial with 12,000 devices, on a machine at a load of 80. Round trips took 50 to 100 ms there,
each client gave each of three devices eight commands a second, and those that queued ran out of their 1 s. No order was broken in
the violations that I read. If a client ever needs more than a command for each round trip, the server must hold back early ones.
