# A manual that needs one reading

## The problem

The manual had been cut to meet a count of words. The cuts kept nearly every fact, and took out the nouns and the reasons that joined the facts.
Two models that tried release 0.6.0 quoted seven passages that they could not follow, such as "A node that sees that beside its copies does not promise".

## The options

| Option | Against |
|---|---|
| Mend the seven passages | They were only the passages that two readers happened to need. Most pages had the same habits |
| Go back to the longer manual of before 0.5.0 | It describes merges, packing and anchors, which are gone. It did help to recover what several passages meant |
| Move the rare cases to the journal, as [was done for 0.5.0](finer-rules.md) | An operator meets a rare case when something has failed, and looks in the manual |
| **Rewrite each page: its purpose, an example, and then rare cases in tables** | The manual grew from 56446 to 72160 words by `wc -w`, not counting the known issues and the figures |

A table forces each rare case to name its condition and its outcome, and lets a reader skip the case. Most of the obscure passages were three or four such cases in one paragraph.

## Checks

Every heading that another file links to was kept, and `test_manual.py` still runs the examples. A script compared each page's old and new numbers, quoted names and sentences, and listed those with no counterpart.
No fresh reader has tried the new text.

## Wrong guesses

Worked examples exposed two misreadings, which the code then settled:

- A JUNGFRAU module at 2 kHz does not travel in blocks of 64 trains, the figure that the old page gave for that rate. A cell may have only 32 MiB, so the blocks have 32 trains.
- The metric `packed_bytes` is not the filling of the buffer. It counts all bytes that a front-end has encoded since its start.
