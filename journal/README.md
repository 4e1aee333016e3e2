# The journal

One file for each design decision: the problem, the options with their numbers, and what failed. Each describes the code as it was then.

[`bugs`](bugs/README.md) has the stories of single bugs. Those about merges, guessed train IDs, anchors and unfinished settings concern code that is gone.
[`alternatives`](alternatives/README.md) has the designs that lost.

## Builders and the network

| Entry | State |
|---|---|
| [Routing and takeover](routing.md) | Replaced in part by [promised-finish-times](promised-finish-times.md) |
| [The takeover delay](takeover.md) | Standing |
| [Scheduling by promised finish times](promised-finish-times.md) | Standing |
| [Races that settle, and insurance that is needed](races.md) | Standing |
| [Credits](credits.md) | Standing |
| [Incast](incast.md) | Standing |
| [Transfers that stall, and a port that stays busy](stalls.md) | Standing |
| [The transport](transport.md) | Standing |
| [One builder across a switch](one-builder.md) | Standing |
| [Several slow builders](slow-builders.md) | Replaced by [promised-finish-times](promised-finish-times.md) |
| [Delivery from builders to storage](delivery.md) | Standing |
| [Overload](overload.md) | Standing |
| [A thousand trains a second](fast-trains.md) | Standing |
| [Rejoining a run while the control nodes are down](rejoining.md) | Standing |
| [A reason must fit what happened](true-reasons.md) | Standing |
| [Work that does not grow with the backlog](work-and-backlog.md) | Standing |
| [Overload at high train rates](overload-of-fast-trains.md) | Standing |
| [A builder finishes its trains before it takes more](finishing-first.md) | Standing |
| [The buffer is sized in bytes](buffer-in-bytes.md) | Standing |
| [Copies are paid from the bandwidth that is left](paying-for-copies.md) | Standing |
| [Frames between nodes of one machine](shared-memory.md) | Standing |
| [Keeping where the time goes, and naming what holds trains up](phases-and-delays.md) | Standing |
| [Blocks of trains](blocks.md) | Standing |
| [Timeouts on links whose queues are deep](lag.md) | Standing |
| [Blanks stay in the front-ends](veto-before-the-wire.md) | Standing |
| [Sources in blocks](sources-in-blocks.md) | Standing |
| [Overload with blocks](overload-with-blocks.md) | Standing |
| [A planned absence, and a spare](planned-absence.md) | Standing |

## Detectors, train IDs and time

