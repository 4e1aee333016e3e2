# The bridge gave a client the same train many times

**Found by** a model that tested 0.4.0. Another model fixed it.

**How it showed.** A `REQ` socket with `ZMQ_REQ_CORRELATE` got each train dozens of times.

**Cause.** A client was known by its whole envelope, since a proxy puts many behind one connection. That option adds a count of the requests, so each request looked like a new client.

**Fix.** A request whose count is one more than a known envelope's does not get the train that this envelope has had.

**Test.** `test_a_client_that_numbers_its_requests_gets_no_train_twice`.

**Rejected.** Leaving any part of four bytes out of the name. Clients behind a proxy may have such names, and would have been taken for one.

**Cost.** It rests on libzmq counting up by one, which its manual does not state.

**Wrong guess.** The new request first took the old one's place. A model that tested it had viewers named `Acam` and `Bcam` behind a proxy, and the first was never answered.
