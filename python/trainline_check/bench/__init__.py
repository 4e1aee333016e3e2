"""Measures a recording: CPU, memory, latency and the highest rate with no loss."""
