# Strangers could take all of a port's places, and observers all streams

A model found both by reading the manual (known issues 2.97 and 3.13).

**How it showed.** 512 silent connections kept a new browser from the console, 64 a client from a camera, and 4,096 every new client from a broker, and so from stopping a motor.

**Cause.** A caller counted against the limit before it had shown credentials, and at the limit the newcomer was turned away.

**Fix.** In our servers, the oldest stranger from the address with the most strangers gives way. Dropping simply the oldest would let a fast flood push out an honest handshake.
NATS 2.9 cannot tell the two kinds apart, so it has no limit now, but for its open files. It drops a stranger after 2 or 3 s. A gate in front of it would carry every device update through the control node.
Operators get 32 streams even if observers have 128.

**Cost.** A flood can make a broker use more memory. That was not measured.

**Tests.** `test_floods.py`, and `Places.ObserversCannotTakeThoseOfOperators`.
