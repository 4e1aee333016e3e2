# The bridge gave a client the same train many times

**Found by** a model that tested 0.4.0. Another model fixed it.

**How it showed.** A `REQ` socket with `ZMQ_REQ_CORRELATE` got each train dozens of times.

**Cause.** A client was known by its whole envelope, since a proxy puts many behind one connection. That option adds a count of the requests, so each request looked like a new client.

**Fix.** A request whose count is one more than a known envelope's takes that client's place, and its waiting request's.

**Test.** `test_a_client_that_numbers_its_requests_gets_no_train_twice`.

**Rejected.** Leaving any part of four bytes out of the name. Clients behind a proxy may have such names, and would have been taken for one.

**Cost.** It rests on libzmq counting up by one, which its manual does not state. Two clients behind a proxy whose names of four bytes differ by one in the first byte are taken for one.
