# `send` stored the masked values in a list of masked arrays

**Found by** a model that read the code of release 0.5.0.

**How it showed.** A masked array was refused, but a list of them was taken with the numbers under the mask.

**Cause.** NumPy drops the masks as it stacks them, and only the outer value was checked.

**Fix.** Sequences are searched for masks at any depth.

**Test.** `test_arrays_that_do_not_fit_are_refused`.

**Cost.** One pass in Python over a value that is given as a list.
