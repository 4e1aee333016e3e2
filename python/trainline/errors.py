"""One exception for each way in which a request can end badly."""


class TrainlineError(Exception):
    pass


class Failed(TrainlineError):
    """It could not be done. A command was not applied."""


class Invalid(TrainlineError, ValueError):
    """No such thing exists, or a value is of the wrong type or out of range. Nothing changed."""


class Refused(TrainlineError):
    """Not now: wrong state, locked, or out of reach. Nothing changed."""


class Unknown(TrainlineError):
    """It may or may not have been applied, or may or may not have finished."""


class Interrupted(TrainlineError):
    """It was applied, but was stopped or replaced, or its driver failed, before it finished."""


def error_for(exit_code: int, cause: bytes | str) -> TrainlineError:
    text = cause.decode(errors="replace") if isinstance(cause, bytes) else cause
    return {1: Failed, 2: Invalid, 3: Refused, 4: Unknown}[exit_code](text)


def check(outcome: tuple[int, str, str]) -> None:
    exit_code, completion, cause = outcome
    if exit_code != 0:
        raise error_for(exit_code, cause)
    if completion == "interrupted":
        raise Interrupted(cause)
    if completion == "unknown":
        raise Unknown(cause)
