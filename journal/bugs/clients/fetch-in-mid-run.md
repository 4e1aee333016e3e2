# A fetch in mid-run gave too little

Found by models that tested 0.3.1 without having written it.

| How it showed | Cause | Fix |
|---|---|---|
| With recorded devices, about the last 0.7 s of saved trains were left out | The fetch ended where the device values did | It ends where the verdicts did, and waits up to 3 s for the values. Any that come later are added when the tables are joined |
| A client whose file lacked the devices fetched a run's first trains with no DA01, for good | It asked its own file whether values were to come | A choice of trains that are not yet sealed waits those 3 s too, and a later fetch adds a DA01 that is lacking |
| A master file named short files that were gone, so its frames read as missing | A fetch was killed before it listed the master, and a join removes only listed ones | A join sets unlisted ones aside |
| Python's `run.export("")` wrote to the current folder | The name was made absolute unchecked | It is refused, as on the command line |

The cost is that wait. The tests are in `test_fetch_in_mid_run.py`, and the last in `test_fetched_folders.py`.

## Still open

A fetch gives no train that lies behind one without a verdict, and `run wait` and `verify` pass while given-up trains are still coming back. No fix was tried for either.
The first needs folders with holes, which readers that poll must not meet. The second needs the coordinator to say whether it has looked at the nodes that returned. `test_known_archive.py` shows both.
