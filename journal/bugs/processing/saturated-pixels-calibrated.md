# Calibrated frames gave numbers for saturated pixels

**Found by** a model that tested release 0.4.0.

**How it showed.** In an `offset` run of a detector with one gain, `frames(calibrated=True)` gave photons for pixels that `image/mask` calls saturated.

**Cause.** Only constants with stage maps were rendered with regard to the ceiling.

**Fix.** Both ways of rendering give NaN at the ceiling, for `open_run`, streams and live frames.

**Test.** `test_pixels_at_the_ceiling_are_counted_in_every_mode_and_masked`.

**What failed.** `test_every_viewer_shows_values_from_all_over_the_16_bits` expected a number for a pixel at the ceiling in live frames. It now expects NaN there, as it did in a `photons` run.

**Cost.** A frame whose differences could reach the ceiling takes the slower way, which adds the offsets back.
