# Armed runs, and frames that take no constants

## The problem

A trial of 0.6.0 could record an EIGER only as a further source, behind the user's own decoder: 0.69 MB as sent took 4.2 MB, with no mask, spots or master file.
A PILATUS's int32 frames were refused, and as uint16 they needed a made-up pedestal.

DECTRIS's stream has no train IDs. It numbers the images of each series from 0, and sends nothing between series. The rules for a detector with its own IDs need a steady stream before a run can start, end a run after a silent minute, and doubt every gap.

## Who decides which series is a run's

| Option | Why not |
|---|---|
| The receiver takes the first series that it sees during a run | A front-end that restarts in mid-series has forgotten which one that was, and could store another series under the run's IDs |
| It also notes the series on its disk | The disk may be lost, or the front-end moved. The mask and geometry would need another way to builders and to `fetch` |
| **The front-end offers a series, and the catalog takes it** (`TakeSeries`) | Chosen. The first images wait for one report and one commit |

The same entry carries the mask and the geometry, so front-ends and builders judge with one mask, and no builder begins before it has the series.
A series is offered at its first image and not at its start message, since users arm and disarm a detector without taking any.

The images bypass `IdOrder`. Their numbers need no second opinion, and a gap only means that an image is missing. A gap is closed half a second after the socket has run dry, so a hold-up of the front-end never turns into a loss.

## Pushing back

Other sources never wait. This detector has a large buffer of its own and sends by TCP, so the front-end stops reading when it is full, and sheds nothing. It needs no thread either: ZeroMQ's reads the socket, and parsing copies no pixels.

## The CBOR library

| Library in Debian 12 | |
|---|---|
| nlohmann-json, which the project has | It drops the tags around arrays, which give the pixel type, and copies every byte string |
| libcbor, building its tree | It copies every byte string |
| **libcbor's streaming decoder** | Chosen. A small tree that borrows the message is built on it |

Debian's bitshuffle exists only as a Python package that needs OpenMPI's libhdf5. So the transposition is ours, on liblz4. The tests hold it against hdf5plugin's, byte for byte.

## Plain frames

The corrector and the deflate coder are written for 16-bit words, in three vector widths. Making them generic would have cost the main detector's speed, or multiplied that code.
So other frames have a short path of their own, `processing/plain`: ISA-L's deflate on shuffled bytes, which h5py reads with no plugin, and one pass for a counter's sums. Only the spot finder is shared, through counts narrowed to 16 bits.

The receiver checks a `bslz4` chunk's framing, and does not decode it. That is left to the pool of threads that judges it.
