"""The attempts of a call that changes the catalog share a call ID."""

import itertools
from collections.abc import Callable

import grpc
import pytest
from test_retries import NOT_FOUND, REPLY_LOST, connect_to_gateway, set_failure

import veclog
from veclog import veclog_pb2 as api

CALLS: dict[str, Callable[[veclog.Client], object]] = {
    "CreateCollection": lambda client: client.create_collection("photos", dimension=1, metric="l2"),
    "DropCollection": lambda client: client.drop_collection("photos"),
    "UndropCollection": lambda client: client.undrop_collection("photos"),
    "SetAlias": lambda client: client.set_alias("live", "photos"),
    "DeleteAlias": lambda client: client.delete_alias("live"),
    "CreateIndex": lambda client: client.create_index("photos"),
    "DropIndex": lambda client: client.drop_index("photos"),
    "CreateSnapshot": lambda client: client.create_snapshot("photos"),
    "DeleteSnapshot": lambda client: client.delete_snapshot("photos", "daily"),
    "RestoreSnapshot": lambda client: client.restore_snapshot("photos", "daily"),
    "SetTombstoneRetention": lambda client: client.set_tombstone_retention("photos", 60),
    "SetSnapshotSchedule": lambda client: client.set_snapshot_schedule("photos", None),
}


@pytest.mark.parametrize("method", CALLS)
def test_retry_has_the_call_id_of_its_first_attempt_and_reports_not_found(method: str) -> None:
    call_numbers = itertools.count(1)
    sent_ids: list[object] = []

    def begin_call(*_: object) -> bytes:
        return api.BeginCallResponse(call_id=str(next(call_numbers))).SerializeToString()

    def handle_attempt(_: bytes, context: grpc.ServicerContext) -> bytes:
        sent_ids.append(dict(context.invocation_metadata()).get("veclog-call-id"))
        return set_failure(context, REPLY_LOST if len(sent_ids) % 2 else NOT_FOUND)

    with connect_to_gateway(BeginCall=begin_call, **{method: handle_attempt}) as client:
        for _ in range(2):
            with pytest.raises(veclog.NotFoundError):
                CALLS[method](client)
    assert sent_ids == ["1", "1", "2", "2"]
