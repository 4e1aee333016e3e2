"""Steer a Trainline hall's devices and record runs. Begin with `connect`."""

from ._core import Event, __version__
from .device import Action, Device
from .driver import Driver, Property, Refusal, Setting, Target, command
from .errors import Failed, Interrupted, Invalid, Refused, TrainlineError, Unknown
from .hall import Hall, connect
from .reader import FetchedRun, open_run
from .records import CommandRecord, Difference, LedgerRow, Phase, Reading, SourceRow, Step, Value
from .run import Run
from .server import Server, serve
from .source import Receipt, Source
from .stream import Stream, Train
from .subscription import Subscription

__all__ = [
    "Action",
    "CommandRecord",
    "Device",
    "Difference",
    "Driver",
    "Event",
    "Failed",
    "FetchedRun",
    "Hall",
    "Interrupted",
    "Invalid",
    "LedgerRow",
    "Phase",
    "Property",
    "Reading",
    "Receipt",
    "Refusal",
    "Refused",
    "Run",
    "Server",
    "Setting",
    "Source",
    "SourceRow",
    "Step",
    "Stream",
    "Subscription",
    "Target",
    "Train",
    "TrainlineError",
    "Unknown",
    "Value",
    "__version__",
    "command",
    "connect",
    "open_run",
    "serve",
]
