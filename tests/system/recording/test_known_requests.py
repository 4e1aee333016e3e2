"""Open bugs of the control nodes and of requests."""

import pytest


def known(reason):
    return pytest.mark.xfail(reason=reason)


def start_apart(rig, **options):
    spec = rig.spec(modules=1, builders=2)
    return rig.start(spec, apart=spec.nodes(), **options)
