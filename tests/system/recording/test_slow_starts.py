"""A run begins only once the front-ends can hear of it."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor


def test_a_start_that_is_slow_to_arrive_costs_no_train(rig):
    spec = rig.spec(modules=1, builders=2)
    hall = rig.start(spec, apart=spec.nodes(), dark=False)
    links = itertools.product(spec.nodes("control"), spec.nodes("frontend", "builder", "storage"))
    with ThreadPoolExecutor() as pool, rig.network.cuts(links):
        starting = pool.submit(hall.record, seconds=5)
        time.sleep(4.5)
    summary = starting.result().wait(60)
    assert summary["lost"] == 0, summary["reasons"]
