# A device that was out of the configuration was taken for a new one

A model that reviewed [the stand-in claims](two-servers-after-lost-claims.md) found this (known issue 1.29). A device's table is removed, its server is cut off and drives on, and all control nodes lose their disks. When the table came back with another server, that one got the device too.

## Cause

Stand-in claims covered only the devices that were configured at the loss.

## Fix

The control nodes also enter the list of those devices, under the name `former-servers`. A server is refused any device that the list lacks, until that name is disowned.

A stand-in for all names, which each configured server removes if it has run through the loss, would have needed no operator. It was rejected, since a program's server leaves the configuration with its last table. Claims in the catalog would change its format, and make devices depend on storage.

## Test

`test_a_device_that_was_not_configured_as_the_control_disks_were_lost_keeps_its_server`.

## Cost, and what is left

After such a loss, the first new device of a hall of several hosts takes one `disown`. etcd has keys under `deeds/former-servers/`, in the format of claims.

A loss under 0.5.0 gets its stand-ins at the upgrade (known issue 3.72). Leaving them out was considered and not built: nothing that the hall has kept tells whether a server has been cut off ever since.
