# A spot in a stage without constants had 65,534 photons a pixel

**Found by** a model that tested release 0.5.0.

**How it showed.** With only a dark run of stage 0, an AGIPD's spot of 1,200 photons was listed with 262,136.

**Cause.** The search took every bright pixel with no count for a saturated one.

**Fix.** Such a pixel still counts as bright, so that the frame is kept, but its spot's photons are NaN. Such spots rank as the strongest.

**Test.** `test_a_spot_in_a_stage_without_constants_has_unknown_photons`.

**Not chosen.** Masking those pixels, which would hide the brightest spots and drop hits.

**Cost.** One more pass over a frame that has such pixels. The spot's centre is about that of its uncounted pixels.
