"""Open bugs of the control nodes and of event building. See docs/known-issues.md."""

import pytest
from recording.test_known_requests import known

from catalog.test_cut_off_builder import await_verdict, store_beyond_a_cut


@known("such a cut looks like the death of a machine, after which the run must finish")
def test_a_train_that_the_only_builder_stores_beyond_a_cut_is_saved(rig):
    hall, run, held = store_beyond_a_cut(rig, rig.stack)
    assert await_verdict(hall, run, held)["outcome"] != "lost"


@known("behind so slow a port, builders give up trains that the front-ends have begun to shed")
@pytest.mark.parametrize("fixed_buffer", [True, False])
def test_builders_with_very_slow_links_save_nine_tenths_of_what_those_carry(rig, fixed_buffer):
    sizes = {"modules": 2, "frames": 64, "builders": 6, "storage": 3}
    spec = rig.spec(noise=True, rate_hz=3, fixed_buffer=fixed_buffer, **sizes)
    hall = rig.start(spec, dark=False, apart=spec.nodes("builder"))
    for node in spec.nodes("builder"):
        rig.stack.enter_context(rig.network.capped(node, spec.shape.train_bytes / 3))
    summary = hall.record_when_ready("--trains", 60).wait(60)
    assert summary["complete"] >= 0.9 * 60 / 1.5, (summary["partial"], summary["reasons"])
