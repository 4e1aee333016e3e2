# Sound storage nodes were relieved in an overload

CI showed it, and a model traced it: `test_150_percent_of_capacity_for_60_s[storage]` once saved 89.5% of capacity, where 90% is promised.

**Cause.** A node measures its speed over half a second. While all links are full, each node in turn waits for builders that serve the others, and seemed to have 59% to 85% of their speed. It was relieved, and its queue was sent again through full links.

**Fix.** While the others have a queue too, a node must have been slower with no break for four times that queue's wait beyond `takeover_s`, up to 3 s (`StorageHealth::only_dips`).

| At loads of 107 to 132 | Trains parked | Share of capacity |
|---|---|---|
| Before, five runs | 0 to 49 | 92.5% to 98% |
| After, six runs | 0 in five, and 12 | 96.3% to 98.8% |

**Test.** `StorageHealthTest.WhileAllHaveAQueueOnlyALastingSlownessIsRelieved`.

**What failed.** Two scenarios in the simulator, with about twenty depths and lengths of a dip, hardly told the old rule from the new. So the test feeds the rule the figures from the real logs.

**Cost.** In an overloaded hall, a node that really turns slow is relieved up to 3 s later. The overload of builders is unchanged, at 92% to 93%.
