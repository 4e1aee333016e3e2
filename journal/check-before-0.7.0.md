# The check before 0.7.0

A model that had not written the code listed the promises, and recorded what clients sent and heard on real processes while nodes failed. It did so on dac7f33e with its fixes as they came, on 0572e4ce, and last on the Release build of **e9044f6d**.
The results below are of that last pass: 34 scenarios, once each, at a load of about 55 to 148 on 32 cores, with the data in memory.

The rig started the halls and injected the faults. The judging was new code, which read the ledger's JSON, and the files with plain h5py. Two of the checks of readers used `open_run` and streams.
A sender of its own wrote each UDP frame's trigger into its pixels. Replayed frames came from a prime number of different images. Most runs were read back with one more storage node killed.

**In 1,978,818 trains and 26 billion compared pixels, no saved train was lost, no pixel was wrong, no verdict changed, and no ID lacked its row.** The judge noticed all 7 falsifications.
The checker mended three bugs itself, so nobody independent has checked those mends.

## The record against the promises

| Promise | Scenario | Result |
|---|---|---|
| 1, 2, 3 and 6: accounted for, safe, in order, unchanged | All below | Held |
| One node's failure costs no train, and a front-end's only its module | A builder killed and paused, storage paused and wiped, the leader killed, a front-end paused and killed. At 10 Hz, 2 kHz and 10 kHz in shared memory, and at 2 kHz over TCP and from UDP with lost packets | Held |
| A builder's pause delays no train by 2.5 s | The same, for 3 s | Held |
| 4: changes come in order within 500 ms | 2,531 commands in those five. The slowest change took 26 ms | Held. No device server failed |
| Cuts cost nothing, and a front-end's slow link only its module | Seven cuts at 2 kHz, one way or from one peer, and a link at two thirds of the beam | Held |
| Two failures at once, in a hall that survives two | Two builders, two wiped storage nodes, two of five control nodes, and three mixed pairs, at 2 and 10 kHz | Held |
| Outages | A builder dies in a stall of all storage. A builder and a storage node restart with no control node | Held |
| Nothing is wrong after more faults than a hall survives | Two storms of overlapping kills and pauses at 2 kHz | Held |
| A power cut costs only unsaved trains | Three cuts on ext4 at 2 kHz, one during recovery, and one with two detectors and a source | Held |
| No complete train mixes triggers | A module's IDs off by -1 to 64 at 2 kHz, with timestamps, while builders die | Held |
| 5: overload does no damage, and ends within 5 s | Links at 150%, and each role slowed 100 times at 10 kHz | Held |
| At 150%, 90% of capacity is saved and under 2% is partial | Front-ends' links: 95%. Storage's: 93% | Held |
| The same | Builders' links, with blocks: **86% at 2 kHz, and 82% at 500 Hz**, with under 1% partial | **Broke** |
| A slow detector delays no other | Its builders paused for 4 s | Held |
| The same | It overloads storage's links: the main detector's trains took **up to 3.4 s**, and none was lost | **Broke**, as known issue 2.148 feared |
| The veto keeps every hit and audited frame, the same in all modules | Spots at 10 Hz and 2 kHz, and hits at 2 kHz. Three retunings, six builders killed, a front-end dead for 5 s, no control node for 3 s | Held. Blanks were kept only around the last two faults |
| A rolling restart costs nothing | Under UDP beam with a storage node dead for good: 16 modules at 10 Hz, and 2 at 2 kHz. With two detectors and a source | Held |
| With a spare, trains are complete within `buffer_s` and 2 s | A front-end cut off at 2 kHz, which then returns. It took 2.1 s | Held |
| 7: nothing saved is deleted by mistake | An archive frees trains during a run at 2 kHz, with deaths and a drain | Held |
| Full disks end a run with no loss | Two detectors at 2 kHz | Held |
| A DECTRIS detector loses only what it did not send | 2 kHz, with a builder, a storage node and the leader killed | Held |
| Queued runs leave out no trigger | 61 runs at 1 kHz, with the same deaths | Held |
| All readers agree | 40,000 trains of photons, spots, I(q) and a source, through faults: a stream, `fetch --follow`, `fetch`, `export` and `salvage` | Held |
| Reasons are true | In most scenarios, each incomplete train had to lie at a fault that explains it. Its words were checked for dead front-ends, lost packets, unsent images and overload | Held, but for the first lead below |

