# Device updates

## The problem

100,000 updates a second go to 100 subscribers, most of which want 1% of the devices. None may be lost, repeated or late when a broker is
killed or paused, and a frozen subscriber must cost the others nothing. nats.c blocks its caller when a broker stops reading, and a
broker holds what a subscriber does not read.

## Options

| Option | Result |
|---|---|
| A subject for each device, a message for each update | Not built. Earlier trials of NATS gave 421,000 messages a second, under the million needed, and two brokers double the messages |
| One numbered broadcast for each server, filtered by the client | Not built. Each of 100 subscribers would decode all 100,000 updates twice. Nothing would limit what a broker holds for a frozen one |
| **A stream for each subscriber: a cursor over the server's log, with a window** | Chosen. Filtering, repair and flow control are all the same cursor. It costs a scan of the log for each stream |
| One broker at a time, moving on after a silence (`alternatives/devices/devices_one_broker.patch`) | Saves about a quarter of the brokers' CPU (3.4 cores against 4.5). With that broker paused, updates took up to 545 ms and commands 224 ms; with two brokers, 7 to 23 ms and 2 to 11 ms |

Holes are repaired by going back, not by holding later batches: each broker keeps order, so the slower one soon delivers the same
batches in order, and a real hole needs both to lose one.

How often to send, with 12,000 devices and no fault (one 3 s run each; change `kBatchEvery` to repeat them):

| At most every | Updates p50 / p99 ms | Cores: control nodes + device servers |
|---|---|---|
| 0.1 ms | 3.0 / 24 | 5.3 + 4.2 |
| **2 ms** | 2.4 / 7.3 | 4.5 + 2.7 |
| 5 ms | 3.7 / 7.1 | 3.7 + 2.3 |

5 ms is cheaper, but uses half of the 10 ms target before any network. `GOMAXPROCS` of 2 and 4 for the brokers gave 3.2 and 4.2 cores,
under too uneven a load to justify a setting.

## Figures

One 32-core AMD EPYC VM, Debian 12, on loopback. **Other builds and tests shared the machine** (load average 30 to 85), so tails are
pessimistic, and each figure is from one run of 3 to 4 s. With a load average over 200, updates took up to 680 ms even with no fault. At about 200, a
second run of the first column gave p99s of 25 ms (updates) and 10 ms (commands), and 86 ms at most with a broker fault.

`bench/devices latency --seconds 4 [--devices 100000]`: 100,000 updates a second, 100 subscribers, 200 commands a second, and a run of a
small detector. No update was skipped, disordered or marked, and no train was lost.

| | 12,000 devices | 100,000 devices |
|---|---|---|
| `up` | 0.48 s | 0.92 s |
| Updates, no fault: p50 / p99 / max ms | 1.8 / 4.1 / 12 | 1.8 / 4.8 / 13 |
| Commands, no fault: p50 / p99 ms | 1.0 / 2.7 (4.6 in another run) | 1.1 / 3.4 |
| Slowest update, each broker paused and then killed | 49 ms | 25 ms |
| Slowest update, a subscriber frozen | 9 ms | 29 ms |

`bench/devices throughput --seconds 3` and `bench/devices tango --seconds 4`: one subscriber to 12,000 devices on 12 servers. A rate
counts if nothing was skipped and no update took 500 ms.

| | Highest rate that counted | Next rate tried, and what came | All current values | One `set`, median |
|---|---|---|---|---|
| C++ | 4,000,000 | 8,000,000: 7,430,000 | 0.055 s | |
| Python | 2,000,000 | 4,000,000: 1,980,000 | 0.065 s | 0.67 ms |
| `trainline watch --json` | 2,000,000 | 4,000,000: 2,950,000 | 0.069 s | 24 ms |
| Tango 9.3.4 | 100,000 | 150,000: 130,000 | 85 s | |

Tango sends each event at once, so at low rates its median delay is the better one: 0.3 ms against 1.4.

## What went wrong

- Tango first seemed to deliver nothing at 50,000 a second. The rate was not the cause: without a database, its client's watchdog
  missed the servers' heartbeats and cut events off after 10 s. Naming the host differently did not help. The benchmark stops that
  watchdog, and raises Tango's queue limits from 1,000.
