# Stories of bugs

`scripts/journal-index` writes this page.

## archive

- [A copy of the archive hid the runs that it lacked](archive/archive-copied-too-early.md)
- [One machine's wrong mount stopped the archive](archive/archive-mounts.md)
- ["Archived" was said of what was no copy](archive/archived-means-read.md)
- [An export did not go on after a power cut](archive/export-and-a-power-cut.md)
- [An export deleted the geometry and master files of a fetch](archive/export-deleted-descriptions.md)
- [One damaged train in the archive stops the export of a freed run](archive/export-stops-at-a-damaged-freed-train.md)
- [The hall forgot where its freed runs were](archive/forgotten-archives.md)
- [Frames from a backup were freed again, although the archive had lost them](archive/freed-on-an-old-proof.md)
- [Freed trains were read in only one place](archive/freed-trains-elsewhere.md)
- [Freed trains were called lost, if no copy of the catalog knew of them](archive/freeing-without-a-catalog-copy.md)
- [Going back to an older release left freed runs unreadable](archive/going-back-without-the-archive.md)
- [One old folder that hung kept new runs out of the archive](archive/hung-old-run-stopped-the-archive.md)
- [Leftovers that the archive lacked stopped the freeing of their run](archive/leftovers-stopped-freeing.md)
- [One changed bit in a manifest hid trains](archive/manifest-without-checksums.md)
- [A new archive label made a whole run's folder incomplete](archive/new-label-spoiled-a-manifest.md)
- [One damaged train in the archive cost a whole file](archive/one-bad-archived-train.md)
- [A freed range's ledger was not repaired until the freeing was confirmed](archive/repair-awaited-a-freeing.md)
- [A replaced archive that was moved was forgotten for freed runs](archive/replaced-archive-moved.md)
- [A paused node freed frames on an old reading of the archive](archive/stale-orders-to-free.md)
- [One stuck run or folder stopped the archive](archive/stuck-exports.md)

## builders

- [Stops, moves, unlocks and Ctrl-C at awkward moments](builders/awkward-moments.md)
- [Blocks were too long for many slow builders](builders/blocks-too-long-for-slow-builders.md)
- [A full storage port refused the builders that queued at it](builders/builders-in-line-refused.md)
- [Builders that die or slow down when there is no slack](builders/builders-that-fail-with-no-slack.md)
- [A storage node owed itself 8 bytes for ever](builders/bytes-owed-for-ever.md)
- [A front-end that was cut off blamed overload](builders/cut-called-overload.md)
- [One builder without storage held up a dark run](builders/cut-off-builder.md)
- [A dead front-end cost whole trains if the builders had little memory](builders/dead-frontend-fills-builders.md)
- [A dealer whose catalog is behind its group](builders/dealer-behind-its-group.md)
- [A full port was taken for a dead machine](builders/full-port.md)
- [A late source found no room on its node](builders/late-source-takes-one-node.md)
- [A lesser block got its verdict in first](builders/lesser-block-came-first.md)
- [`status` blamed a healthy link](builders/links-blamed-for-absences.md)
- [A front-end at 2 kHz answers a long pause's backlog all at once](builders/messages-after-a-long-pause.md)
- [Pieces that waited for their turn read as missing](builders/offers-withdrawn-in-the-queue.md)
- [Overloaded disks now and then saved far less than they can](builders/overloaded-disks-now-and-then.md)
- [Costs of overload that stay](builders/overloads-that-stay.md)
- [Trains after a pause of about `buffer_s` were overtaken, and lost](builders/overtaken-after-a-pause.md)
- [A front-end that its packet log had overtaken once never caught up](builders/overtaken-for-ever.md)
- [Storage links that turned slow wasted half their bytes](builders/queued-pieces-refused.md)
- [A readout that went on shedding after the overload](builders/readout-that-sheds-for-ever.md)
- [One reason for modules with different causes](builders/reasons-by-module.md)
- [A builder that had recovered was called stalled](builders/recovered-builder.md)
- [Sound storage nodes were relieved in an overload](builders/relief-in-an-overload.md)
- [A restarted dealer skipped trains](builders/restarted-dealer.md)
- [The promise about a slow front-end had no bound](builders/slow-front-end-had-no-bound.md)
- [Two slips in judging a packet's origin](builders/small-and-short-senders.md)
- [A storage node was relieved because the builders were slow](builders/storage-blamed-for-slow-builders.md)
- [One slow link cost whole trains](builders/straggler-fills-builders.md)
- [A new builder that waited for a front-end cost whole trains](builders/unmeasured-builder-waits.md)
- [The death of module 0's front-end costs whole trains if builders have little memory](builders/wait-for-the-chooser.md)
- [Trains that were lost although every packet came](builders/whole-trains-lost.md)

## catalog

- [A finished run was doubted](catalog/a-finished-run-doubted.md)
- [Empty folders were taken for witnesses](catalog/blank-witnesses.md)
- [A poorer copy of the catalog replaced a better one](catalog/catalog-copies-on-disks.md)
- [Snapshots buried the control nodes](catalog/catalog-snapshot-storm.md)
- [Storage nodes that come and go](catalog/changed-roster.md)
- [Commands were confirmed before any copy of the catalog had them](catalog/confirmed-before-copied.md)
- [Control nodes that heard only part of the hall](catalog/control-cut-off.md)
- [Costs of control outages that stay](catalog/control-outages-that-stay.md)
- [A sole survivor that was cut off served a second catalog](catalog/cut-off-survivor.md)
- [A damaged snapshot could end the process that read it](catalog/damaged-snapshots.md)
- [A power cut just after a start left settings in doubt](catalog/doubt-after-a-power-cut-at-the-start.md)
- [A drained control node voted again](catalog/drained-control-node-votes.md)
- [etcd's log was bounded by count, and an append by one second](catalog/etcd-counts-and-not-bytes.md)
- [A hall on one machine stopped when its temporary folder went away](catalog/etcd-sockets-folder.md)
- [One changed bit in etcd's store deleted a run](catalog/etcd-store-damage.md)
- [The manual's way back from an upgrade lost old runs](catalog/going-back-lost-runs.md)
- [No change succeeded after the loss that the hall aimed to survive](catalog/half-the-nodes-confirm.md)
- [`recover` gave up trains that had not yet been triggered](catalog/later-trains-given-up.md)
- [What a merge of two catalogs dropped](catalog/merge-loses-nothing.md)
- [Reopened trains were called lost again before the node that had them was asked](catalog/merge-outran-its-witness.md)
- [Trains that a merge still dropped](catalog/merge-reopens-trains.md)
- [Old folders were taken for proof of a loss](catalog/old-folders-proved-a-loss.md)
- [One start of 0.4.0 on an upgraded hall made the control nodes abort for good](catalog/old-release-on-an-upgraded-log.md)
- [Two etcd clusters, and voters that were not the control nodes](catalog/one-etcd-cluster.md)
- ["No readable copy" was said of data that was only out of reach](catalog/out-of-reach.md)
- [Disks voted beside another release](catalog/releases-not-compared-at-a-vote.md)
- [Constants counted on nodes that had died behind a cut](catalog/reports-from-behind-a-cut.md)
- [A run that took in its whole outage](catalog/run-that-outlasts-its-outage.md)

## checks

- [Storage tests that failed by chance](checks/chance-in-storage-tests.md)
- [The judge of subscribers took a doubt in `watch` for a change](checks/checkers-took-doubts-for-changes.md)
- [Two of the simulator's checks disagreed on a module that came back](checks/checks-that-disagreed.md)
- [Clang 16 built a parity kernel that gave wrong bytes](checks/clang-gfni-offset.md)
- [Rare failures of the console's and the devices' tests](checks/console-and-device-test-races.md)
- [UDP detectors on a busy machine](checks/detectors-on-a-busy-machine.md)
- [Races in the tests of the control nodes](checks/races-in-the-control-tests.md)
- [CI failed on commits that had just passed it](checks/refused-by-a-stalling-disk.md)
- [A revised train that was in no visible file](checks/revised-ledger-in-the-simulator.md)
- [A simulated file kept its .h5 name when it ceased to be HDF5](checks/simulated-file-keeps-its-name.md)
- [A trial that a sound storage node could not pass](checks/trial-that-nobody-could-pass.md)
- [Three waits that did not end](checks/waits-that-never-ended.md)

## clients

- [A paused move counted as arrived](clients/bluesky-paused-move.md)
- [Two faults of a paused Bluesky scan](clients/bluesky-pauses-with-other-devices.md)
- [A Bluesky `read` holds up a pause](clients/bluesky-read-holds-up-a-pause.md)
- [The bridge gave a client the same train many times](clients/bridge-repeated-trains.md)
- [The console acted twice, and claimed what it had not checked](clients/console-claims.md)
- [The console hid outcomes, and acted on slips of the hand](clients/console-slips.md)
- [An edit of labels whose answer was lost could undo a later one](clients/edit-applied-twice.md)
- [Nothing connected over a long round trip](clients/far-clients.md)
- [A fetch in mid-run gave too little](clients/fetch-in-mid-run.md)
- [A followed folder kept a hole after a stall of storage](clients/follow-kept-a-hole.md)
- [An idle console woke twice a second](clients/idle-console-woke.md)
- [Clients that outlasted a change gave wrong numbers](clients/lasting-clients.md)
- [A start over HTTP outlasted its deadline](clients/late-start-over-http.md)
- [Leads about clients and tools](clients/leads-of-the-clients.md)
- [Live trains that were taken for others](clients/live-trains-mistaken.md)
- [A long run that chose frames could not be fetched](clients/long-runs-that-choose-frames.md)
- [`open_run` gave a missing module's photons as 0](clients/missing-counts.md)
- [An export called its own ledger edited](clients/own-tables-called-edited.md)
- [A paused worker missed trains after its dealer restarted](clients/paused-stream-worker.md)
- [Python's `fetch` did not say that a run was still recording](clients/python-fetch-silent.md)
- [Python aborted beside a daemon thread, and hung after a fork](clients/python-threads.md)
- [Readers that left out trains after an outage](clients/readers-after-an-outage.md)
- [Readers gave something other than what was stored](clients/readers-misread.md)
- [Requests that did not name their run](clients/requests-name-their-run.md)
- [Salvage dropped a scan's steps](clients/salvage-dropped-the-steps.md)
- [A scan's steps named earlier trains after its machine's clock stepped back](clients/scan-clock-step.md)
- [A sealed file changed under its reader](clients/sealed-under-reader.md)
- [A stream that threads shared stopped for good](clients/shared-stream.md)
- [Zeros for a raw file that was cut short](clients/short-external-files.md)
- [A source could take the name of a module's decisions](clients/source-named-like-decisions.md)
- [Two slow fetches starved repair and other readers](clients/starved-readers.md)
- [Trains and values that a stream lost](clients/stream-accounts.md)
- [A power cut ended open streams for good](clients/stream-ended-by-a-power-cut.md)
- [A stream gave the last seconds' trains again](clients/stream-went-back.md)
- [Reports that said more than was known](clients/untrue-summaries.md)

## devices

- [A live server lost its claim if its lock file had another name](devices/claim-lost-with-renamed-lock.md)
- [A dead server kept its devices while another had its process number](devices/claim-of-a-reused-number.md)
- [`status` and `ledger` claimed more than was stored](devices/claims-beside-lacking-nodes.md)
- [Claims were lost with all the control nodes' disks](devices/claims-lost-with-control-disks.md)
- [A bad page in the history kept all of a server's devices down](devices/damaged-device-history.md)
- [A damaged settings file stopped its server](devices/damaged-settings-file.md)
- [A device server with an empty or old disk had other settings](devices/device-disk-loss.md)
- [Four device fixes turned away what 0.3.1 had done rightly](devices/device-fixes-that-refused.md)
- [Old device values and wrong times around a detector's pauses](devices/device-values-around-pauses.md)
- [Moved devices, and servers that were away](devices/devices-that-were-away.md)
- [`disown` ended as unknown where it could have changed nothing](devices/disown-unknown-though-unsent.md)
- [More values that counted as reached](devices/doubtful-positions.md)
- [A Python driver got a move long after its deadline](devices/driver-called-after-deadline.md)
- [A driver's thread held the interpreter while the disk took a setting](devices/drivers-thread-held-the-interpreter.md)
- [An earlier setting ended a stop](devices/earlier-setting-ended-a-stop.md)
- [Runs had a value for the end of a long call, and while a failed driver closed](devices/end-of-a-long-call-known.md)
- [The history kept the last reading of a driver that had failed](devices/failed-drivers-history.md)
- [A failed driver's reading looked live in the console](devices/failed-drivers-reading-looked-live.md)
- [A finished move was forgotten in a crash](devices/finished-move-not-on-disk.md)
- [A child that was forked beside a `Server` hung](devices/fork-beside-a-server.md)
- [The history was out of order after a wrong clock](devices/history-after-a-wrong-clock.md)
- [`history` gave earlier changes wrong train IDs](devices/history-ids-after-a-jump.md)
- [The history had values that runs called unknown](devices/history-knew-what-runs-did-not.md)
- [One driver's hung `close` left another's motor running](devices/hung-close-left-motor-running.md)
- [A program whose driver hung in `close` did not end](devices/hung-close-needed-sigkill.md)
- [An initial value was recorded as a measurement](devices/initial-value-taken-for-a-reading.md)
- [An EPICS motor went on after its move had ended as interrupted](devices/interrupted-move-went-on.md)
- [A paused control node brought back an earlier setting](devices/late-settings-copy.md)
- [A lock that a wrong clock ended](devices/lock-and-boot-clock.md)
- [A million answered commands locked out every stop](devices/million-commands-locked-out-stops.md)
- [Old readings were stored as known](devices/old-values-vouched-for.md)
- [`settings restore` changed settings, and exited with "nothing was changed"](devices/partial-restores.md)
- [Four faults of Python drivers and subscribers](devices/python-driver-faults.md)
- [A pulse picker that was open at every trigger was stored as closed](devices/quick-change-before-trigger.md)
- [Recorded values that changed their form](devices/recorded-forms.md)
- [Device values that a run lost although the device was in reach](devices/recorded-values-lost.md)
- [A stop that had ended a move was called `failed`](devices/refusing-stop-called-failed.md)
- [A remembered unknown came back as 0](devices/remembered-unknown.md)
- [`reset` confirmed values that the status had not named](devices/reset-confirmed-unnamed-values.md)
- [After `reset`, the failed driver's readings were known again](devices/reset-revived-old-readings.md)
- [`reset` switched a supply on after an `off` that had finished](devices/reset-undid-finished-off.md)
- [A restore left a coupled position wrong, and said that it was done](devices/restore-took-coupling-for-rounding.md)
- [One flipped bit gave a device a setting that nobody made](devices/rot-in-a-setting.md)
- [Saved settings did not come back](devices/saved-settings-lost.md)
- [A file on a server's own disk and on its client's mount counted as two](devices/server-and-its-client.md)
- [A setting finished with no copy](devices/setting-finished-with-one-copy.md)
- [A failing driver's last value replaced a setting](devices/setting-lost-as-driver-failed.md)
- [A device that moved to another server lost its finished settings](devices/settings-left-behind.md)
- [A setting lost to a slow disk, or to a control node that was away](devices/settings-that-came-late.md)
- [Smaller faults of Python, Bluesky, alarms and EPICS texts](devices/small-device-faults.md)
- [Runs stored stale values and old units as known](devices/stale-recorded-values.md)
- [A device server that died without a word as it started](devices/start-tried-again-beside-its-sender.md)
- [A stop waited for a stalled disk](devices/stop-waited-for-the-disk.md)
- [Commands timed out behind thousands of unfinished settings](devices/thousands-of-unfinished-settings.md)
- [A restart switched a tripped supply on again](devices/trip-lost-with-its-server.md)
- [Three ways to two servers, after the control nodes had lost their disks](devices/two-servers-after-lost-claims.md)
- [A device that was out of the configuration was taken for a new one](devices/unconfigured-device-taken-for-new.md)
- [Settings whose write did not finish](devices/unfinished-settings.md)
- [Values that were asked for counted as reached](devices/unreached-values.md)
- [The history gave values that were not in force](devices/untrue-history.md)
- [Recorded values up to 3 ms old](devices/values-3-ms-old.md)
- [Trains after a short pause had older device values](devices/values-after-a-short-pause.md)
- [A hung driver's values stayed known for 3 s](devices/values-known-in-a-hung-call.md)
- [A fetch called values unknown that were on their way](devices/values-on-their-way.md)
- [Recorded arrays left no room to seal](devices/values-take-room.md)
- [Settings that their drivers publish as well](devices/values-that-move-on.md)
- [Old values in etcd stayed without checksums](devices/values-without-checksums.md)
- [Device values were unknown while all control nodes were dead](devices/values-without-control.md)

## epics

- [EPICS writes finished although nothing was output](epics/epics-bits-not-output.md)
- [One write blocked all devices of an IOC](epics/epics-blocked-ioc.md)
- [EPICS writes finished though a `calcout` held them back, or bits were cut off](epics/epics-calcout-and-masked-bits.md)
- [An IOC's values of a second ago were stored as known](epics/epics-delay-that-builds-up.md)
- [A slow target of 32 bits ended as unknown](epics/epics-float32-target.md)
- [A stop succeeded, and the EPICS motor made its whole move](epics/epics-forgotten-stop.md)
- [An EPICS write finished although the record had not output it](epics/epics-held-but-not-output.md)
- [Many PVs kept dropping out after their IOC had paused](epics/epics-many-pvs-never-returned.md)
- [EPICS writes that became other values](epics/epics-other-values.md)
- [EPICS writes finished though `OOPT`, a `dfanout` or a `seq` output nothing](epics/epics-repeated-value-not-output.md)
- [A target that outlived a stop, a part that replaced its array, and an old label](epics/epics-side-effects.md)
- [PVs came back 25 s late](epics/epics-slow-return.md)
- [State 0 and booleans passed the gateway's checks](epics/epics-state-zero-and-booleans.md)
- [A stop in a retry left the motor record its target](epics/epics-stop-in-a-retry.md)
- [A motor went on to a cancelled target after its stop had finished](epics/epics-stop-left-a-target.md)
- [An IOC read a text as another number](epics/epics-text-read-as-another-number.md)
- [Two IOCs whose addresses had one name counted as one](epics/epics-two-iocs-one-name.md)
- [EPICS writes had untrue outcomes](epics/epics-untrue-outcomes.md)
- [A write to a scanned record finished because its IOC had died](epics/epics-write-finished-as-ioc-died.md)
- [A late monitor left a value that the record no longer held](epics/late-monitor.md)
- [POSTs that were applied late](epics/late-posts.md)
- [The history called a healthy EPICS device unknown as it started](epics/new-ioc-doubted.md)
- [A motor shows UNKNOWN while its move waits for a slow stop](epics/slow-epics-stop.md)

## launch-and-security

- [A node that kept crashing held up every verdict](launch-and-security/crash-loop.md)
- [`down` left nodes running after `data_dir` had changed](launch-and-security/down-missed-the-old-data-dir.md)
- [`down NODE` missed a node that was about to be restarted](launch-and-security/down-of-a-crashed-node.md)
- [A run lost its geometry while the configuration was being saved](launch-and-security/emptied-configuration.md)
- [Strangers could take all of a port's places, and observers all streams](launch-and-security/floods-took-all-places.md)
- [A frozen node lost its lock](launch-and-security/frozen-nodes-lock.md)
- [CI ran more halls than it meant to, and passed with skips](launch-and-security/halls-for-each-core.md)
- [Every local user had full control of a hall on one machine](launch-and-security/local-users.md)
- [A copy of settings with long names was too large for the relay](launch-and-security/long-names-overran-the-relay.md)
- [Runs that were said to survive a machine, and did not](launch-and-security/machines-as-they-are.md)
- [`up` stopped the hall at a hang-up, even under `nohup`](launch-and-security/nohup-did-not-hold.md)
- [An observer took half of an operator's trains](launch-and-security/observers-groups.md)
- [An observer could disturb other observers' subscriptions](launch-and-security/observers-names.md)
- [A lossy run was counted with the keys that the hall started with](launch-and-security/older-processing-keys.md)
- [One slow name held up all others](launch-and-security/one-slow-name.md)
- [nats.c and OpenSSL: still open](launch-and-security/openssl-at-exit.md)
- [A hall took a detector's packets from anybody](launch-and-security/packets-from-anywhere.md)
- [A node hung for ever when the system refused it a thread](launch-and-security/refused-threads.md)
- [`reload` succeeded although the nodes' files differed](launch-and-security/reload-missed-other-keys.md)
- [A node that root started turned the hall's owner away](launch-and-security/roots-node-refused-the-owner.md)
- [A copy of a hall took the running original's disks through symbolic links](launch-and-security/second-hall-through-a-link.md)
- [Altered packets could delete a run](launch-and-security/signed-messages.md)
- [A ticket outlived its log-out, and browsers had to trust the authority](launch-and-security/ticket-outlived-its-log-out.md)
- [Arguments and files that were misread, and lost output](launch-and-security/typed-words.md)
- [`up` succeeded over a hall of another release](launch-and-security/up-over-another-release.md)

## processing

- [A plugin's cells wrapped at 256](processing/cells-above-255.md)
- [Close spots made a blank](processing/close-spots-made-a-blank.md)
- [A dark run waited for a very slow storage node](processing/constants-and-a-returning-node.md)
- [Runs began while their constants were below the floor](processing/constants-below-a-raised-floor.md)
- [With fewer disks than nodes, new runs depended on `data_dir`](processing/constants-beside-shared-disks.md)
- [New runs depended on `data_dir`, while `status` claimed any disk](processing/constants-left-in-data-dir.md)
- [Runs began on constants whose only remaining holder had come back empty](processing/constants-on-a-node-that-came-back-empty.md)
- [Constants lost a copy to a floor of a larger kind](processing/constants-shared-by-two-floors.md)
- [A JUNGFRAU's dark run had no room for its constants](processing/constants-take-room.md)
- [Constants of another module, mode, cell or wavelength](processing/constants-that-do-not-fit.md)
- [Trains were saved while their constants had one copy](processing/constants-with-one-copy.md)
- [Old constants never got their spares, and a run outlived its constants](processing/constants-without-spares.md)
- [A dark run was deleted before it had constants](processing/dark-run-deleted-early.md)
- [A dark run waited for its slowest spare copy](processing/dark-run-waits-for-a-spare-copy.md)
- [A node held the dark trains of all its modules at once](processing/dark-trains-of-all-modules.md)
- [Old runs kept their defaults after the real values had been stated](processing/defaults-of-old-runs.md)
- [The synthetic detector's defaults decided for a real one](processing/defaults-of-the-synthetic-detector.md)
- [A geometry's line had no effect](processing/geometry-lines-dropped.md)
- [A dark run that was given up never gave constants](processing/given-up-dark-run.md)
- [An import kept an AGIPD's guessed thresholds](processing/guessed-thresholds-kept.md)
- [`--high-gain` was ignored for a file with a blank fourth plane](processing/high-gain-and-a-blank-plane.md)
- [A dark run that missed its last exposure time](processing/late-exposure-change.md)
- [Keys that were stated after a run](processing/later-gain-of-another-wavelength.md)
- [Light went unnoticed in an AGIPD's first dark run of a later stage](processing/light-in-first-later-dark.md)
- [Light in one cell passed for a dark run](processing/light-in-one-cell.md)
- [A lit dark run replaced imported pedestals](processing/lit-dark-run-after-an-import.md)
- [A geometry file with a large mask stopped every run](processing/mask-of-many-rectangles.md)
- [A dark run masked every pixel, and every hit was dropped as blank](processing/masked-frames-called-blank.md)
- [`send` stored the masked values in a list of masked arrays](processing/masks-in-lists-dropped.md)
- [Slips in a geometry file's masks stopped runs, or masked too much](processing/masks-that-stopped-runs.md)
- [The master file stated gains of another wavelength](processing/master-file-of-misfit-gains.md)
- [A merge deleted constants that a run needed](processing/merge-keeps-constants.md)
- [A missing module was read as 0 photons](processing/missing-module-counted-zero.md)
- [A photons run whose detector changed its mode or cells](processing/mode-changed-in-mid-run.md)
- [The manual's move to the disks failed for dark runs](processing/moving-a-dark-run-to-the-disks.md)
- [A tuning for a named train held at once after any jump of the IDs](processing/named-tuning-after-a-jump.md)
- [Negative gains were refused without gain stages](processing/negative-gains-without-stages.md)
- [One module's import changed another's nominal gain](processing/nominal-gains-and-other-modules.md)
- [A pixel that did not switch under 0.4.0 was counted wrongly](processing/old-thresholds-of-single-pixels.md)
- [History by the present timing, and live photons by an old wavelength](processing/old-timing-and-wavelength.md)
- [Pedestals with no cell axis missed some cells](processing/one-stage-for-all-cells.md)
- [Results that an outage of the control nodes lost](processing/results-in-an-outage.md)
- [A flipped bit in the builders' cache gave wrong pixels in complete trains](processing/rot-in-the-constants-cache.md)
- [A run that began before its tuning](processing/run-began-before-its-tuning.md)
- [A run began on constants that no node in reach had](processing/run-on-absent-constants.md)
- [Calibrated frames gave numbers for saturated pixels](processing/saturated-pixels-calibrated.md)
- [A slow link still cost whole trains, and a replaced tuning still dropped frames](processing/slow-link-and-replaced-tuning.md)
- [A pixel that overshot in the dark run of stage 1 got wrong counts](processing/stage-2-in-the-dark-run-of-stage-1.md)
- [An AGIPD's masks depended on the order of dark runs and imports](processing/threshold-verdicts-forgotten.md)
- [A dark run put thresholds in the noise](processing/thresholds-in-the-noise.md)
- [Renewing some cells of an AGIPD dropped the others' thresholds](processing/thresholds-of-other-cells.md)
- [A tuning after a jump back applied to earlier trains](processing/tuning-after-a-jump-back.md)
- [Runs that used another tuning than the one shown](processing/tuning-in-force.md)
- [An import of two masks kept only the last](processing/two-masks-in-one-import.md)
- [A spot in a stage without constants had 65,534 photons a pixel](processing/uncalibrated-spot-photons.md)
- [An AGIPD's unheld dark runs of 0.4.0 outlasted the upgrade](processing/unheld-dark-runs-of-an-earlier-release.md)
- [Photons of an unknown energy, and a deleted import that came back](processing/unknown-energy.md)
- [Zeros that were no measurement](processing/zeros-that-were-no-measurement.md)

## salvage

- [`salvage` kept poorer files, and followed any link](salvage/salvage-again-and-links.md)
- [Salvage wrote inside an archive, and passed over a backup](salvage/salvage-and-folder-names.md)
- [Salvage left out the ledger of a source that sent nothing](salvage/salvage-and-silent-sources.md)
- [Trains that storage had, but that were not saved whole](salvage/salvage-limits.md)
- [`salvage` skipped deep folders](salvage/salvage-of-deep-folders.md)
- [A run stayed open for minutes on full disks](salvage/salvage-on-full-disks.md)
- [`salvage` replaced better files](salvage/salvage-over-better-files.md)
- [`salvage` passed saved trains that had lost modules](salvage/salvage-without-a-ledger.md)

## storage

- [A storage machine that had gone was called a slow link](storage/a-lost-machine-was-called-a-slow-link.md)
- [Adopted trains were saved below an aim that they could have met](storage/adopted-below-the-aim.md)
- [`status` advised to empty folders with the last copies of an open range](storage/advice-to-empty-an-open-range.md)
- [`status` told the operator to empty folders that held the last copies](storage/advice-to-empty-last-copies.md)
- [Runs were not raised to an aim of another kind](storage/aims-of-two-kinds.md)
- [Subvolumes counted as disks, and two mounts of one file as copies](storage/alike-file-systems.md)
- [A file that could not be opened was never replaced](storage/broken-files.md)
- [Without direct I/O, bytes that never reached the disk read back as sound](storage/cached-pages-after-a-failed-fsync.md)
- [A damaged `owner` file counted as an order to take the folder over](storage/damaged-owner-file.md)
- [`run delete` waited 8 s for the control nodes](storage/deletion-waited-8-s.md)
- [A disguised file counted as two if its folder told nothing](storage/disguised-files.md)
- [A file that a mount disguised counted as two](storage/disguised-folders.md)
- [Wrong words about copies](storage/doubtful-copies.md)
- [A drain below an aim of several nodes never ended](storage/drain-below-an-aim-of-nodes.md)
- [A drain into a large new node was refused](storage/drain-beside-a-new-node.md)
- [A node with frames of a freed run could not be drained](storage/drain-with-leftovers.md)
- [Drains that ended too early, or never](storage/drained-means-closed.md)
- [Drains that left one machine, or never ended](storage/drains-of-machines.md)
- [A node that came back empty counted for ranges that had not settled](storage/empty-node-counted-for-unsettled-ranges.md)
- [File systems differ](storage/file-systems-differ.md)
- [Folders passed `verify` with too few trains, or too many](storage/folders-that-passed-verify.md)
- [A full disk crashed `fetch` and Python](storage/full-disk-under-hdf5.md)
- [A full node kept trains and constants unprotected](storage/full-node-held-up-repair.md)
- [Ranges that could not be rebuilt held up those that could](storage/hopeless-ranges-held-up-repair.md)
- [A disk whose writes hung was not read](storage/hung-disk-was-not-read.md)
- [A drive that hung between runs went unnoticed](storage/hung-drive-between-runs.md)
- [One storage node's hung folder held up every client and node on its machine](storage/hung-folder-of-a-peer.md)
- [Below the floor, a run's last trains never got verdicts](storage/last-trains-below-the-floor.md)
- [A run whose trains grew overran the disks](storage/last-trains-grow.md)
- [The simulator expected a run to finish below its floor](storage/lasting-fault-below-the-floor.md)
- [Six leads about removals](storage/leads-about-removals.md)
- [A linked disk that was replaced during the upgrade was called not mounted](storage/linked-disk-at-the-upgrade.md)
- [A file that a link showed twice was deleted as its own spare](storage/links-taken-for-copies.md)
- [`status` and `reload` took a share for safe that was not](storage/missing-shares.md)
- [A disk that was mounted on a running node's folder stayed open to others](storage/mounted-folder-stayed-open.md)
- [Nodes with several modules had no room for their moves](storage/moves-of-several-modules.md)
- [Each new file opened the run's earlier ones](storage/new-files-opened-old-ones.md)
- [An empty node got the open range back only when that was sealed](storage/open-range-not-refilled.md)
- [Other people's files were taken for second copies](storage/other-peoples-files.md)
- [A node took its own files for links](storage/own-files-taken-for-links.md)
- [Two partitions of one drive counted as two disks](storage/partitions-counted-as-disks.md)
- [An error on a file was taken for loss, and a dead disk for a working node](storage/read-errors.md)
- [A read-only disk was not read](storage/read-only-disks.md)
- [A relief was judged by one table, and got another](storage/relief-added-parity.md)
- [A removed file of parity was named, but not restored](storage/removed-parity.md)
- [A run that a merge had reopened never finished](storage/reopened-range-never-sealed.md)
- [Repair used up the room](storage/repair-and-room.md)
- [A long run stopped all repair](storage/repair-beside-a-long-run.md)
- [Repair waited for a dead node, on disks that nodes had shared](storage/repair-on-shared-disks.md)
- [Repair and the move to a node's own disks waited for each other](storage/repair-waited-for-the-move.md)
- [A fetch destroyed the only copy, or a user's edit](storage/replacing-the-only-copy.md)
- [An empty disk was called full](storage/room-for-indexes.md)
- [`status` claimed runs that have no parity](storage/runs-without-parity-claimed.md)
- [A run whose sealing had fallen behind left no room to be sealed](storage/sealing-behind-on-full-disks.md)
- [A builder's second pause could hold a storage node's memory for 5 s](storage/second-pause-holds-storage-memory.md)
- [A range never settled when a full node gave a module back](storage/share-handed-back-by-a-full-node.md)
- [Short files stayed too long, or went too early](storage/short-files-left-and-taken.md)
- [A paused builder or source held all of storage's memory](storage/silent-sender-holds-storage-memory.md)
- [Two drains passed one check](storage/simultaneous-drains.md)
- [Overloaded disks stored most trains twice](storage/slow-disks-store-twice.md)
- [At 2 kHz, repair beside a run was slower than the beam](storage/slow-repair-of-fast-trains.md)
- [Repair waited for good](storage/stuck-repair.md)
- [A survey was overtaken by writes](storage/survey-overtaken-by-writes.md)
- [Too few frames of a freed range passed for all](storage/too-few-leftovers-passed-for-whole.md)
- [Hung disks, bare mount points and reused run numbers](storage/tools-and-sick-disks.md)
- [`fetch` and `export` destroyed files of the user's](storage/users-files-in-a-folder.md)
- [`verify` passed a run that had lost a file](storage/verify-removed-ledger.md)
- [Disks that were taken from another hall, or overlooked](storage/whose-disks.md)

## train-ids

- [Four faults around a detector's pauses](train-ids/around-acquisitions.md)
- [Bursts with little rest between them were lost](train-ids/bursts-close-together.md)
- [Trains that were cut at the wrong frames with no timing feed](train-ids/bursts-without-ids.md)
- [A trigger time was 0.5 s early](train-ids/clock-restarted-unseen.md)
- [A healthy module was left out because its frame counter differed](train-ids/counters-a-few-trains-apart.md)
- [Longer bursts and frames that were stored in part](train-ids/cut-bursts.md)
- [Bursts of twice the length, stored as two trains](train-ids/doubled-bursts.md)
- [Two ways to a time that was a little early](train-ids/early-trigger-times.md)
- [A detector that is faster than configured](train-ids/faster-than-configured.md)
- [A configuration without `id` reached another hall](train-ids/file-without-an-id.md)
- [A train held the halves of two bursts](train-ids/id-changes-mid-burst.md)
- [Offsets of train IDs that nobody was watching for](train-ids/id-offsets-unwatched.md)
- [Wrong train IDs were believed when the buffer was full](train-ids/ids-believed-for-want-of-room.md)
- [Frames from the wrong side of a jump back](train-ids/ids-given-twice.md)
- [A jump back went unseen around a front-end's restart](train-ids/jump-back-around-a-restart.md)
- [With only a counter, a lag was taken for a missed trigger, and some of those were not seen](train-ids/lags-and-missed-triggers.md)
- [With only a counter, missed triggers were still stored as good](train-ids/missed-triggers-in-jitter.md)
- [Modules that restart, start late or slip by some frames](train-ids/modules-that-restart-or-slip.md)
- [Settings in range that lost trains or ended runs](train-ids/odd-timings.md)
- [Wrong IDs of one of two modules cost a source its trains](train-ids/one-of-two-modules-leaps.md)
- [Trains lost to a pause between runs, or of IDs in an outage](train-ids/pause-between-runs.md)
- [A pause that a hold-up hid cost a module its trains](train-ids/pause-hidden-in-a-hold-up.md)
- [Trains were called lost before they were sent](train-ids/pause-with-no-front-end.md)
- [What a source plugin left behind when it threw](train-ids/plugin-exceptions.md)
- [A rate that is a little off feigned or hid an offset of train IDs](train-ids/rate-off-and-train-ids.md)
- [A run was refused for what the detector no longer sent](train-ids/refused-on-an-old-report.md)
- [A replay joined two recorded trains](train-ids/replay-joined-two-trains.md)
- [Runs that began or ended at trains that never came](train-ids/runs-around-a-stopped-detector.md)
- [Bursts that had shifted against a trusted counter mixed triggers](train-ids/shifted-bursts-with-no-timestamps.md)
- [A restarted front-end forgot a slip for the trains that it had read already](train-ids/slip-forgotten-at-a-restart.md)
- [The clocks' drift over a long pause hid a missed trigger](train-ids/slip-in-a-long-pause.md)
- [Slow and single triggers made trains late, or cost them](train-ids/slow-and-single-triggers.md)
- [A spurious trigger took the next train](train-ids/spurious-trigger-takes-next-train.md)
- [A run began late if a front-end restarted while the detector rested](train-ids/start-on-reread-packets.md)
- [A stop during a hold-up left trains out](train-ids/stop-during-a-hold-up.md)
- [Swapped cables and a stall ended a run](train-ids/swapped-cables-and-a-stall.md)
- [Trains that kept no beat never got a new time](train-ids/times-off-the-beat.md)
- [The first trains after a jump ahead](train-ids/train-after-a-jump-ahead.md)
- [Whole trains lost after a late or absent trigger](train-ids/trains-after-odd-triggers.md)
- [A trusted frame counter shifted all later trains](train-ids/trusted-counter-shifts-trains.md)
- [Two leads about train IDs](train-ids/two-leads-about-train-ids.md)
- [A moment of uneven room moved data](train-ids/uneven-for-a-moment.md)
- [Unsteady packets after a pause, and at a wrong rate](train-ids/unsteady-packets.md)
- [Trains between two pauses got the time from before the first](train-ids/verdicts-before-a-pauses-end.md)
