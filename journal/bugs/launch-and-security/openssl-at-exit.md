# nats.c and OpenSSL: still open

A model found both by reading. nats.c 3.4.1 reads and writes one TLS connection from two threads with no lock. And if Python has started OpenSSL first, its exit handler can run beside a broker link's thread.

The crash did not repeat in 280 Python programs that used `ssl` first, 120 of which had a daemon thread reading or connecting as they exited. So no fix could be shown to work, and none was made.
The lock comes with nats.c 3.11, which Debian 12 lacks. It ships no static library whose calls could be wrapped. What is left is to build a newer nats.c, or to replace it.

A model weighed two more ways later, and built neither. With nats.c's event-loop interface one thread would read and write, but its ping timer would still close the connection from another, and the library's source was not checked for that.
A client of our own for the few NATS verbs in use would end both faults. It would change every device link, and there was no time left to test that.

A third model tried to force the crash. An exit handler that sleeps kept the process alive for 2 s after OpenSSL's own had run, with links that were idle, subscribed, being read or being opened. None of ten such programs crashed.
So only the moment of the clean-up itself can be at risk, and there is still no test that fails.
