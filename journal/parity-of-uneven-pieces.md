# Parity of uneven pieces, and of a single one

## Why rows stay as long as the longest piece

One module that is twice as large as the others doubles a train's parity. The wish was for parity that follows the train's bytes, with the declared protection exactly as it is.

**No code can do that while any `m` pieces give back a train of `m` modules.** Take the short modules and one row. They must give the long module, of which the short ones say nothing. So that row is at least as long, and it was any row.

A shorter parity therefore needs a rule that weighs pieces by their size. The bound is then the bytes on the fullest nodes that may be lost. These are a train's bytes in ordinary pieces, counted for one module of twice the size:

| Modules; nodes; losses | No large module | Now | Folded into two columns of the code | Saved |
|---|---|---|---|---|
| 16; 8; 1 | 16 + 3 | 17 + 6 | 17 + 3 | 13% |
| 16; 10; 2 | 16 + 4 | 17 + 8 | 17 + 6 | 8% |
| 56; 56; 2 | 56 + 4 | 57 + 8 | 57 + 4 | 6% |

With all modules bright, or none, nothing is saved.

The price:

- Layouts, the catalog's floor, adoption, repair, the margins, `verify` and `salvage` all count pieces. Each would need every piece's size, also where only parity is left of a piece and no verdict exists.
- A layout would hold only for some sizes. A table is made before its trains exist, and a placement serves a whole range. So a train with another bright module than expected would need its own count of rows.
- Cutting the large module over two nodes avoids the weights, but ends "one module, one file".

A mistake in any of these loses data silently, and the gain is at most an eighth of the bytes in the case that suits it best. So it was not built. [Turns](modules-by-turns.md) spread the large module and the long rows over all links.

## A single module

A row of one module was its piece times a constant. It is now the piece itself, so a builder neither multiplies nor sums it, nor needs memory for it. That holds for further sources too. The saving was not measured; [the profile](cpu-of-a-train.md) had put it at 0.2 CPU-s/GB.

| Where the mark could be | Outcome |
|---|---|
| Nowhere: a copy ends in a piece's index, and a product never does | Repair would remake an old train's row as a copy. Two nodes could then hold different bytes under one key, and a survey counts only the first |
| The run's settings | Those who rebuild have a verdict, and often no run |
| **Every piece of the attempt, and its verdict** | Kept. An attempt has one form for good, also if it is adopted or salvaged. Stored data lacks the mark, and so stays a product |
