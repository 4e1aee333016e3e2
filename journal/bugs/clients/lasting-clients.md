# Clients that outlasted a change gave wrong numbers

Found by a model that tested 0.3.1 without having written it. The tests are in `test_lasting_clients.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A Bluesky step named trains from during the move, just after a pause of the IDs. After a change of rate, every step named the run's first trains | It predicted the next ID from a map that was out of date | A step takes the first trains whose verdicts give a later trigger |
| After a change of rate, a stream gave stale device values as known | It keeps one reading for each period of its own configuration | It raises `Invalid`, as for another detector: the readings are gone by then |
| A stream of a `raw` run in other cells than the dark run's gave dark frames as 10 photons | It applied offsets by position, where builders leave the results out | Such frames are NaN |
| After IDs went back, live results, the bridge and `measure` stood still until the old IDs were passed | Trains were told apart by ID alone | Also by run and trigger time |
| After `[geometry]` was edited, runs from the console or an open notebook kept the old wavelength and distance: 10 photons were stored as 5 | They had read the file once | A start reads the geometry again. So a file that does not load now refuses a start there too, as in the shell |
| With one front-end silent and the scan's clock 0.8 s behind, steps named trains of the move | The second spent waiting for that node counted as the round trip, within which the clocks seemed to agree | The offset's upper bound is always used |
| In a `raw` run in other cells, a train with a saturated pixel made the stream raise "take a dark run first". The test of those runs failed now and then, which a second model at first put down to constants still loading | A result that only counts saturated pixels names no dark run | It is treated as no result |
