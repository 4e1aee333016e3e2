# Close spots made a blank

**How it showed.** A frame with 49 spots of 200 photons, 7 pixels apart, was counted as about 13 spots and dropped. One of them had over 1,500 pixels.

**Cause.** Among close spots every pixel is a candidate, and candidates are left out of the background. The mean of no pixels was taken as 0,
so every pixel with a photon was strong, and joined its neighbours.

**Fix.** A candidate with a photon and fewer than 5 pixels of background cannot be judged, so its frame is `crowded` unless it is a hit. The limit is 5 and not 1,
because one or two pixels of a background of 3 are often all zero too. Such a candidate borrows the nearest background in its row. That is only a guess, and so does not lift the doubt,
but it gives all 49 spots with their right photons at each spacing from 4 to 12. A row lies whole in each stripe of the search, where a wider window would not.

The measured blanks have no candidate with fewer than 20 pixels of background, so none becomes crowded. The strongest PILATUS hit has 13 with fewer than 5.

**Not chosen.** The median of the 11 × 11, candidates included, would cut a broad spot into a peak and a ring.