| Entry | State |
|---|---|
| [The interface for sources](push-interface.md) | Standing |
| [Receiving a detector's packets](udp-intake.md) | Standing |
| [Train IDs from the facility](train-ids.md) | Replaced by [triggers](triggers.md) |
| [Believing a detector's packets](believing-packets.md) | Replaced in part by [triggers](triggers.md) |
| [Trains that joined frames of different triggers](wrong-train-ids.md) | Replaced by [triggers](triggers.md) |
| [Trigger times after a short pause or a jump, and under drift](trigger-times.md) | Replaced by [triggers](triggers.md) |
| [Trains lost or mistimed while the catalog had an old timing](timing-that-the-catalog-lacks.md) | Replaced by [triggers](triggers.md) |
| [Runs with fewer pulses](pulses.md) | Standing |
| [Which trigger a frame is of, and when that was](triggers.md) | Replaced in part by [proof of step](proof-of-step.md) |
| [Proving that a train's modules are in step](proof-of-step.md) | Standing |
| [Train IDs that nothing confirms](unconfirmed-ids.md) | Standing |
| [An intake that keeps up at kilohertz](socket-buffer.md) | Standing |
| [Trains that no header ties to a trigger](unverified-trains.md) | Standing |
| [Armed runs, and frames that take no constants](armed-runs.md) | Standing |
| [Encoding frames where their packets landed](frames-in-packets.md) | Standing |
| [Further detectors](further-detectors.md) | Standing |

## The catalog

| Entry | State |
|---|---|
| [One verdict for each train](verdict.md) | Standing |
| [etcd: the log, and who may vote](etcd.md) | Standing |
| [A catalog that cannot forget](catalog-witnesses.md) | Replaced in part by [one-history](one-history.md) |
| [Absence proves nothing](absence.md) | Replaced in part by [one-history](one-history.md) |
| [Changing the nodes of a running hall](membership.md) | Replaced in part by [roster-in-the-catalog](roster-in-the-catalog.md) |
| [Telling two halls on the same ports apart](hall-id.md) | Standing |
| [Labels of runs](run-labels.md) | Standing |
| [Adding a field without a new format](fields.md) | Standing |
| [One history, in epochs](one-history.md) | Standing |
| [The roster is in the catalog](roster-in-the-catalog.md) | Standing |
| [Scans with no dead time](scans.md) | Standing |

## Storage

| Entry | State |
|---|---|
| [The file format](file-format.md) | Replaced in part by [file-format-2](file-format-2.md) |
| [Placement and repair](placement.md) | Standing |
| [A storage node that limps](limping-storage.md) | Standing |
| [The shared table against having no homes](no-homes.md) | Standing |
| [The hedge: more parity, so that no train waits for its slowest piece](hedge.md) | Standing |
| [Who rebuilds a lost piece](rebuilding.md) | Replaced in part by [losses-beyond-parity](losses-beyond-parity.md) |
| [Background work yields to the beam](yielding.md) | Replaced in part by [repair-speed](repair-speed.md) |
| [Storage explains itself](storage-identity.md) | Standing |
| [Every place that deletes, truncates, punches or renames](deletions.md) | Standing |
| [Several disks for a storage node](several-disks.md) | Replaced in part by [owned-disks](owned-disks.md) |
| [Two nodes' files on one disk](shared-disks.md) | Replaced by [owned-disks](owned-disks.md) |
| [`status` promised a machine or a disk that saved trains depended on](exposed-trains.md) | Replaced by [declared-survival](declared-survival.md) |
| [Full disks](full-disks.md) | Standing |
| [Export, the archive, and freeing](archive.md) | Standing |
| [Storage format 2, and 128 modules](file-format-2.md) | Standing |
| [An aim and a floor](declared-survival.md) | Standing |
| [Losses beyond parity](losses-beyond-parity.md) | Standing |
| [Repair beside a run](repair-speed.md) | Standing |
| [Each disk has one owner](owned-disks.md) | Standing |
| [Salvage: a fetch with no hall](salvage.md) | Standing |
| [Trains that lack only parity, or copies of their constants, wait](waiting-below-the-floor.md) | Standing |
| [Modules that take turns on storage](modules-by-turns.md) | Standing |
| [Files and folders of a long run](long-run-folders.md) | Standing |
| [A few copies of the ledger](ledger-copies.md) | Standing |
| [Constants that storage has lost, and dark runs that took 48 s](lending-constants.md) | Standing |
| [Parity of uneven pieces, and of a single one](parity-of-uneven-pieces.md) | Standing |
| [Sealing pieces where they lie](sealing-where-pieces-lie.md) | Standing |

## Processing

| Entry | State |
|---|---|
| [The encoder](encoder.md) | Standing |
| [Packing at the source](packing.md) | Replaced by [encoding-once](encoding-once.md) |
| [Calibration, hits and retuning](calibration.md) | Standing |
| [Keeping frames by their Bragg spots](spots.md) | Standing |
| [Common mode](common-mode.md) | Standing |
| [Constants, and numbers that are right or marked as unknown](constants.md) | Standing |
| [A model of the constants](constants-model.md) | Standing |
| [Bad constants took over, and good ones were dropped](renewing-constants.md) | Standing |
| [A JUNGFRAU's constants: units, modes, and what is refused](psi-constants.md) | Standing |
| [Gain stages, imported constants and masks](gain-stages.md) | Standing |
| [Geometry, and the files for crystallography](geometry.md) | Standing |
| [Users' stages](stages.md) | Standing |
| [Results that depended on the run, or stood for nothing](results-that-are-unknown.md) | Standing |
| [Pedestals and exposure times](exposure-times.md) | Standing |
| [Encoding once: the fragment is the piece](encoding-once.md) | Standing |
| [Correcting several frames together](frames-together.md) | Standing |
| [A method and a code for each segment of a frame](codes-by-segment.md) | Standing |
| [A cheap pass that clears most of a frame](spot-screen.md) | Standing |
| [Constants only where they are used](constants-where-they-are-used.md) | Standing |
| [Ice rings, and other parts that the search leaves out](ice-rings.md) | Standing |
| [I(q) from running sums down the columns](radial-sums.md) | Standing |

## Clients

| Entry | State |
|---|---|
| [The client](client.md) | Standing |
| [Reading a run: the decoder, following, and tiny trains](reading.md) | Standing |
| [The live path](live-path.md) | Standing |
| [Every train in Python](stream.md) | Standing |
| [The console and the bridge](console.md) | Standing |
| [A console that says how things ended](console-truth.md) | Standing |
| [Credentials](security.md) | Standing |
| [Finding a node's process](finding-nodes.md) | Standing |
| [What streams and master files cannot promise](limits-of-readers.md) | Standing |
| [Files that suit their readers' habits](what-readers-expect.md) | Standing |
| [Reading blocks, and long runs](reading-blocks.md) | Standing |

## Devices

| Entry | State |
|---|---|
| [Device commands](devices-commands.md) | Standing |
| [Device updates](devices-updates.md) | Standing |
| [Devices' values in runs](devices-recording.md) | Standing |
| [Further sources](further-sources.md) | Standing |
| [Devices in Python](devices-python.md) | Standing |
| [Adding devices to a running hall](devices-reload.md) | Standing |
| [The order of commands, and stops](command-order.md) | Standing |
| [The EPICS gateway](epics.md) | Standing |
| [One state for each setting](setting-states.md) | Standing |
| [Device values at the edge of their types and limits](device-limits.md) | Standing |
| [Events that look alike](events-that-look-alike.md) | Standing |

## Measurements

| Entry | State |
|---|---|
| [Baseline](baseline.md) | A record |
| [The peer](peer.md) | A record |
| [The roofline of each hop](roofline.md) | A record |
| [The full rate on one machine](full-rate.md) | A record |
| [The cost of being there](fixed-cost.md) | A record |
| [The one-machine figures of 0.2.0](one-machine.md) | A record |
| [The hall on separate machines](separate-machines.md) | A record |
| [The instrument on separate machines](instrument-on-separate-machines.md) | A record |
| [The figures of 0.5.0](figures-of-0.5.0.md) | A record |
| [The figures of releases up to 0.4.0](measurements.md) | A record |
| [One benchmark for many hosts](bench-hosts.md) | A record |
| [What the fixes after 0.3.1 cost the main job](cost-of-the-fixes.md) | A record |
| [Where the main job's time goes](where-the-time-goes.md) | A record |
| [The main job at full size: release 0.6.0](full-size-0.6.0.md) | A record |
| [Where the time goes after encoding once](after-encoding-once.md) | A record |
| [The CPU of a train, after encoding once](cpu-of-a-train.md) | A record |
| [The main job at full size, after encoding once](full-size-after-encoding-once.md) | A record |
| [A whole shift in one run](a-whole-shift.md) | Standing |
| [One machine, with blocks and shared memory as the default](after-blocks.md) | Standing |
| [Lag on separate machines](lag-on-separate-machines.md) | Standing |
| [The main job at full size: release 0.7.0](full-size-0.7.0.md) | A record |
| [The figures of 0.7.0](figures-of-0.7.0.md) | A record |

## Checks and the build

| Entry | State |
|---|---|
| [The simulator](simulator.md) | Standing |
| [An independent checker](checker.md) | Standing |
| [Checking the device promise from outside](device-checker.md) | Standing |
| [An independent check](independent-check.md) | A record |
| [The check before 0.4.0](check-before-0.4.0.md) | A record |
| [Rare test failures](steady-tests.md) | Standing |
| [UDP detectors on a busy machine](bugs/checks/detectors-on-a-busy-machine.md) | Standing |
| [Rare failures of the console's and the devices' tests](bugs/checks/console-and-device-test-races.md) | Standing |
| [Build time](build-time.md) | Replaced in part by [repeatable-ci](repeatable-ci.md) |
| [A check of the redesigns](check-of-the-redesigns.md) | A record |
| [A check of sources and spots](check-of-sources-and-spots.md) | A record |
| [The check before 0.5.0](check-before-0.5.0.md) | A record |
| [A check before the first fixes landed](check-after-the-first-fixes.md) | A record |
| [The check of 0.5.0 as released](check-of-0.5.0.md) | A record |
| [A check of the fixes after 0.5.0](check-of-the-second-fixes.md) | A record |
| [A check of the steadied tests](check-of-steadied-tests.md) | A record |
| [CI that repeats itself](repeatable-ci.md) | Replaced in part by [a stalling disk](bugs/checks/refused-by-a-stalling-disk.md) |
| [The finer rules of 0.5.0, which left the manual](finer-rules.md) | Standing |
| [What new seeds found before 0.5.0](seeds-before-0.5.0.md) | A record |
| [What the redesigns show](what-the-redesigns-show.md) | A record |
| [Releasing 0.5.0](release-0.5.0.md) | A record |
| [The check before 0.6.0](check-before-0.6.0.md) | A record |
| [A manual that one reading is enough for](plain-manual.md) | Standing |
| [Releasing 0.7.0](release-0.7.0.md) | A record |
| [The check before 0.7.0](check-before-0.7.0.md) | A record |
| [Power cuts on separate machines](power-cuts-0.7.0.md) | A record |
