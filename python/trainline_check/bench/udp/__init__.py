"""The benchmark of JUNGFRAU modules that send UDP packets: `bench/udp`."""
