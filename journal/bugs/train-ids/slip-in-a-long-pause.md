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

**Left.** The newest train is judged by the spacing of the triggers before the pause. So if fast triggers follow single shots, and a module misses the first, that one train can mix triggers. It takes a wide tolerance, or a pause within the train.

**Test.** `TheDriftOverALongPauseHidesNoMissedTriggerAndCostsNoSoundModule`.
