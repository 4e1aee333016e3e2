"""Threads that take their trains from one stream."""

from concurrent.futures import ThreadPoolExecutor

from live.test_stream_accounts import with_motor
from trainline_check.rig.waiting import wait_for


def test_threads_that_share_a_stream_get_each_train_once(rig):
    _, connection = with_motor(rig)
    with connection.stream(max_lag=60) as stream, ThreadPoolExecutor() as pool:
        run, trains = connection.start_run(20).wait(), []

        def has_all():
            if train := stream.poll(0.001):
                trains.append(train.id)
            return len(trains) + stream.skipped >= run.complete + run.partial + run.lost

        for worker in [pool.submit(wait_for, "every train", has_all, 40, 0) for _ in range(4)]:
            worker.result()
    assert trains and len(set(trains)) == len(trains)
