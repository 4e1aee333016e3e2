# Geometry, and the files for crystallography

## The problem

The exported geometry had one flat panel for each module. Beside EXtra-geom's, pixels were up to 6 off on a JUNGFRAU and 14 on an AGIPD. The default
layout had columns × rows = +z, and PSI's geometries have −z: a mirror image, which indexes normally. The old test planted its spots by our own
geometry, so it could see neither. The tests now take every position from EXtra-geom, and read the master file with dxtbx where DIALS is installed.

| Largest distance of any pixel from EXtra-geom's place, in pixels | `.geom` | NXmx, by dxtbx |
|---|---|---|
| Two JUNGFRAU modules, either orientation | 2 × 10⁻⁶ | 2 × 10⁻¹³ |
| AGIPD-1M | 2 × 10⁻¹³ | 2 × 10⁻¹³ |
| Given back: shifted, tilted, and sheared by 3 × 10⁻⁴ | 6 × 10⁻⁵ | 0.027 |

DIALS 3.26 finds five planted spots within 0.002 pixels. CrystFEL itself was not run; its Python reader in EXtra-geom was.

## What a run stores

A run keeps each module's corner and directions, as 0.2.0 did, and chips follow from them when the files are written. So old runs get chips too.
Only a geometry from a file is stored chip by chip, as floats: 4.6 KB for 16 modules. Storing the file's text would have kept its masks, but CrystFEL's
example for 32 modules would then be parsed by every reader, and could fail at `fetch`, after the beam time. The file is read by `run start`, and not
with the configuration, because every node loads that and only one machine need have the file.

A run that began with no orientation takes it from the configuration of whoever fetches it, and says so. Otherwise a forgotten key would cost the run its
files for good. Runs of 0.2.0 are treated alike, since `flip_rows = false` left no trace in them.

The distance may be in both the file and the configuration. Whichever won, a refined `clen` or a moved detector would be ignored silently, so they must agree.

## Double-size pixels

They are masked in the master file only. Their counts are true, and the comparison with Jungfraujoch covers them, so `image/mask` and `open_run` keep them.
What is wrong with them is their area and position, which only the two files describe.

## A bad cell

dxtbx reads one `pixel_mask` for all frames (`get_static_mask`), so a pixel that is bad in one frame must be marked by its value. New `photons` runs store
65535 there. For `offset` runs and older counts the values are fixed already:

| Option | Why not |
|---|---|
| Leave holes in the virtual dataset, which read as its fill value | Each hole splits a frame's selection into blocks that are all stored: several for every bad cell of every train |
| A second mapping over each bad cell | HDF5 leaves the result of overlapping mappings undefined |
| Rewrite the frames in `fetch` | That is `--as photons` |

These were judged by reading, and not built. The master file masks such a pixel in all frames, and `fetch` gives their number.

## An offset run's saturation

A pixel saturates at the ceiling less its own offset, and NXmx has one `saturation_value`. It is the least of them, so the top few percent of some pixels' range are
distrusted. The first version set only that, and a 16-bit detector's 65535 less an offset of 5200 wrapped around to a trusted −5201. `underload_value` now excludes all wrapped values.

## Open files

HDF5 keeps each source of a virtual dataset open once it has read from it, and reads one that it cannot open as the fill value, with no error. Merging a followed
fetch's short files does not end that: 16 modules pass 1,024 files after 27 minutes. Nested virtual datasets stay open as well, and dxtbx reads only the one `signal` dataset, so
links to several do not help. A folder with over 896 files therefore gets several masters, and none with the usual name, which a script would take for the whole run.

A program that keeps several masters open still reaches its limit. I tried to make that an error, by mapping the virtual dataset onto external links in the master itself. With 60 files and a limit of 40,
links to the datasets gave the fill value for 25, as direct mappings do. Links to their groups did the same in HDF5 1.12.2, 1.14.4 and 1.14.6. Only 2.0.0 failed, with "address undefined", which looks like an accident. So the layout stays.

## EXtra-data's JUNGFRAU

That class wants other source names, and (train, cell, rows, cols). Renaming the sources would break programs and stored files, so a fetched file gets a second
source of virtual datasets over the first. As f32, they let `masked_data().ndarray()` work with no argument; HDF5 converts as it reads. The same for an AGIPD
would need a `/CORR/` source, which `AGIPD1M` prefers: existing programs would get floats, and lose its threaded decompression. So it still needs `astype`.

One mapping for a whole file was a wrong guess. Its two sides differ in shape, and HDF5 then goes pixel by pixel:

| 96 full frames, in CPU-seconds on a busy machine | |
|---|---|
| `image/data` itself | 0.3 to 0.5 |
| `data.adc`, one mapping | 3.6 to 5.7 |
| `data.adc`, a mapping for each train | 0.7 |

## Finding the clipped pixels

`fetch` must mask each clipped pixel, and the verdict said only how many a train had. So one pixel cost inflating the whole train. The builder knows the frames.

| Where to keep that | Cost |
|---|---|
| A bit in each entry of the piece's index | Exact. But a released reader takes any spare bit there for a named cell, and would silently use the wrong constants |
| A list of frames in the verdict | Exact, and up to 11 KB a train in the catalog |
| **A set of modules, and a set of positions** | At most 56 bytes for 352 frames. It unpacks every pair of the two: 16 modules with a frame each make 256 of 5,632 |

One clipped pixel a train took 0.2.0's `fetch` from 1.2 to 7.4 CPU-seconds (`bench/clipped --trains 8`, on a busy machine). Now it changes the time by −6% to +3%,
which is noise, and one in each module by −2% to +4% ([the figures](measurements.md#saturated-pixels)). A pixel that clips in every frame still makes `fetch`
2.3 to 2.5 times slower. Only the pixels' own positions, stored with each frame, would end that.
