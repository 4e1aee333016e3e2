"""The device benchmarks, which bench/devices runs."""
