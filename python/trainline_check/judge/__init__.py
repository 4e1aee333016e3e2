"""Judges the promises from a recorded history and from files read with plain h5py."""
