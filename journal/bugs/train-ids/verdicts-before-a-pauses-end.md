# Trains between two pauses got the time from before the first

A model found this in the last check against the promises, in unreleased code.

**How it showed.** A UDP detector's pause ended while the control nodes were down, and it was pausing again as they returned. In 3 of 6 tries, the trains in between were saved with trigger times and device values that were early by the first pause.

**Cause.** Verdicts wait while the catalog's timing is known to be wrong. That test gave up on a silent detector, while the correction did not. Waiting verdicts could thus get in first, and a decided train keeps its time.

**Fix.** Both go by one test, `Timekeeper::is_at_rest`.

**Test.** `Timekeeping.TrainsBetweenTwoPausesGetNoVerdictBeforeTheirTimeIsCorrected`.

**Wrong guesses.** None. An earlier check's flag on seven trains' device values was left untraced, and may have been this.

**Cost.** Those verdicts wait for one more entry in the catalog.
