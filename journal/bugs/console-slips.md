# The console hid outcomes, and acted on slips of the hand

Models that tested the console in a browser found these. `tests/system/test_console_slips.py` shows each, several behind a link with 250 ms of delay each way.

| It showed as | Cause | Fix |
|---|---|---|
| A rejected dark run looked like a success | The overview had only the run's counts | It asks for the run's warnings |
| After IDs went back, the strip showed an old run as recording | Trains were placed, and their verdicts kept, by ID alone | A run that the present beat does not fit is placed by time. Verdicts are kept by run |
| A move's outcome vanished with its panel, or under a typing error | It was the panel's state, and any later command replaced it | It is kept by device, until it has ended or the later command is applied |
| Pinned devices of a dead server delayed the others | Their reads waited, on all of the browser's six connections | A device that is known to be stale is refused at once |
| A long trend drew through an outage | Its history is read seldom, and the page noted only values in between | It notes the gap too |
| Hold kept a later frame | The console kept six frames, and no camera's image | It keeps 20, and 150 images, within 128 MB each. If the frame has gone, the binned one stays |
| Older, Unpin and Go live acted twice, and a held Enter repeated | Only forms' buttons were guarded | All buttons are, and Enter |
| Enter in a label started a run | The field belongs to the form | It is ignored there |
| Back brought the dark mode back | Earlier addresses still had it | It is taken out of those from before the start |
| After Older, a new run emptied the ledger | The address had the train but not the run | It has both |
| `locked` found interlocked valves | Conditions matched in mid-word | They match from a word's start |
| "No bottleneck" was green without enough storage | Only losses greyed it | So does a storage node that is away or warns |
| Device requests and stops ignored unknown keys | Nobody looked | They are refused |

Keeping only the binned frame would have been enough to make Hold true, but a slow link would then never get single pixels. The cost is up to 256 MB in a console that is being watched.
A first version kept 150 frames, and the test of frozen viewers rightly saw its memory grow.
Quick clicks on Older now count as one.