- A command-line client joined its broker threads on exit, so a paused broker would have held it for a connect timeout. They are now
  left behind after 50 ms; `set` then took 82 ms with one broker paused.
- A subscriber crashed in `pthread_mutex_lock` during a trial with no window (`alternatives/devices/devices_no_window.patch`) at a million
  updates a second on an overloaded machine, so that trial gave no figure. The likely cause is in nats.c 3.4.1: its reading thread uses
  a subscription without holding it, and a connection that its ping timer has closed says so before that thread has ended.
  Subscriptions are now destroyed only after the closed callback.
- With TLS, ThreadSanitizer reported a write of 2 bytes into the buffer that another thread was sending: 3 reports for 6 killed brokers.
  nats.c calls `SSL_read` without the writers' lock until 3.11, and OpenSSL answers an unexpected end of the stream with an alert.
  `SSL_OP_IGNORE_UNEXPECTED_EOF` removes the alert: no report for 18 killed brokers. The threads still share OpenSSL's flags, which the
  sanitizer cannot see; by a reading of the code, that can drop a connection, which the protocol repairs. An external event loop would put all
  calls on one thread, but in 3.4.1 the ping timer then frees the TLS state under a read that is waiting, so it was not built.
- ThreadSanitizer found that the bus and the server took their locks in opposite orders during start-up. The bus now listens only when told.

## Current values in parts

A stream began with one snapshot of all its devices. For 300,000 counters that was 79 MB, over the brokers' limit, and for 100,000 the
first changes waited behind 600,000 current values. Cutting the snapshot into messages would mend only the first. Instead a batch
*introduces* a few devices, and carries the changes of those that are known already. A stream's position is then two numbers, and
the repair of holes covers both. The client asks for more only as its reader takes them, so a change waits behind some ten thousand
events at most, however many devices there are.

| `watch '*'` into a script that parses every line, at a load of 30 | One snapshot | In parts |
|---|---|---|
| Slowest change, 12,000 devices | 269 to 310 ms | 81 to 111 ms |
| Slowest change, 100,000 devices | 2.2 to 2.4 s | 118 to 132 ms |
| All current values, 100,000 devices | 2.2 to 2.5 s | 2.3 to 2.9 s |

In the same halls, `settings restore` of 12,000 took 9.5 to 9.7 s with one write at a time, and 0.54 to 0.69 s with up to 1,024
unanswered at each server.

## Late changes in a script

A Python script that read `watch '*'` saw changes up to 1.9 s old, while nodes failed and shell commands started as fast as they could. `bench/devices script` repeats that
against release 0.2.0, with two subscribers side by side. One's lines are only stamped with the time, by a process of its own. The other's are parsed and kept by a thread of
the program that starts the commands. Each row is one run of 40 to 45 s, at 24,000 updates a second, 125 to 160 commands a second and a load of about 45 on 32 cores.

| Devices | Slowest change, stamped (ms) | In the script (ms) | The script's longest garbage collection (ms) |
|---|---|---|---|
| 12,000 | 54 | 594 | 582 |
| 12,000 | 88 | 603 | 490 |
| 100,000 | 65 | 996 | 791 |

So the time is the script's. It keeps a million parsed lines, and each full collection walks them all while every thread stands still. The hall delivered within 90 ms, and nothing in it was changed.
The first script was not at hand, so this shows a cause that gives the same figures, and not that it was that script's. Its worst figure of 1.9 s was not reached.

## The judges at full size, and a late `watch`

A tester saw a `watch` of all devices get changes 0.6 to 1.5 s late on a crowded machine. That did not repeat. Each row is one run of the trials in `test_device_faults.py`, with 100,000 updates a second,
100 subscribers and the `small` profile's detector, at a load of 80 to 125 on 32 cores, much of it from builds at a lower priority. The judges found no violation.

| Devices | Faults | Slowest change outside an outage (ms) |
|---|---|---|
| 12,000 | Each broker paused and killed | 172 |
| 12,000 | Brokers, servers and clients paused, killed and cut off | 156 |
| 12,000 | Stalled syncs, a frozen file system, a server's power cut | 68 |
| 100,000 | Each broker paused and killed | 66 |
| 100,000 | Builders, storage and control nodes killed and paused, one straight after another | 99 |

The only causes known to give such figures are those above: a reader that stands still, and a load of over 200.
