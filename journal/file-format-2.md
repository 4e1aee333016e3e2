# Storage format 2, and 128 modules

## The problem

A record's header was 70 fixed bytes, with one word for the modules that a parity piece covers. A seal was the same struct by position. So neither 128 modules nor a train's time
could be stored, and a seal's contents had already grown three encodings that were told apart by trying each.

## The header

| Option | Result |
|---|---|
| A wider fixed header | The next field needs format 3 |
| All of it in `base/fields.h` | Release 0.4.0 would find no header that passes its checksum, take every piece for damaged, and punch it out at the next seal |
| **The old 70 bytes, whose last word now gives the size and checksum of a rest** | Chosen. Every release checks those bytes, reads the version, and stops by name |

The rest is `PieceInfo` with the fixed fields zeroed, so a new field of that struct is stored with no change here. It costs one byte where all are zero.
Nothing is converted. A seal of format 1 is decoded into today's struct, so that it compares equal and is not written again, and a file may have records of both formats.

A wrong guess: I took the manifests to be independent of the format. Their checksum of a module's file was made by encoding the decoded seal again, which would have failed every archived file.
It is now taken from the stored bytes.

## Parity

The Cauchy matrix used the elements 0 to 63 for pieces, and 64 to 127 for rows. The new pieces take 128 to 191, and the new rows the rest. So old coefficients stay, and GF(256) is used up: more modules need stripes.

## The mask in DA02

With over 64 modules, `missingModules` has two words for each train. A second column would have let a script that reads only the first miss a module in silence.

## What was run

One machine ran 128 front-ends and 128 storage nodes with tiny frames at 1 Hz. With one of each killed, three trains read back bit for bit (`test_many_modules.py`, `--profile hall`). No speed was measured at that size.
