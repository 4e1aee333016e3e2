# Blocks were too long for many slow builders

Three of 8,000 seeds with blocks lost trains or held them up for 2.6 to 4.9 s. One was first taken for a node that did not rejoin. All had 34 to 44 builders on slow ports, which together had twice what the beam needed.

A single train took up to 0.44 s to enter such a builder, and a block four to eight times as long. That is most of the buffer's 2 s, so every promise was late, and each block went from one builder to the next.

| Way | Verdict |
|---|---|
| Cut by the builders' measured speed | The first blocks of a run leave before any measurement, and quotes are by the block, so its length would feed back on itself |
| Make the cell shorter | The cell sizes the files, and would change when a builder is added |
| **Cut each cell into equal parts, by the number of builders** | All front-ends agree with no word, from the first block on |

Only the last was built. Builders with twice the needed speed take in a block within half of its length times their number. The buffer must hold three such attempts. With 2 s that allows 33 ms of beam for 40 builders, and changes nothing up to 26, since a cell lasts under 50 ms.

`ManySlowBuildersGetShortOnes` lost trains on all five of its seeds before.
