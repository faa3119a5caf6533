"""The write ticket, with which any gateway bounds the age of an attempt. It follows the rules of the Go client."""

import threading
import time
from typing import NamedTuple

from . import veclog_pb2 as api
from ._errors import AccessDeniedError, UnimplementedError, VeclogError
from ._transport import Transport

# After the first age one write fetches a new ticket. The others use the old one until the second.
_REFRESH_AGE_SECONDS, _MAX_AGE_SECONDS = 60, 600
# The refresh age while the cluster issues no ticket, which ends with its upgrade.
_MISSING_REFRESH_AGE_SECONDS = 1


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


class TicketHolder:
    """Holds the latest ticket that a gateway has issued to one Client."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        # The value and the time of its receipt.
        self._held: tuple[bytes, Instant] | None = None
        self._refresh_lock = threading.Lock()

    async def refresh_ticket(self, deadline: float) -> None:
        """Make one attempt to fetch a ticket, if one is due. Raise its error only if no usable ticket is held."""
        held = self._held
        if held is None or (age_seconds := held[1].get_age_seconds()) >= _MAX_AGE_SECONDS:
            return await self._fetch_ticket(deadline)
        refresh_age_seconds = _REFRESH_AGE_SECONDS if held[0] else _MISSING_REFRESH_AGE_SECONDS
        if age_seconds >= refresh_age_seconds and self._refresh_lock.acquire(blocking=False):
            try:
                await self._fetch_ticket(deadline)
            except VeclogError:
                pass
            finally:
                self._refresh_lock.release()

    async def _fetch_ticket(self, deadline: float) -> None:
        try:
            response = await self._transport.send_request(
                "GetWriteTicket", api.GetWriteTicketRequest(), api.GetWriteTicketResponse, deadline
            )
        except (UnimplementedError, AccessDeniedError):
            # With API keys, a gateway that lacks the method denies it. An insufficient key is denied the write too.
            response = api.GetWriteTicketResponse()
        self._held = response.write_ticket.value, read_clocks()

    def record_error(self, error: VeclogError) -> None:
        """Take the new ticket of a gateway that has rejected the held one."""
        if error.new_ticket:
            self._held = error.new_ticket, read_clocks()

    def build_ticket(self) -> api.WriteTicket | None:
        """Return None below feature version 4, where a gateway may reject every field of that version."""
        held = self._held
        if held is None or not held[0]:
            return None
        held_seconds = min(time.monotonic() - held[1].monotonic, _MAX_AGE_SECONDS)
        return api.WriteTicket(value=held[0], held_ms=int(1000 * held_seconds))
