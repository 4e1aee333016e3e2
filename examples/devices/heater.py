"""A sample heater in Python. Its table has class = "Heater" and server = "lab"."""

from collections.abc import Iterator

from trainline import Driver, Property, Setting, Target, command, serve


class Heater(Driver):
    temperature = Property(unit="K", warning=(0, 400))
    rate = Setting(5.0, unit="K/s", limits=(0.01, 1000))
    target = Target(unit="K", limits=(250, 500))

    def __init__(self) -> None:
        self.temperature = 293.0  # A real driver asks its sensor.

    def set_target(self, kelvin: float) -> Iterator[float]:
        while (now := self.temperature) != kelvin:
            self.temperature = min(max(kelvin, now - self.rate / 10), now + self.rate / 10)
            yield 0.1

    @command
    def stop(self) -> None:
        self.target = self.temperature


serve("trainline.toml", "lab", Heater)
