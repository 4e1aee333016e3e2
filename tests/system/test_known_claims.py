"""Open bugs in what `status` says a hall survives."""

import pytest
from test_known_gaps_catalog import record, tiny

from trainline_check.rig import faults


@pytest.mark.xfail(reason="only control nodes say which storage nodes are needed")
def test_no_node_is_claimed_while_one_is_dead_and_no_control_node_answers(rig):
    hall = rig.start(tiny(rig), dark=False)
    record(hall)
    faults.kill(hall, "storage-1", *hall.spec.nodes("control"))
    assert not hall.cli("status").one()["survives"]["node"]
