"""The insert window on a simulated clock."""

from concurrent.futures import Future
from typing import Any

import pytest

from veclog import OverloadedError, UnavailableError, VeclogError
from veclog._insert_window import InsertWindow, WindowFullError, WindowSlot
from veclog._scheduler import BlockingScheduler, run_coroutine


class SimulatedScheduler(BlockingScheduler):
    now = 0.0

    def monotonic(self) -> float:
        return self.now

    async def wait_for_future(self, future: Future[Any], timeout: float) -> bool:
        self.now += timeout
        return future.done()


@pytest.fixture
def scheduler(monkeypatch: pytest.MonkeyPatch) -> SimulatedScheduler:
    simulated = SimulatedScheduler()
    monkeypatch.setattr("veclog._insert_window.time", simulated)
    return simulated


def test_window_halves_once_for_each_round_of_refusals_and_grows_again(scheduler: SimulatedScheduler) -> None:
    window = InsertWindow(scheduler)

    def run_round(error: VeclogError | None) -> int:
        slots: list[WindowSlot] = []
        try:
            while len(slots) < 64:
                slots.append(run_coroutine(window.acquire_slot(1 << 20, scheduler.now)))
        except WindowFullError:
            pass
        for slot in slots:
            window.record_outcome(slot, error)
            window.release_slot(slot)
        return len(slots)

    assert run_round(UnavailableError("no leader")) == 64
    assert [run_round(OverloadedError("queue")) for _ in range(4)] == [64, 32, 16, 8]
    assert [run_round(None) for _ in range(4)] == [4, 5, 7, 8]
    assert [run_round(OverloadedError("queue")) for _ in range(10)][-1] == 1
    scheduler.now += 6
    assert run_round(None) == 64


def test_waiting_inserts_proceed_although_none_completes(scheduler: SimulatedScheduler) -> None:
    window = InsertWindow(scheduler)
    window.record_outcome(run_coroutine(window.acquire_slot(1 << 20, 0)), OverloadedError("queue"))
    grant_times = []
    for _ in range(7):
        run_coroutine(window.acquire_slot(1 << 20, 60))
        grant_times.append(scheduler.now)
    assert grant_times == [1, 2, 2, 3, 3, 3, 3]
