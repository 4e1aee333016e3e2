# The clocks' drift over a long pause hid a missed trigger

**Found by** the simulator: `--blocks --triggers` 6000975 (known issue 1.43). Release 0.6.0 has the same proof, line for line.

**How it showed.** With frame numbers and timestamps, a module missed the first trigger after a pause of 34 s. Triggers were 1.25 ms apart. All later trains were complete, and mixed triggers.

**Cause.** The clocks' rates were known too roughly for 1.25 ms in 34 s. That left two holes:

- The proof rightly dropped its witness, and took the next train for a new one, since it came within an `arrival_tolerance_s` of 1.5 s.
- If each frame has its own trigger, the pause can lie within a train. Its witness is its first frame, so nothing checked the others. That mixed one train with the default tolerance too.

**Fix.** Where the clocks could hide a trigger in a pause, the modules' arrivals must lie as they did before it, to within half a trigger. A tolerance excuses an offset that stays, and not one that appears. For a pause within a train, the evidence now says when the last frame came.

| Option | Against |
|---|---|
| Measure the rates over a longer time | It only moves the limit |
| Mark such runs as unverified | The mark is fixed when a run starts, so every run with a wide tolerance would have it |
| Keep the modules apart after every such pause | At 10 kHz, each pause of 40 s would cost all modules but one |

**Cost.** With a wide tolerance, a sound module is kept apart if its front-end's clock moves by half a trigger in such a pause. It returns when the rates are known well enough, or with a new acquisition. A short pause does it too, unless each frame has its own trigger.

**After slow triggers.** Unit tests then showed three more holes, where a module misses the first of fast triggers that follow slow ones:

| Cause | Mixed trains | Fix |
|---|---|---|
| The newest train was judged by the spacing of the triggers before the pause | 1 or 2 | The next trigger is taken to come at the configured rate, or sooner if a neighbour shows that |
| The fast triggers began on the beat of the slow ones. A slip of 1.25 ms in 30 s still counted as even, and passed for the clocks' rate | 19 | The last stretch of a slow beat counts as uneven |
| The triggers were at least twice as fast as configured. The default tolerance, half a configured period, then covered one | 34, all that followed | Arrivals must lie as before the pause in that case too |

The last two needed no wide tolerance.

**Left** (1.43). If the triggers after such a pause are at least twice as fast as configured, the first train can still be mixed. Its evidence does not say how soon the next trigger came. To allow for the fastest, arrivals would have to agree to a sixteenth of a period, and jitter would cost sound modules. Holding the train until the next one comes was not tried.

**Tests.** `TheDriftOverALongPauseHidesNoMissedTriggerAndCostsNoSoundModule`, and `AMissedTriggerIsSeenIfItBegins*`.
