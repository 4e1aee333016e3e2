"""Prints a measurement's figures on one line."""

from ...history import Json


def one_line(figures: Json) -> str:
    return "; ".join(
        value if name == "setup" else f"{name} {_text(value)}"
        for name, value in figures.items()
        if name != "time_table"
    )


def _text(value: object) -> str:
    if isinstance(value, dict):
        return "(" + ", ".join(f"{name} {_text(part)}" for name, part in value.items()) + ")"
    if isinstance(value, list):
        return "[" + ", ".join(map(_text, value)) + "]"
    if isinstance(value, float):
        return f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}"
    return str(value)
