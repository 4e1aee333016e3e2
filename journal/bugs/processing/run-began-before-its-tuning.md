# A run that began before its tuning

A test failed once in CI: it set 5,000 spots as the threshold, started a run, and saw a hit.

A tuning holds half a second after `tune`, and a run can begin 0.1 s after `run start`. So the two commands in a row, as the manual gives them, dropped the first frames by the old thresholds. The manual allowed that, and the test could have waited. But nobody who types those commands means it, and the frames are gone for good.

A run that keeps hits or spots now begins with the newest tuning, if that is due within a second. A tuning that was set `--from` a later train still begins in mid-run, and queued runs still follow each other with no gap.

Letting `tune` hold at once between runs was the other choice. Builders would then measure the live view's next trains by a tuning that the catalog says is over.

The same test then failed once more, in its next line. The brightest frame was a crystal's, with saturated pixels, which viewers get as NaN. The test's model had left that rule out, and now has it. That had failed 25 runs of 120. In 14 of the next 300, a crystal's frame was rightly kept as `crowded`, so the test now takes a train with no such frame. The scene follows the clock, so failures come in clusters, and a few passes prove little.
