"""How tests of open bugs are marked. See docs/known-issues.md."""

import pytest


class BrokenPromiseError(Exception):
    pass


def known(reason):
    return pytest.mark.xfail(reason=reason, raises=BrokenPromiseError, strict=True)


def require(holds, text):
    if not holds:
        raise BrokenPromiseError(text)
