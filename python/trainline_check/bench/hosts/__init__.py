"""Measures plain TCP, the peer and Trainline on one list of hosts. See bench/hosts --help."""
