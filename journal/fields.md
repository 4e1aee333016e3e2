# Adding a field without a new format

## The problem

Up to 0.4.0 a struct was encoded as all its fields in order. A new field meant a new format mark, and a table of field counts for every
struct of the format before. So fixes avoided new fields, and inferred facts instead: see
[merge-reopens-trains](bugs/catalog/merge-reopens-trains.md) and [the map of times](triggers.md).

Two things make this harder than it usually is:

- Every node makes a range's ledger block itself, and the catalog keeps its checksum. A later release must make the same bytes.
- A stored catalog ends in log entries. Replaying them needs the old *rules*, not only the old fields. That had put flags such as
  `checks_renewal` and `moves_tunings` into commands, and made it impossible to delete a command.

## The encoding

One verdict of 16 modules, in CPU time with GCC 12 at `-O2`, three rounds on a busy Zen 5 ([the program](alternatives/catalog/encodings.patch)):

| Option | Bytes | Encode, ns | Decode, ns | |
|---|---|---|---|---|
| Positional, as before | 211 | 305, 455, 440 | 237, 274, 269 | No new fields |
| **A bit for each field that is not zero**, on cereal and Boost.PFR | 206 | 376, 399, 426 | 298, 308, 341 | Chosen |
| Protocol Buffers 3.21, lite | 244 | 182, 226, 241 | 905, 1,100, 1,128 | Without the copy to and from our structs |

A verdict is encoded a few times and decoded by every node, so decoding counts. Protocol Buffers would also need a schema beside each
struct, or generated classes throughout the protocol logic, and they do not promise the same bytes from one version to the next.

A count of fields before each struct was considered and not built. It lets old bytes be read, but a later release would write a higher count, and so another checksum.

"Zero" and not "the initializer" stands for an absent field, as in Protocol Buffers. With initializers, changing a default would change what stored bytes mean,
and `RunSettings::ledger_format` changes its default with each format. The price is that a new field must be designed so that zero means "not recorded".

A reader refuses fields that it does not know, since there are no lengths to skip them by. Upgrading under beam would still work: a new field is invisible while it is zero.

Records of a fixed size, such as a piece's header, keep the positional encoding.

## Old logs

| Option | Why not, or why |
|---|---|
| Field counts and flags, as before | The merge and the timekeeper's commands could never be deleted |
| Require a clean stop under 0.4.0 | A hall that lost power must open too |
| **Freeze 0.4.0's catalog in `upgrade/v4`** | Chosen. These lines are moved, not gone, but nobody has to read or change them |

Its results are carried over by field *name* (`old_fields.h`). Carrying by position would need no list, but deleting one `bool` would then silently shift its
neighbours. By name, deleting a field stops the build until somebody has decided what becomes of it.

## What went wrong

- `encode_ledger_of` wrote the bytes of a struct by hand, to avoid copying verdicts, and so missed the new first byte. The stored ledger is now a pair, which has none.
- Raising `IndexSet::kCapacity` also changed which file names storage takes for its own. A test caught `module99-S00001.log`.
- The simulator then failed with "parity does not rebuild its train", and the wider sets were suspected. The cause was [the compiler](bugs/checks/clang-gfni-offset.md).
