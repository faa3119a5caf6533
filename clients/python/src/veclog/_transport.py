"""Connections, failover between gateways, and the retry loop."""

import contextvars
import ipaddress
import itertools
import math
import os
import random
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import grpc
from google.protobuf.message import Message

from ._errors import ClosedClientError, OverloadedError, UnavailableError, VeclogError, convert_error
from ._fork import grpc_runtime
from ._gateway_load import GatewayLoad
from ._insert_window import WindowFullError
from ._read_retries import ReadRetryQueue
from ._scheduler import Result, Scheduler
from ._vectors import ACCEPT_16_BIT_VECTORS

Response = TypeVar("Response", bound=Message)
EncodedFields = Sequence[bytes | memoryview]

_CHANNEL_OPTIONS = (
    ("grpc.max_send_message_length", 64 << 20),
    ("grpc.max_receive_message_length", 64 << 20),
    # The details of a failed write list up to 10,000 row indexes. Gateways send them all to this user agent.
    ("grpc.primary_user_agent", "veclog-python"),
    ("grpc.max_metadata_size", 1 << 20),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # These replace a connection on which calls get no byte in return. TCP alone takes about 15 minutes.
    # The timeout also applies to the pings that measure the bandwidth, which wait behind large requests.
    ("grpc.keepalive_time_ms", 3000),
    ("grpc.keepalive_timeout_ms", 12_000),
    ("grpc.http2.ping_timeout_ms", 12_000),
    ("grpc.http2.max_pings_without_data", 0),
)
_METHOD_PREFIX = "/veclog.v1.Veclog/"
_HEALTH_METHOD = "/grpc.health.v1.Health/Check"
# The encoding of HealthCheckResponse{status: NOT_SERVING}.
_NOT_SERVING = b"\x08\x02"

_PROBE_INTERVAL_SECONDS = 0.1
_PROBE_TIMEOUT_SECONDS = 0.3
_INITIAL_BACKOFF_SECONDS = 0.005
_MAX_BACKOFF_SECONDS = 0.5
# An attempt that the deadline cuts off would replace a definite refusal with an unknown outcome.
_MIN_ATTEMPT_SECONDS = 0.05
# gRPC ends a call at its deadline, with a more specific error, unless its threads have stopped.
_DEADLINE_GRACE_SECONDS = 0.5
# An attempt of an age in this range leaves a slow gateway. An older one is a long call, which keeps its progress.
_MIN_MOVED_AGE_SECONDS, _MAX_MOVED_AGE_SECONDS = 0.25, 1.0
# The client's own link counts as slow for this long after calls have delayed the probes of several gateways.
_SLOW_LINK_SECONDS = 30
_CLOSE_CONCURRENCY = 16

# A private generator leaves the sequence of an application that seeds the global one unchanged.
_jitter = random.SystemRandom()
# Whether the call that the thread or task runs in run_with_retries has abandoned an attempt.
_has_failed_over = contextvars.ContextVar("has_failed_over", default=False)


