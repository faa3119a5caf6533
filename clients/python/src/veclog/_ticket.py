"""The write ticket, with which any gateway bounds the age of an attempt. It follows the rules of the Go client."""

import contextlib
import threading
import time
from typing import NamedTuple

from . import veclog_pb2 as api
from ._errors import InvalidArgumentError, VeclogError
from ._transport import Transport

# After the first age one write fetches a new ticket. The others use the old one until the second.
_REFRESH_AGE_SECONDS, _MAX_AGE_SECONDS = 60, 600
# An attempt of this age gets the recorded outcome of its write or FAILED_PRECONDITION, and writes nothing.
EXPIRED_AGE_MS = 240_000


class Instant(NamedTuple):
    """A reading of both clocks."""

    monotonic: float
    wall: float

    def get_age_seconds(self) -> float:
        """Include any time for which the machine was suspended, which stops the monotonic clock."""
        return max(time.monotonic() - self.monotonic, time.time() - self.wall)


def read_clocks() -> Instant:
    """Return the current instant."""
    return Instant(time.monotonic(), time.time())


def is_producer_refusal(error: VeclogError) -> bool:
    """Return whether an older gateway, as after a failover, has rejected a producer beside a request_id."""
    return (
        isinstance(error, InvalidArgumentError)
        and error.message.startswith("request_id:")
        and error.message.endswith("expected none because producer is set")
    )


class TicketHolder:
    """Holds the latest ticket that a gateway has issued to one Client."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        # The value and the time of its receipt.
        self._held: tuple[bytes, Instant] | None = None
        self._refresh_lock = threading.Lock()
        # Set when a gateway reports it with a ticket, and cleared when one refuses it.
        self.accepts_producer_with_request_id = False

    async def get_ticket(self, deadline: float) -> api.WriteTicket:
        """Return the ticket for one attempt. If a fetch is due, raise its error only if no usable ticket is held."""
        held = self._held
        if held is None or (age_seconds := held[1].get_age_seconds()) >= _MAX_AGE_SECONDS:
            held = await self._fetch_ticket(deadline)
        elif age_seconds >= _REFRESH_AGE_SECONDS and self._refresh_lock.acquire(blocking=False):
            try:
                with contextlib.suppress(VeclogError):
                    held = await self._fetch_ticket(deadline)
            finally:
                self._refresh_lock.release()
        held_seconds = min(time.monotonic() - held[1].monotonic, _MAX_AGE_SECONDS)
        return api.WriteTicket(value=held[0], held_ms=int(1000 * held_seconds))

    async def _fetch_ticket(self, deadline: float) -> tuple[bytes, Instant]:
        response = await self._transport.send_request(
            "GetWriteTicket", api.GetWriteTicketRequest(), api.GetWriteTicketResponse, deadline
        )
        if response.accepts_producer_with_request_id:
            self.accepts_producer_with_request_id = True
        held = self._held = response.write_ticket.value, read_clocks()
        return held

    def record_error(self, error: VeclogError) -> None:
        """Take the new ticket of a gateway that has rejected the held one, or note that it refuses a producer."""
        if is_producer_refusal(error):
            self.accepts_producer_with_request_id = False
        if error.new_ticket:
            self._held = error.new_ticket, read_clocks()
