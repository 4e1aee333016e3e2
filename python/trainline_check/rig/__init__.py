"""Starts halls, injects faults and records what clients are told."""
