# Designs that lost

`scripts/journal-index` writes this page.

## builders

- [`block_cuts.py`](builders/block_cuts.py): [Blocks of trains](../blocks.md)
- [`capped_hall.py`](builders/capped_hall.py): [Delivery from builders to storage](../delivery.md); [The takeover delay](../takeover.md)
- [`copying-sends.patch`](builders/copying-sends.patch): [The transport](../transport.md)
- [`cpu-noise.sh`](builders/cpu-noise.sh): [The takeover delay](../takeover.md)
- [`delivery-measure.patch`](builders/delivery-measure.patch): [Delivery from builders to storage](../delivery.md)
- [`local_transports.cpp`](builders/local_transports.cpp): [Frames between nodes of one machine](../shared-memory.md)
- [`msg-zerocopy.patch`](builders/msg-zerocopy.patch): [The transport](../transport.md)
- [`old-dispatch-rules.patch`](builders/old-dispatch-rules.patch): [Scheduling by promised finish times](../promised-finish-times.md)
- [`overload-intake.patch`](builders/overload-intake.patch): [An independent check](../independent-check.md)
- [`processors-without-bytes.patch`](builders/processors-without-bytes.patch): [One machine, with blocks and shared memory as the default](../after-blocks.md)
- [`promised_finish_times_sweep.cpp`](builders/promised_finish_times_sweep.cpp): [Scheduling by promised finish times](../promised-finish-times.md); [Races that settle, and insurance that is needed](../races.md)
- [`senders-and-pacing.patch`](builders/senders-and-pacing.patch): [Credits](../credits.md)
- [`shared-ring.patch`](builders/shared-ring.patch): [Frames between nodes of one machine](../shared-memory.md)
- [`slow_builders_sweep.patch`](builders/slow_builders_sweep.patch): [Several slow builders](../slow-builders.md)
- [`small-grants.patch`](builders/small-grants.patch): [Overload](../overload.md)
- [`spare-insurance.patch`](builders/spare-insurance.patch): [Races that settle, and insurance that is needed](../races.md)
- [`store-and-forward.patch`](builders/store-and-forward.patch): [Delivery from builders to storage](../delivery.md)
- [`streamed-pieces.patch`](builders/streamed-pieces.patch): [The full rate on one machine](../full-rate.md)

## catalog

- [`encodings.patch`](catalog/encodings.patch): [Adding a field without a new format](../fields.md)
- [`etcd-mixed-disks-trial.patch`](catalog/etcd-mixed-disks-trial.patch): [etcd: the log, and who may vote](../etcd.md)
- [`etcd-two-ways.patch`](catalog/etcd-two-ways.patch): [etcd: the log, and who may vote](../etcd.md)
- [`resume-an-epoch.patch`](catalog/resume-an-epoch.patch): [Costs of control outages that stay](../bugs/catalog/control-outages-that-stay.md)
- [`starved_hall.py`](catalog/starved_hall.py): [Scheduling by promised finish times](../promised-finish-times.md)
- [`undo-a-missed-start.patch`](catalog/undo-a-missed-start.patch): [Which trigger a frame is of, and when that was](../triggers.md)

## clients

- [`finding_nodes.py`](clients/finding_nodes.py): [Finding a node's process](../finding-nodes.md)
- [`pushed_viewer.py`](clients/pushed_viewer.py): [The console and the bridge](../console.md)
- [`spawn_cost.cpp`](clients/spawn_cost.cpp): [Users' stages](../stages.md)

## devices

- [`devices_no_window.patch`](devices/devices_no_window.patch): [Device updates](../devices-updates.md)
- [`devices_one_broker.patch`](devices/devices_one_broker.patch): [Device updates](../devices-updates.md)

## processing

- [`bit_planes.cpp`](processing/bit_planes.cpp): [Packing at the source](../packing.md)
- [`bit_planes.h`](processing/bit_planes.h)
- [`common_mode_estimators.py`](processing/common_mode_estimators.py): [Common mode](../common-mode.md)
- [`common_mode_shot_noise.py`](processing/common_mode_shot_noise.py): [Common mode](../common-mode.md)
- [`hybrid_crc.cpp`](processing/hybrid_crc.cpp): [The encoder](../encoder.md)
- [`lanes-abreast.patch`](processing/lanes-abreast.patch): [Reading a run: the decoder, following, and tiny trains](../reading.md)
- [`no-fused-kernel.patch`](processing/no-fused-kernel.patch): [The live path](../live-path.md)
- [`no-packing.patch`](processing/no-packing.patch): [Packing at the source](../packing.md); [The hall on separate machines](../separate-machines.md)
- [`sign_code_search.cpp`](processing/sign_code_search.cpp): [The encoder](../encoder.md)

## storage

- [`append_methods.cpp`](storage/append_methods.cpp): [The file format](../file-format.md)
- [`builders-rebuild.patch`](storage/builders-rebuild.patch): [Repair beside a run](../repair-speed.md)
- [`export-whole-ranges.patch`](storage/export-whole-ranges.patch): [Export, the archive, and freeing](../archive.md)
- [`gather-before-sealing.patch`](storage/gather-before-sealing.patch): [Sealing pieces where they lie](../sealing-where-pieces-lie.md)
- [`hedge.patch`](storage/hedge.patch): [The hedge: more parity, so that no train waits for its slowest piece](../hedge.md)
- [`informed-table.patch`](storage/informed-table.patch): [The shared table against having no homes](../no-homes.md)
- [`no-homes.patch`](storage/no-homes.patch): [The shared table against having no homes](../no-homes.md)
- [`repair_speed_sweep.cpp`](storage/repair_speed_sweep.cpp): [Repair beside a run](../repair-speed.md)
- [`room-for-moves.patch`](storage/room-for-moves.patch): [Full disks](../full-disks.md)
- [`storage-grid.patch`](storage/storage-grid.patch): [The hedge: more parity, so that no train waits for its slowest piece](../hedge.md); [The shared table against having no homes](../no-homes.md)
- [`turns-by-train.patch`](storage/turns-by-train.patch): [Modules that take turns on storage](../modules-by-turns.md)
- [`whole-copies.patch`](storage/whole-copies.patch): [Delivery from builders to storage](../delivery.md)
