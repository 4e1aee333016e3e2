# An observer took half of an operator's trains

Found by a model that tested 0.3.1 without having written it. An observer who ran the manual's example joined the operator's group `peaks`, and nothing was counted as skipped.

Groups went by their name alone. Now an observer's stream puts a prefix before the name, and nodes take no other group's name from an observer.
The cost is that workers of both ranks can no longer share one group. The test is in `test_stream_ranks.py`.
