# Runs began on constants whose only remaining holder had come back empty

A model found it as it checked the refusal of runs on absent constants. All three holders of a module's constants were destroyed and written off, and one returned with an empty folder. For about 10 s runs were saved whose offsets nobody had.

A node reports which constants it lacks only while their placement is settled, and during the move the check took every node that was up for a holder. A folder that came empty, or older than the dark run, now counts as absent until the move has ended.

The cost: if such a folder was refilled and the other holders are away, starts are refused for the length of the move. A node that restarts once more on its emptied folder is believed again.
`ThatAreAllGoneStartNoRunThoughOneOfTheirNodesIsBackEmpty` failed for each of its five seeds without the fix.
