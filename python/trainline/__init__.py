"""Steer a Trainline hall's devices and record runs. Begin with `connect`."""

from ._core import Event
from .device import Action, Device
from .errors import Failed, Interrupted, Invalid, Refused, TrainlineError, Unknown
from .hall import Hall, connect
from .records import CommandRecord, Difference, LedgerRow, Reading, Value
from .run import Run
from .subscription import Subscription

__all__ = [
    "Action",
    "CommandRecord",
    "Device",
    "Difference",
    "Event",
    "Failed",
    "Hall",
    "Interrupted",
    "Invalid",
    "LedgerRow",
    "Reading",
    "Refused",
    "Run",
    "Subscription",
    "TrainlineError",
    "Unknown",
    "Value",
    "connect",
]
