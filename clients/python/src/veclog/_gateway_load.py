"""The load of one gateway, as far as this client can see it. It follows the rules of the Go client."""

import contextlib
import itertools
import threading
import time
from collections.abc import Iterator

# A probe does no work, so one that takes this long shows a slow machine or link. The gateway then has a penalty until
# its probes have been quick for _PENALTY_SECONDS (journal/gateway-choice.md).
_SLOW_PROBE_SECONDS = 0.025
_PENALTY_SECONDS = 1.0
# After one slow probe or a refusal, a gateway is used only once the others have this many more attempts in progress.
_SLOW_PENALTY = 256
# After this long without a quick probe, it is used only if the others are congested too.
_CONGESTION_SECONDS = 0.2
_CONGESTION_PENALTY = 1 << 30


class GatewayLoad:
    def __init__(self) -> None:
        self.penalty = 0
        self._lock = threading.Lock()
        # The start time of each attempt in progress.
        self._attempts: dict[object, float] = {}
        # The start and end of the first probe after the last quick one, or None if the last probe was quick.
        self._first_slow_probe: tuple[float, float] | None = None
        self._penalty_expiry = self._refusal_expiry = 0.0

    def get_cost(self) -> int:
        return len(self._attempts) + self.penalty + (_SLOW_PENALTY if time.monotonic() < self._refusal_expiry else 0)

    def record_probe(self, start_time: float) -> None:
        with self._lock:
            now = time.monotonic()
            if now - start_time < _SLOW_PROBE_SECONDS:
                self._first_slow_probe = None
                if now >= self._penalty_expiry:
                    self.penalty = 0
                return
            first_start, first_end = self._first_slow_probe = self._first_slow_probe or (start_time, now)
            # A pause of this process delays all probes in progress, so congestion takes two in sequence.
            is_congested = start_time >= first_end and now - first_start >= _CONGESTION_SECONDS
            self.penalty = max(self.penalty, _CONGESTION_PENALTY if is_congested else _SLOW_PENALTY)
            self._penalty_expiry = now + _PENALTY_SECONDS

    def record_refusal(self) -> None:
        """A gateway that refuses at once has the fewest attempts in progress, and so would also get the retry."""
        self._refusal_expiry = time.monotonic() + _PENALTY_SECONDS

    def count_attempts(self, min_age: float, max_age: float) -> int:
        with self._lock:
            now = time.monotonic()
            ages = (now - start_time for start_time in self._attempts.values())
            return sum(age <= max_age for age in itertools.takewhile(lambda age: age >= min_age, ages))

    @contextlib.contextmanager
    def track_attempt(self) -> Iterator[None]:
        key = object()
        with self._lock:
            self._attempts[key] = time.monotonic()
        try:
            yield
        finally:
            with self._lock:
                del self._attempts[key]
