"""One step of the plan: what to measure, on which hosts, and with which detector."""

import argparse
from dataclasses import dataclass

from ...history import Shape
from .layout import Layout
from .party import Party


@dataclass(frozen=True)
class Step:
    options: argparse.Namespace
    party: Party

    @property
    def layout(self) -> Layout:
        return layout_of(self.options)

    @property
    def shape(self) -> Shape:
        options = self.options
        return Shape(len(options.frontends), options.frames, options.rows, options.cols)


def layout_of(options: argparse.Namespace) -> Layout:
    roles = {
        "control": options.control,
        "storage": options.storage,
        "builder": options.builders,
        "frontend": options.frontends,
    }
    return Layout(roles, options.client)
