# A slow target of 32 bits ended as unknown

A model found this by reading. A write of 0.1 to a `FLOAT` field whose processing took long was not `underway`, but blocked its device for `timeout_s` and ended as `unknown`.

The check that the record has taken the value compared it with the unrounded one. It now allows for that rounding. The check at the write's end was right, and stays exact. `test_a_slow_target_is_underway_though_its_field_rounds_to_float32` shows it.
