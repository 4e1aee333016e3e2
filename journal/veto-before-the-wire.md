# Blanks stay in the front-ends

## The problem

Bright frames at 10 Hz need 3.1 Gbit/s for each module. A run that keeps hits stores a twentieth of that, but every blank first crossed to a builder. Since [encoding once](encoding-once.md), the summary that decides a frame travels ahead of it.

## The design

The builder pulls each summary and index, decides, and pulls the frames that it keeps. Only the chosen way was built. The others were weighed on paper.

| Question | Chosen | What else was weighed |
|---|---|---|
| Who cuts the fragment | The builder. Its stream has offsets of its own, and each pull names the ranges of the fragment that fill them | A front-end that makes a cut piece for each attempt needs state for each, and a way to change it. One pull for each run of hits needs no new field, but costs two messages for a frame of 4 kB |
| When the decision is final | When the pieces are made, as before. Until then the builder decides again whenever a module comes or goes | Deciding once is simpler, but a train's results would have modules that it does not store |
| Bytes of an earlier wish that are still on their way | Each frame's checksum refuses them | Numbering the wishes |
| A late summary | After a quarter of `buffer_s`, pull what would be kept without it | A builder waits `buffer_s` for a paused front-end. The others would let go of frames that no builder has |
| Live images | A viewer says what it will ask for, and the builder pulls that too | Pulling on demand races with the verdict, which for a train of blanks takes milliseconds |
| The unit of quotes | Still a train with all its frames. A backlog is the share of those bytes that is wanted | In usual trains, a burst's train would seem twelve times too slow, and be raced just when the links are full. Buffers would also be sized for the quiet times |

## What is shed

A frame that cannot be judged is kept, so a dead front-end or a control outage brings back the full rate. The old rule for an overload sheds whole trains, and so hits with blanks. Now frames have a worth, hits are pulled ahead of the rest, and the rest is given up by rank.

Full buffers alone are no reason to shed: they also follow a pause of a hall with fast links. So the builder also asks whether its link or storage is too slow for such trains. It does not give up a train's frames once it has half of them, since modules come in turn and all of that would be wasted.

The count of shed frames was first only in a train's results. Adoption and a late tuning both lose those, so it is now in the verdict and in each piece's record.

## Counts of an old tuning

Counts cannot be measured again, so a `photons` train had no results if its front-end had missed a change. Waiting for the front-ends in `tune` does not help one that is cut off. Sending lossless frames whenever the catalog is out of reach would leave no known hits in a control outage.

So the front-end keeps the raw frames of its newest `buffer_s` of trains until their verdicts, as it did already for detectors with their own IDs. Its offer names the basis of each train's counts, since a tuning can begin inside a block. A builder with another asks for a lossless encoding, and finishes that as it does any other.

## Figures

`simulate_spots`, with 56 modules, 112 builders and 56 storage nodes, for 300 trains of 20 frames. Links are like 2.2 Gbit/s, and buffers the default for machines of 16 GB. Hits are 5% of frames, and 60% in two bursts of 3 s. In each run two builders lose power and the tuning changes twice. Each row is one seed.

| Further fault | Lost | Hits kept | Unjudged: kept; shed | Of the raw bytes outside bursts: from front-ends; to storage | Attempts a train | Slowest (s) |
|---|---|---|---|---|---|---|
| None | 0 | 968 of 968 | 0; 0 | 5.5%; 4.2% | 1.23 | 15.1 |
| A front-end, for 5 s | 0, and 51 partial | All | 977; 0 | 7.4%; 4.4%, of the complete trains | 1.41 | 37.5 |
| All control nodes, for 10 s | 0 | All | 1,665; 0 | 29%; 27% | 1.37 | 40.7 |

The buffers take up faults of that length. With 24 modules and faults of 40 s, before the last two changes below, 1,350 frames were shed without a front-end and 931 without control nodes. No train and no hit was lost.

On real processes, 16 front-ends, 32 builders and 16 storage nodes each had a link capped at 60% of a module's raw rate. They took 301 trains of 40 frames of 32 × 64 pixels of the scene `crystals`, with one burst, two killed builders and two tunings. The build was at -O1, and the machine's load was 50 on 32 cores.
All trains were complete, all 937 hits were kept, and all 12,040 decisions equalled the NumPy model's. Front-ends sent 9.3% of the raw bytes, the burst included, and 5.3% were stored.

## Wrong guesses, and what is left

- The first run at full size lost 25 trains. Its buffers held only 2 s of raw frames, since the simulator's machines have no memory unless a plan gives them some. A train of a burst needs 4.8 s to enter a builder, and its blanks stay in the buffers for all that time. So the veto saves links, but no buffer.
- Pieces leave for storage only when all modules are in, so a train takes twice its W. Passing them on as they come would need a decision that is final earlier.
- A fifth of the trains have a second attempt. Front-ends judge a burst's trains by the usual times of trains that are twelve times smaller, and so race and copy them. Three changes were tried, of which the last two stay:

| Change | Simulated, 24 modules: attempts; slowest (s) | Real: sent for each byte stored |
|---|---|---|
| None | 1.21 to 1.25; 6.8 to 7.4 | 1.97, 2.06 |
| The two below, and summaries do not count in a builder's measure of its speed | 1.29 to 1.35; 9.4 to 12.8 | 1.72, 1.43 |
| A promise allows for all frames until the choice, and a copy is timed by the bytes that its leader pulled | 1.11 to 1.26; 7.2 to 7.4 | 1.75 |

  The real runs differ in length and load, so that column shows little. Round trips make builders quote up to ten times their true time. But without summaries' times, builders that had seen only blanks seemed quick, and drew the races.
- A source cannot veto yet.