class _Gateway:
    def __init__(self, address: str, credentials: grpc.ChannelCredentials | None) -> None:
        self.address = address
        # gRPC would send even loopback traffic, which may hold an API key in plain text, through http_proxy.
        options = (*_CHANNEL_OPTIONS, ("grpc.enable_http_proxy", int(not _is_loopback(address))))
        # idle_channel has its own connection, which its first probe opens, so that no probe waits behind a message.
        self.channel, self.idle_channel = (
            grpc.insecure_channel(address, channel_options)
            if credentials is None
            else grpc.secure_channel(address, credentials, channel_options)
            for channel_options in (options, (*options, ("grpc.use_local_subchannel_pool", 1)))
        )
        self.load = GatewayLoad()
        self._probe_time = 0.0
        self.response_time = 0.0
        # Whether the latest call showed a working connection.
        self.is_connected = False
        self.is_closed = False
        # The latest probe of a gateway that has failed, or None. Racing threads at worst send an extra probe.
        self._recovery_probe: grpc.Future[bytes] | None = None

    def mark_failed(self) -> None:
        """Make is_usable return False until a probe succeeds."""
        self._recovery_probe = self._start_probe()

    def is_usable(self) -> bool:
        """Return, without blocking, whether new calls should use this gateway."""
        probe = self._recovery_probe
        if probe is not None and probe.done():
            self._recovery_probe = None if _is_serving(probe) else self._start_probe()
        elif probe is None and self.load.penalty and time.monotonic() - self._probe_time >= _PROBE_INTERVAL_SECONDS:
            self._start_probe()
        return self._recovery_probe is None

    async def check_health(self, scheduler: Scheduler, deadline: float) -> bool | None:
        """Send a probe and return whether the gateway is serving, or None if the monotonic deadline comes first."""
        start_time, probe = time.monotonic(), self._start_probe()
        if not await scheduler.wait_for_future(probe, deadline - start_time):
            return None
        # A probe can time out in the queue behind calls that are making progress.
        return _is_serving(probe) or (probe.exception() is not None and self.response_time > start_time)

    async def is_serving_on_idle_channel(self, scheduler: Scheduler, deadline: float) -> bool:
        probe = self.start_call(_HEALTH_METHOD, b"", _PROBE_TIMEOUT_SECONDS, channel=self.idle_channel)
        return await scheduler.wait_for_future(probe, deadline - time.monotonic()) and _is_serving(probe)

    def _start_probe(self) -> "grpc.Future[bytes]":
        start_time = self._probe_time = time.monotonic()
        load, probe = self.load, self.start_call(_HEALTH_METHOD, b"", _PROBE_TIMEOUT_SECONDS)
        probe.add_done_callback(lambda _: load.record_probe(start_time))
        grpc_runtime.track_probe(probe)
        return probe

    def start_call(
        self,
        method: str,
        request: bytes,
        timeout: float,
        metadata: tuple[tuple[str, str], ...] = (),
        channel: grpc.Channel | None = None,
    ) -> "grpc.Future[bytes]":
        """Start a unary call with an encoded request."""
        try:
            stub: grpc.UnaryUnaryMultiCallable[bytes, bytes] = (channel or self.channel).unary_unary(method)
            return stub.future(request, timeout=timeout, metadata=metadata)
        except ValueError:
            if self.is_closed:
                raise ClosedClientError("the Client is closed") from None
            raise


def _is_serving(completed_probe: "grpc.Future[bytes]") -> bool:
    try:
        return bytes(completed_probe.result()) != _NOT_SERVING
    except grpc.RpcError as error:
        return not isinstance(convert_error(error), UnavailableError)


