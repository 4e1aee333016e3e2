# A pixel that did not switch under 0.4.0 was counted wrongly

**Found by** a model that reviewed [the first fix](unheld-dark-runs-of-an-earlier-release.md), which looked at a sample of each cell.

**How it showed.** With an AGIPD's constants of 0.4.0, a stuck pixel in a sound cell had a threshold in its own noise, and gave wrong counts, unmasked. If a whole dark run had not been held, a `photons` run started and stored no counts. The synthetic AGIPD never got its counts back.

**Fix.** Three parts, by who can afford what.

| Who | Does |
|---|---|
| The start of a run | Refuses `photons` while any threshold in use is from a run of 0.4.0 or earlier. The catalog does not know the levels, so it refuses sound ones too |
| Processing under beam | Looks at every pixel once, as a corrector is made, and gives no results for a cell with such a pixel |
| Readers | Renew the constants in memory, which masks just those pixels |

A dark run now also forgets the levels and pedestals of earlier unheld ones, if most cells show that. It then counts stage 0 by a guessed threshold, as a first dark run does. The first fix had rejected forgetting because of dead cells, which the majority keeps out of it.

**Not chosen.** Renewing in memory under beam too. A whole module's constants are about 700 MB to decode and encode, by their sizes, and that would come with every change of tuning.

**Test.** `thresholds_test.cpp` has the stuck pixel and the one dark run after unheld ones. `old_thresholds_test.cpp` has the refusal's rule. No stored hall has an AGIPD of 0.4.0, so no test of real processes has the refusal.
