# A relief was judged by one table, and got another

With 18 uneven storage nodes and one slow link, the median time to saved was over 2 s in 3 of 12 seeds.

A healthy node that had taken over the slow one's backlog was relieved too. `helps_to_relieve` planned with cautious speeds, and saw a table with one row of parity and 8% less strain.
The table that was published is planned with hopeful speeds. It had two rows, which put nearly every node at its limit.

| Try | Median in seeds 1, 4 and 5, in seconds |
|---|---|
| Before | 2.95, 2.86, 2.13 |
| Demand a gain of 1.5 if the cautious table adds a row | The same: it never does |
| Compare with the table in force, or ignore a briefly silent node | The same |
| **Demand that gain if the hopeful table adds a row** | 0.80, 1.35, 0.78 |
