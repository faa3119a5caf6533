"""Exception classes and their conversion from gRPC errors."""

import functools
import inspect
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar

import grpc
from google.rpc import error_details_pb2, status_pb2

from . import veclog_pb2 as api

Class = TypeVar("Class", bound=type)


class VeclogError(Exception):
    """A call failed. The class and message describe its last attempt.

    Attributes:
        retryable: Whether the same call can succeed later.
        retry_delay: The delay in seconds that the server asked for, or 0.
        refused_rows: Indexes of the rows of a write that no attempt wrote.
        unknown_rows: Indexes of the rows of a write that may commit, even later.
        position: Token of the other rows of a write, which are durable. Empty if there are none.
    """

    def __init__(self, message: str) -> None:
        super().__init__(message)
        self.message = message
        self.retryable = False
        self.retry_delay = 0.0
        self.refused_rows: list[int] = []
        self.unknown_rows: list[int] = []
        self.position = ""
        # The status of the last attempt, if a gateway or gRPC has failed it.
        self.code: grpc.StatusCode | None = None
        # Whether the request of the last attempt is known not to have left this process.
        self.is_unsent = False
        # Replaces the write ticket that the gateway has rejected.
        self.new_ticket = b""
        # Whether the last attempt has made every row durable, but a log group has missed the producer's fence.
        self.is_fence_missing = False

    def __str__(self) -> str:
        if not self.unknown_rows and not (self.position and self.refused_rows):
            return self.message
        counts = f"refused rows: {len(self.refused_rows)}, rows with unknown outcome: {len(self.unknown_rows)}"
        return f"{self.message} ({counts})"


class InvalidArgumentError(VeclogError, ValueError):
    """The input is invalid. The message names the row, field and value."""


class NotFoundError(VeclogError):
    """The collection, or the key of a search by key, does not exist."""


class ConflictError(VeclogError):
    """A collection of this name exists with another schema."""


class CursorExpiredError(VeclogError):
    """A cursor of changes may have missed a delete, or belongs to another collection. Start again without one."""


class AccessDeniedError(VeclogError):
    """The API key is missing or unknown, or does not permit the call."""


class OverloadedError(VeclogError):
    """The cluster refused the call until the timeout, or a read in a lasting overload. The message names the limit."""


class UnavailableError(VeclogError):
    """No gateway, log leader or fresh replica answered before the timeout."""


class UnimplementedError(VeclogError):
    """The gateway's release lacks the method."""


class ClosedClientError(VeclogError, ValueError):
    """The Client was closed before or during the call."""


_CLASSES_BY_CODE: dict[grpc.StatusCode, type[VeclogError]] = {
    grpc.StatusCode.INVALID_ARGUMENT: InvalidArgumentError,
    grpc.StatusCode.NOT_FOUND: NotFoundError,
    grpc.StatusCode.ALREADY_EXISTS: ConflictError,
    grpc.StatusCode.OUT_OF_RANGE: CursorExpiredError,
    grpc.StatusCode.UNAUTHENTICATED: AccessDeniedError,
    grpc.StatusCode.PERMISSION_DENIED: AccessDeniedError,
    grpc.StatusCode.RESOURCE_EXHAUSTED: OverloadedError,
    grpc.StatusCode.UNIMPLEMENTED: UnimplementedError,
    grpc.StatusCode.UNAVAILABLE: UnavailableError,
    grpc.StatusCode.DEADLINE_EXCEEDED: UnavailableError,
    # A gateway or proxy reset the stream. This client never reads the status of a call that it canceled.
    grpc.StatusCode.CANCELLED: UnavailableError,
}
# gRPC has no other sign that it failed a call before choosing a connection. If an upgrade changes
# these texts, the rows are reported as unknown, which is safe, and a test fails.
_UNSENT_MESSAGE_PREFIXES = ("failed to connect to all addresses", "connections to all backends failing")


def convert_error(cause: grpc.RpcError) -> VeclogError:
    """Convert the error of one attempt."""
    trailers: Sequence[Any] = cause.trailing_metadata() or ()
    details = status_pb2.Status.FromString(dict(trailers).get("grpc-status-details-bin", b"")).details
    error_class = _CLASSES_BY_CODE.get(cause.code(), VeclogError)
    if error_class is OverloadedError and not details:
        # An overloaded gateway always adds details. gRPC itself reports an oversized message this way, and also some
        # resets of a stream whose request may have arrived.
        error_class = InvalidArgumentError if "larger than max" in (cause.details() or "") else UnavailableError
    error = error_class(cause.details() or cause.code().name)
    error.code, error.retryable = cause.code(), error_class is UnavailableError
    error.is_unsent = not details and error.message.startswith(_UNSENT_MESSAGE_PREFIXES)
    for packed in details:
        if packed.Unpack(detail := api.ErrorDetail()):
            error.new_ticket, error.is_fence_missing = detail.write_ticket.value, detail.is_fence_missing
            error.retryable, error.position = detail.retryable or bool(error.new_ticket), detail.position
            error.refused_rows, error.unknown_rows = list(detail.refused_rows), list(detail.unknown_rows)
        elif packed.Unpack(retry_info := error_details_pb2.RetryInfo()):
            error.retry_delay = retry_info.retry_delay.ToTimedelta().total_seconds()
    return error


def convert_encoding_errors(client_class: Class) -> Class:
    """Make the public calls raise InvalidArgumentError for protobuf's ValueError, as of a negative count."""

    def wrap_method(method: Callable[..., Awaitable[object]]) -> Callable[..., Awaitable[object]]:
        @functools.wraps(method)
        async def run_method(*args: object, **kwargs: object) -> object:
            try:
                return await method(*args, **kwargs)
            except VeclogError:
                raise
            except ValueError as error:
                raise InvalidArgumentError(f"an argument of {method.__name__} is invalid: {error}") from error

        return run_method

    for name, method in inspect.getmembers(client_class, inspect.iscoroutinefunction):
        if not name.startswith("_"):
            setattr(client_class, name, wrap_method(method))
    return client_class
