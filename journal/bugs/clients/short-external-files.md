# Zeros for a raw file that was cut short

A model that had not written the code found this by testing release 0.3.1.

## How it showed

An HDF5 dataset whose values lay in too short a raw file was replayed, with zeros for the rest.

## Cause

The check for unwritten data passed over external storage, where libhdf5 reads zeros and reports nothing.

## Fix

Each raw file must be as long as the dataset needs. Imported constants go through the same check.

## Tests

`tests/system/test_replay_external_files.py`.

## Cost

None.
