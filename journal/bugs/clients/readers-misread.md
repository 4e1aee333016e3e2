# Readers gave something other than what was stored

Found by models that tested 0.3.1 without having written it. The tests are in `test_true_reading.py`.

| How it showed | Cause | Fix |
|---|---|---|
| EXtra-data read `MOVING` as `MOV`, and reasons as empty, in a followed folder or in joined runs | Each file's texts had the length of its longest, and EXtra-data takes the type from one file | Texts of variable length |
| In a followed folder it rounded a large integer, raised on a longer array, and knew no new region | Each short file took its types, widths and keys from its own trains | A fetch carries a `TableForm` from file to file. A batch that needs a wider one is not published, and all tables are joined instead |
| `open_run` gave masked counts as 0 in a copy without `calibration/` | It marked them only if that folder existed | It fails, and names the file |
| One flipped bit hid a partial train and made up another | HDF5's list of trains was compared only with the trains that the module has | It is compared with the seal's whole list |
| After `fetch --modules`, a train that lacked them all had no frames | Frames were counted only in the modules' files | DA02 gives their number and pulses. Nothing in such a folder has the cells, so `cells` raises |
| Without the manifest, an AGIPD's saturated pixels were numbers | Only the manifest had `ceiling_adu` | The files have it too |

Not chosen: texts of one large fixed length. A device's text may have 64 KiB.

## Cost

EXtra-data now gives texts as `str`, not `bytes`, and each takes about 40 bytes a train. Each widening makes a following fetch read the run's ledger again.
Two runs that are joined can still differ in an array's width or an integer's type, since each is fetched alone.
