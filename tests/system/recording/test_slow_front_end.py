"""A front-end with a slow link costs no whole train, even where builders have little to spare."""

from recording.test_known_gaps_trains import with_little_to_spare
from recording.test_known_stragglers import lost_of, with_one_builder


def test_a_slow_link_costs_no_whole_train_where_builders_hold_one(rig):
    hall = rig.start(with_one_builder(rig, 2.5, rate_hz=3), apart=["frontend-1"], dark=False)
    with rig.network.capped("frontend-1", hall.spec.shape.fragment_bytes):
        assert lost_of(hall, 20) == 0


def test_one_front_ends_slow_link_costs_no_whole_train(rig):
    hall = with_little_to_spare(rig)
    run = hall.record(seconds=12)
    with rig.network.capped("frontend-0", hall.spec.shape.train_bytes * 2):
        summary = run.wait(60)
    assert summary["lost"] == 0, summary["reasons"]
