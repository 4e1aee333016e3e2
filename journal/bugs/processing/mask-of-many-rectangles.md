# A geometry file with a large mask stopped every run

**Found by** a model (known issue 3.74).

**How it showed.** With over 4,096 masked rectangles in `geometry.file`, even a lossless run was refused.

**Cause.** Each run's record holds the rectangles, so they have a limit. Passing it was an error of the whole file.

**Fix.** It is treated like [any other mask that has no effect](masks-that-stopped-runs.md): the run goes on, and `run start` says to import the mask.

**Cost.** None of such a file's rectangles is masked until then.

**Test.** `GeometryFile.NamesAMaskOfTooManyRectanglesAndGoesOn`.