The share of capacity is over 25 s, which includes the first seconds, in which it is lowest. Over the last 15 s it was 91% at 2 kHz and 84% at 500 Hz. The builders' links were full throughout.
Release 0.6.0 saved 80% in one try of the 500 Hz case, and left 11% partial. So that promise was not kept before either.

**Not tried:** clocks, detectors without timestamps, faults of device servers, EPICS, the console, the bridge, security, upgrades, lost control disks, damaged or hanging disks, overloaded processors' share of capacity, and separate machines.

## How the issues were to end

| Issue | Result |
|---|---|
| 57: two modules of measured frames by UDP at 2 kHz, with a builder and a storage node killed | **Not shown at 2 kHz.** In the one try, at a load of 54 to 69, the emulator sent only 1,337 Hz. All 20,000 trains were complete and read back bit for bit, and no packet was lost. But they were saved up to 11 s late, so the hall did not keep up either. The machine's load was not told apart from the hall's own limit. At 300 Hz it held, on dac7f33e |
| 61: a pump-probe scan of two detectors, an EIGER, a 2 MB camera up to 1.2 s late, a digitizer, two monitors and an event list, while sources, builders, storage and the leader fail | Held, with 250 recorded devices. **The 2,000 that it asks for are more than a run may record.** Only a dead front-end's module, and what a dead or stalled program did not hand in, were missing. The steps came from `add_step`, not Bluesky |
| 62: the veto while builders die | Held with 2 and 8 modules. The 56 modules on capped links were not tried, so nothing had to be shed |
| 63: a rolling restart with a dead storage node, and a spare at 2 kHz | Both held. The restart was on links with no cap, and how much data it moved was not measured |

## Bugs found on dac7f33e

| Bug | Outcome |
|---|---|
| [No run of over 32,768 trains that chose frames could be fetched](bugs/clients/long-runs-that-choose-frames.md) | Mended |
| [After an overload at kilohertz, replay went on dropping trains](bugs/builders/readout-that-sheds-for-ever.md) | Mended |
| A followed folder differed from a plain fetch in a source's hidden bytes | Mended, and told with the first |
| Overloaded builders' links waste a tenth to a fifth of what they carry, with blocks | Open. The work on overload first made 11% to 25% of these trains partial, and that was mended |

## Promises of 0.6.0 that are weaker

| 0.6.0 | Now |
|---|---|
| A front-end's slow link costs only its module | With builders that have under 25% to spare, whole trains can be lost too |
| A builder's death while storage is stalled costs nothing, if there was room for copies | If storage stays behind, only about one train in 25 has a copy (2.130) |
| At twice what builders' processors carry, the simulator saves over 80% | The promise became a known issue (2.38) |
| No complete train mixes triggers, except under a stated jitter | All trains with a trusted counter and no timestamps are excepted, and marked as unverified. See also 1.43 |
| A silent storage node's share is rebuilt after 10 s | After 600 s, if it was stopped on purpose. Issue 63 asked for that |
| A run that chooses frames keeps all that it could not judge | Under overload it may shed them, and counts them. Issue 62 asked for that |
| A front-end's pause of 1.8 s cost nothing with frames that compress | No such figure is given |

The two rows on overloaded storage and processors may only say more honestly what 0.6.0 did. That was not measured.

## Tests that changed

The changes from dac7f33e to bcb4a211 were read. These are looser, and the others are as strict or stricter.

| Test | Change |
|---|---|
| The simulator's operator on full disks | It gives up a second time if `status` asks. A run that needs two orders now passes |
| `tests/work/overload_test.cpp` | Its costs now include work for each train, which dilutes the protocol's. So that front-ends now pass at four times their capacity does not by itself show a gain. A new case asks 70% of storage, where the aim is 80%. It also gained limits on attempts and offers |
| ASan | It leaves out seeds 501 to 1,000 and two groups of triggers, which the usual build still plays |

Two of the checker's own expectations were wrong and were changed. A train that lacks both of its modules for two true reasons is rightly lost. And no page promises that a run outlasts disks of 300 MB.

## Leads

- When a spare stands in for a front-end that is cut off, the trains in between say that it "was down or paused, or its clock was wrong".
- With an archive and disks of 300 MB, a run at 2 kHz ended as `storage_full` after 13 s in two tries of three, at about the time of a pause and a drain. It lost nothing.
- A control node that was killed during a run once took 6 s to serve again, at a load of about 100.
