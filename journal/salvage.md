# Salvage: a fetch with no hall

## The problem

The catalog merge existed so that trains could come back after an operator had given them up. Without the merge, a verdict is final, and
those trains lie on disks that no catalog lists. So do pieces of trains that were called lost or partial. They need a way out that changes nothing.

## The options

| Option | Why not, or why |
|---|---|
| Start real nodes on copies of the folders | A storage node renames, merges and seals what it opens, so each folder would have to be copied first |
| Write the files directly, with `ExportFile` | A second copy of the manifest, tables, constants, masks and master files. Each new kind of output would have to be added twice |
| Put an interface between `fetch` and the session | The fetch uses the session's catalog, surveys, retries and clock. The interface would be the session again |
| **Stand in for the hall** | Chosen. `Host` is already the seam. One object gives the session a made-up catalog, and answers as a storage node that has every piece. `client/fetch` did not change by a line |

Only the last was built.

## The ledger must be true before the fetch begins

`fetch` writes no file that would contradict the ledger, so one train that cannot be rebuilt costs its module the whole range.
Salvage therefore reads and checks every byte first, and makes up a ledger that lists only what can be read. A sealed file's index would have saved that
pass, but an index does not show a rotten piece, and damaged disks are what the command is for. The price is that each byte is read twice.

Copies of the catalog are not merged. Each is only asked for a run's settings and for rows, and of several rows for one train the one with the most modules is compared with the pieces.

## What the files alone do not say

Release 0.1.0 kept no copy of the catalog on storage. A seal has the shape and the processing, and the HDF5 part has the gain stages and trigger times,
so that release is read too. A result cannot be turned into hits without its tuning, so results are left out then, and not computed with a default.
An open file does not say what its frames look like. A run with no sealed file and no copy of the catalog is refused by name.

Constants were first matched to a run by one module's checksum, so the loss of that module's constants cost every frame. Each module's sealed file now names its own.
A piece carries the headers of its attempt's frames that were out of step, and no longer only their modules, because an adopted or salvaged train has no other source for them.

## An export of a damaged run

An export stopped at the first range with a destroyed piece, though `fetch` gave the rest. It now writes what is left, and checks each file against the ledger
less the pieces that the catalog calls destroyed. Such a range is never listed, so the run is not called archived and nothing is freed on its word.
The exit code stays 1, as for `fetch`: a script that deletes a run after a successful export must not go on. The archive still takes only whole files.