class Transport:
    """Sends each attempt to the gateway with the least load, and abandons it if that gateway is slow or silent."""

    def __init__(
        self, addresses: Sequence[str], credentials: grpc.ChannelCredentials | None, api_key: str, scheduler: Scheduler
    ) -> None:
        if not addresses:
            raise ValueError("addresses is empty, expected at least one gateway address")
        for address in addresses:
            host, _, port = address.rpartition(":")
            if not host or "/" in host or not port.isdigit():
                raise ValueError(f"gateway address {address!r} is invalid, expected host:port")
            if api_key and credentials is None and not _is_loopback(address):
                raise ValueError(f"an API key requires TLS for the non-loopback gateway address {address!r}")
        self.scheduler = scheduler
        self._release_runtime = grpc_runtime.add_user(self)
        self._gateways = [_Gateway(address, credentials) for address in addresses]
        authorization = (("authorization", f"Bearer {api_key}"),) if api_key else ()
        self._metadata = (ACCEPT_16_BIT_VECTORS, *authorization)
        self._call_numbers = itertools.count(_jitter.randrange(len(addresses)))
        self._read_retry_queues: dict[str, ReadRetryQueue] = {}
        # Until this monotonic time, a move to another gateway would only send a message again.
        self._slow_link_end_time = -math.inf
        self._process_id, self._is_closed = os.getpid(), False

    def check_process(self) -> None:
        """Raise in a forked child, which would repeat its parent's sequence numbers and may inherit held locks."""
        if os.getpid() != self._process_id:
            raise RuntimeError("a Client cannot be used after fork; create one in each process")

    async def close(
        self, last_method: str, required: Sequence[Message], optional: Sequence[Message], timeout: float
    ) -> dict[int, VeclogError]:
        """Send the last requests, and close the connections. A forked child leaves them open.

        The required requests are retried until the timeout, and the optional ones are sent once. Return the last
        error of each required request that has failed, by its index.
        """
        if os.getpid() != self._process_id or self._is_closed:
            return {}
        errors: dict[int, VeclogError] = {}
        self._is_closed, deadline = True, time.monotonic() + timeout
        method = _METHOD_PREFIX + last_method
        calls = [
            self._pick_gateway().start_call(method, request.SerializeToString(), timeout, self._metadata)
            for request in optional
        ]

        async def send_required(index: int) -> None:
            encoded = required[index].SerializeToString()
            try:
                await self.run_with_retries(
                    lambda: self._run_call(self._pick_gateway(), method, encoded, deadline, is_movable=False), deadline
                )
            except VeclogError as error:
                errors[index] = error

        try:
            if required:
                await self.scheduler.run_concurrently(send_required, range(len(required)), _CLOSE_CONCURRENCY)
            for call in calls:
                await self.scheduler.wait_for_future(call, deadline - time.monotonic())
        finally:
            for gateway in self._gateways:
                gateway.is_closed = True
                gateway.channel.close()
                gateway.idle_channel.close()
            self._release_runtime()
        return errors

    async def run_with_retries(self, run_attempt: Callable[[], Awaitable[Result]], deadline: float) -> Result:
        """Call run_attempt until it succeeds, its error is not retryable, or the monotonic deadline is near."""
        backoff = _INITIAL_BACKOFF_SECONDS
        _has_failed_over.set(False)
        while True:
            try:
                return await run_attempt()
            except VeclogError as error:
                delay = max(backoff, error.retry_delay) * _jitter.uniform(1, 1.5)
                if (
                    not error.retryable
                    or isinstance(error, WindowFullError)
                    or time.monotonic() + delay + _MIN_ATTEMPT_SECONDS > deadline
                ):
                    raise
                await self.scheduler.sleep(delay)
            backoff = min(2 * backoff, _MAX_BACKOFF_SECONDS)

    async def call_method(
        self, method: str, request: Message, response_class: type[Response], deadline: float, call_id: str = ""
    ) -> Response:
        """Call a method that is idempotent or has a call_id, with retries until the monotonic deadline."""
        return await self.run_with_retries(
            lambda: self.send_request(method, request, response_class, deadline, call_id=call_id), deadline
        )

    async def call_read_method(
        self, method: str, collection: str, request: Message, response_class: type[Response], deadline: float
    ) -> Response:
        """Like call_method, but after a refusal the read waits for one of its collection's retry permits."""
        queue = self._read_retry_queues.get(collection) or self._read_retry_queues.setdefault(
            collection, ReadRetryQueue(self.scheduler)
        )
        has_permit, is_movable = False, True

        async def run_attempt() -> Response:
            nonlocal has_permit, is_movable
            try:
                return await self.send_request(method, request, response_class, deadline, is_movable=is_movable)
            except UnavailableError:
                is_movable = False
                raise
            except OverloadedError as refusal:
                has_permit = has_permit or await queue.acquire_permit(deadline)
                if has_permit:
                    raise
                error = WindowFullError(str(refusal))
                error.retry_delay = refusal.retry_delay
                raise error from None

        try:
            return await self.run_with_retries(run_attempt, deadline)
        finally:
            if has_permit:
                queue.release_permit()

    async def send_request(
        self,
        method: str,
        request: Message,
        response_class: type[Response],
        deadline: float,
        encoded_fields: EncodedFields = (),
        *,
        is_movable: bool = False,
        call_id: str = "",
    ) -> Response:
        """Make one attempt, which ends by the monotonic deadline. encoded_fields are appended to request.

        If is_movable, a slow gateway fails the attempt. A call moves only once, because its size can be the cause.
        """
        with grpc_runtime.track_call():
            gateway = self._pick_gateway()
            with gateway.load.track_attempt():
                if not gateway.is_connected:
                    await self._wait_for_connection(gateway, deadline)
                encoded = b"".join([request.SerializeToString(), *encoded_fields])
                response = await self._run_call(
                    gateway, _METHOD_PREFIX + method, encoded, deadline, is_movable, call_id
                )
            return response_class.FromString(response)

    async def _wait_for_connection(self, gateway: _Gateway, deadline: float) -> None:
        """Connect with a probe, because a request that times out while gRPC connects cannot be known to be unsent."""
        try:
            await self._run_call(gateway, _HEALTH_METHOD, b"", deadline, is_movable=False)
        except VeclogError as error:
            if isinstance(error, UnavailableError):
                error.is_unsent = True
                raise

    async def _run_call(
        self, gateway: _Gateway, method: str, request: bytes, deadline: float, is_movable: bool, call_id: str = ""
    ) -> bytes:
        metadata = (*self._metadata, ("veclog-call-id", call_id)) if call_id else self._metadata
        try:
            call = gateway.start_call(method, request, deadline - time.monotonic(), metadata)
        except ClosedClientError as closure:
            # The same error from a later probe leaves the outcome of the call unknown.
            closure.is_unsent = True
            raise
        try:
            response = await self._wait_for_response(gateway, call, deadline, is_movable)
        except grpc.RpcError as cause:
            error = convert_error(cause)
            gateway.is_connected = not isinstance(error, UnavailableError)
            if isinstance(error, UnavailableError) and len(self._gateways) > 1:
                gateway.mark_failed()
            if isinstance(error, OverloadedError):
                gateway.load.record_refusal()
            raise error from None
        finally:
            call.cancel()
        gateway.is_connected, gateway.response_time = True, time.monotonic()
        return response

    def _pick_gateway(self) -> _Gateway:
        candidates = [gateway for gateway in self._gateways if gateway.is_usable()] or self._gateways
        start = next(self._call_numbers) % len(candidates)
        return min(candidates[start:] + candidates[:start], key=lambda gateway: gateway.load.get_cost())

    async def _wait_for_response(
        self, gateway: _Gateway, call: "grpc.Future[bytes]", deadline: float, is_movable: bool
    ) -> bytes:
        start_time = time.monotonic()
        while not await self.scheduler.wait_for_future(call, _PROBE_INTERVAL_SECONDS):
            is_overdue = time.monotonic() > deadline + _DEADLINE_GRACE_SECONDS
            should_leave = is_overdue or await self._should_fail_over(gateway, deadline)
            if not should_leave and is_movable and not call.done():
                should_leave = await self._should_move(gateway, time.monotonic() - start_time, deadline)
            if should_leave and not call.done():
                _has_failed_over.set(True)
                error = UnavailableError(f"gateway {gateway.address} does not respond in time")
                error.retryable = True
                raise error
        return bytes(call.result())

    async def _should_fail_over(self, gateway: _Gateway, deadline: float) -> bool:
        """Return whether gateway fails a probe and another passes one."""
        alternatives = [other for other in self._gateways if other is not gateway and other.is_usable()]
        if not alternatives or await gateway.check_health(self.scheduler, deadline) is not False:
            return False
        gateway.mark_failed()
        # A call's own message can delay the probes of every gateway in turn.
        may_stay = _has_failed_over.get() or time.monotonic() < self._slow_link_end_time
        if not may_stay and await self._is_any_serving(alternatives, deadline):
            return True
        if await gateway.is_serving_on_idle_channel(self.scheduler, deadline):
            # Other calls must see the record during the second probe, which succeeds after a stall of all connections.
            previous_end_time, end_time = self._slow_link_end_time, time.monotonic() + _SLOW_LINK_SECONDS
            self._slow_link_end_time = end_time
            if await gateway.check_health(self.scheduler, deadline) and self._slow_link_end_time == end_time:
                self._slow_link_end_time = previous_end_time
            return False
        return may_stay and await self._is_any_serving(alternatives, deadline)

    async def _should_move(self, gateway: _Gateway, attempt_age: float, deadline: float) -> bool:
        """Return whether a quicker gateway has under half as many late attempts. An overload delays them on all."""
        if not _MIN_MOVED_AGE_SECONDS <= attempt_age <= _MAX_MOVED_AGE_SECONDS:
            return False
        if time.monotonic() < self._slow_link_end_time:
            return False
        late_ages = _MIN_MOVED_AGE_SECONDS, _MAX_MOVED_AGE_SECONDS
        alternatives = [
            other
            for other in self._gateways
            if other.is_usable()
            and other.load.penalty < gateway.load.penalty
            and 2 * other.load.count_attempts(*late_ages) < gateway.load.count_attempts(*late_ages)
        ]
        return await self._is_any_serving(alternatives, deadline)

    async def _is_any_serving(self, gateways: Sequence[_Gateway], deadline: float) -> bool:
        for gateway in gateways:
            if await gateway.check_health(self.scheduler, deadline):
                return True
        return False


def _is_loopback(address: str) -> bool:
    host = address.rpartition(":")[0]
    try:
        return ipaddress.ip_address(host.strip("[]")).is_loopback
    except ValueError:
        return host.lower() == "localhost"
