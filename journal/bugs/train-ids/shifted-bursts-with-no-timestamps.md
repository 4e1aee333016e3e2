# Bursts that had shifted against a trusted counter mixed triggers

**Found by** models: one read the manual (known issue 1.27), and one lost a packet beside a short burst on a real hall.

**How it showed.** With `trust_frame_counter` and no timestamps, every later train was `complete` and had two triggers: after a long burst, a short one with no cells, several short ones, or a lost first frame beside one, and with a counter that began elsewhere.

**Cause.** Only a first cell that two whole trains had taught could end a train, and only early. Once shifted, the cutter learned the wrong cell.

**Fix.** `BurstPhase` checks each counted train. Cells that follow each other prove it, and a cell that comes twice refutes it. Otherwise it waits until the arrivals rest at the end of this or a later train. If the rests keep one place within the trains, the count begins anew there where the cells agree. Where they do not, the trains are not stored until the count fits the bursts again.

**Why arrivals alone never move the count.** A sender that holds back the end of each burst until its next one sends the same headers at the same times as one whose counter has shifted. Either cut mixes triggers for one of them, so neither is stored.

**What no program can tell, with no cells.** A short burst, and a long one that makes up for it a period later, arrive just as two whole bursts do if a stall of one period begins in the first. Bursts that are all one frame long are frames with a trigger each. A long burst may have its first frames stored, which are of one trigger.

**Wrong guesses.** A later rest does not vouch for the trains before it: two short bursts can add up to one train, which shows in the beat. The beat alone then refused sound trains of a sender that stalls again and again, until a rush counted as proof of a stall. Frames with a trigger each must not wait at all, or a pause costs their module.

**Cost.** A train is handed on a quarter of a frame's share of the period later. One in doubt waits up to two thirds of `buffer_s`. With no cells, a train that stalls for half a period, in a sender that does not catch up, is not stored.

**Tests.** `WithNoTimestampsCells…` and `WithNeitherTimestampsNorCells…` in `right_frames_test.cpp`, and `test_a_long_burst_shifts_no_later_train`.
