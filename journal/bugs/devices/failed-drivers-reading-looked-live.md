# A failed driver's reading looked live in the console

A model that had not written the code found this in a browser. The last reading of a driver that had failed or hung was shown like any other, and its trend ran flat up to now. Integers beyond 2⁵³ were also rounded.

The page showed the last published value, whatever the state. It now goes by the rule that runs have: in `INIT`, `ERROR` and `UNKNOWN` a reading is unknown, and the trend has a gap. The last value stays in view as such, since a user may have to confirm it. Settings are the server's, and stay. Integers reach the page as digits too.

`tests/system/console/test_console_values.py` shows both.
