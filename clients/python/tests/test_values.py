"""One value has one meaning in every call."""

import signal
from concurrent.futures import Future

import numpy as np
import pandas as pd
import polars as pl
import pytest

import veclog
from veclog._scheduler import BlockingScheduler, run_coroutine


@pytest.mark.parametrize("value", [1e18, 1e20, -1e20, 1e22, 2**63 + 1, 10**18])
def test_scan_returns_a_large_number_like_get(client: veclog.Client, collection: str, value: float) -> None:
    client.insert(collection, ["a"], [[0, 0]], [{"size": value}])
    for result in (client.get(collection, ["a"]), client.scan(collection)):
        assert repr(result.attributes) == repr([{"size": value}])


def test_integer_beyond_64_bits_is_valid_if_a_double_holds_it(client: veclog.Client, collection: str) -> None:
    client.insert(collection, ["a"], [[0, 0]], [{"size": 10**20}])
    assert client.get(collection, ["a"]).attributes == [{"size": 1e20}]
    with pytest.raises(veclog.InvalidArgumentError, match="exceeds 64 bits"):
        client.insert(collection, ["a"], [[0, 0]], [{"size": 10**20 + 1}])


@pytest.mark.parametrize("frame_class", [pl.DataFrame, pd.DataFrame])
def test_batch_search_reads_the_rows_of_a_data_frame(client: veclog.Client, collection: str, frame_class: type) -> None:
    client.insert(collection, ["row", "column"], [[1, 9], [1, 0]])
    results = client.batch_search(collection, frame_class({"x": [1.0, 0.0], "y": [9.0, 9.0]}), top_k=1)
    assert [result.keys for result in results] == [["row"], ["row"]]


def test_fields_of_a_structured_scalar_convert_like_scalars(client: veclog.Client, collection: str) -> None:
    record = np.array([("2026-01-31T12:00", 0.7)], [("time", "datetime64[ns]"), ("score", "float32")])[0]
    client.insert(collection, ["a"], [[0, 0]], [{"record": record}])
    assert client.get(collection, ["a"]).attributes == [{"record": ["2026-01-31T12:00:00.000000000Z", 0.7]}]


def test_timestamp_after_the_year_9999_is_invalid(client: veclog.Client, collection: str) -> None:
    with pytest.raises(veclog.InvalidArgumentError, match="year from 1 to 9999"):
        client.insert(collection, ["a"], [[0, 0]], [{"time": pd.Timestamp(np.datetime64("12000-01-01T00:00:00"))}])


def test_timeout_error_of_a_signal_handler_ends_a_wait() -> None:
    def raise_timeout(*_: object) -> None:
        raise TimeoutError("alarm")

    previous_handler = signal.signal(signal.SIGALRM, raise_timeout)
    try:
        with pytest.raises(TimeoutError, match="alarm"):
            signal.setitimer(signal.ITIMER_REAL, 0.1)
            run_coroutine(BlockingScheduler().wait_for_future(Future(), 60))
    finally:
        signal.signal(signal.SIGALRM, previous_handler)
