# An earlier setting ended a stop

A model that had not written the code found this on real processes. A supply's `stop` ramped down, and overtook a setting that waited for a slow poll. The setting ran next and yielded, which ended the ramp at 450 V.

## Cause

A stop cancels earlier moves, and only overtakes settings and `reset`. Those ran as soon as the stop was underway.

## Fix

While a stop is underway, the server holds back whatever may have been given before it, by the test that cancels moves. It is refused if its deadline comes first. Refusing it at once was rejected, since the setting is still wanted.

## Test

`tests/system/devices/test_slow_stops.py`.

## Cost

Such a setting waits even if it would not have ended the stop.

At first it could land after a setting that was given after the stop, which a model that reviewed this showed. It is now refused once a later command has run.
