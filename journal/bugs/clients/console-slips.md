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

## A second round

Models found these too (known issues 3.58 and 3.59), and the last by reading. The tests are in `test_console_slips.py` and `test_console_log_out.py`.

| It showed as | Cause | Fix |
|---|---|---|
| Three further commands removed a move's line | The page kept the last three | It keeps all that have not ended |
| Other devices' messages left the list no height | They had no limit | They scroll within a quarter of the window |
| MOTOR/10 read as MOTOR/1 | Names wrapped anywhere | They wrap after `/` or `_`, and not before a number |
| Log out did nothing in a network cut | Nobody caught the error | The page says that it is still logged in |
| An expired login lost its live view in a pause, and the page blamed the node | It closed its socket to open a new one, which was refused | It keeps the old one until a new one is open. If that breaks, it asks for a login, since an expired ticket must open nothing |
| With that fix alone, 2 of 10 such views still stayed silent | The watches ended as the console woke, with the viewer's question unanswered. A new socket had hidden that | They run while any viewer waits |
| After its own pause, the console said that a device server "did not answer in time" | A read's time ran on. Subscriptions were not affected | Such a read is made again (`test_console_pause.py`) |
| The link to another control node led to "To log in" | A cookie belongs to one host | A click takes the ticket along. So the page's own script can now read it |
