"""`open_run(DIR).trains` stands in for a tuple."""

import pickle

import pytest
from device_halls import trainline

TrainIds = trainline.reader.TrainIds


def test_it_answers_as_the_tuple_of_its_ids():
    ids, same = TrainIds([range(3, 6), range(0), range(8, 14, 2)]), (3, 4, 5, 8, 10, 12)
    assert ids == same == tuple(pickle.loads(pickle.dumps(ids))) and hash(ids) == hash(same)
    assert ids != same[:-1] and repr(ids) == repr(same)
    assert [ids[it] for it in range(-6, 6)] == [*same, *same]
    assert (ids[2:5], ids[::-2]) == (same[2:5], same[::-2])
    assert [it for it in (*range(15), None) if it in ids] == list(same)
    assert ids.index(10) == 4
    with pytest.raises(IndexError):
        ids[6]
    with pytest.raises(ValueError, match="not among"):
        ids.index(9)


def test_it_takes_no_memory_for_each_train():
    ids = TrainIds([range(10**12)])
    assert (len(ids), ids[-1], ids.index(10**11)) == (10**12, 10**12 - 1, 10**11)
