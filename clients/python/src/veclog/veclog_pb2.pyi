from google.protobuf import duration_pb2 as _duration_pb2
from google.protobuf import struct_pb2 as _struct_pb2
from google.protobuf import timestamp_pb2 as _timestamp_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class WriteState(_message.Message):
    __slots__ = ("mode", "epoch", "peer", "peer_id", "is_pending", "is_switching", "is_mirror_stopped")
    MODE_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    PEER_FIELD_NUMBER: _ClassVar[int]
    PEER_ID_FIELD_NUMBER: _ClassVar[int]
    IS_PENDING_FIELD_NUMBER: _ClassVar[int]
    IS_SWITCHING_FIELD_NUMBER: _ClassVar[int]
    IS_MIRROR_STOPPED_FIELD_NUMBER: _ClassVar[int]
    mode: str
    epoch: int
    peer: str
    peer_id: str
    is_pending: bool
    is_switching: bool
    is_mirror_stopped: bool
    def __init__(self, mode: _Optional[str] = ..., epoch: _Optional[int] = ..., peer: _Optional[str] = ..., peer_id: _Optional[str] = ..., is_pending: bool = ..., is_switching: bool = ..., is_mirror_stopped: bool = ...) -> None: ...

class SetWriteStateRequest(_message.Message):
    __slots__ = ("collection", "mode", "force", "switch_alias", "expected_id", "expected_epoch", "peer", "peer_id", "mirror_producer_id", "source", "has_rows", "is_switching", "fence_timeout")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    SWITCH_ALIAS_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_EPOCH_FIELD_NUMBER: _ClassVar[int]
    PEER_FIELD_NUMBER: _ClassVar[int]
    PEER_ID_FIELD_NUMBER: _ClassVar[int]
    MIRROR_PRODUCER_ID_FIELD_NUMBER: _ClassVar[int]
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    HAS_ROWS_FIELD_NUMBER: _ClassVar[int]
    IS_SWITCHING_FIELD_NUMBER: _ClassVar[int]
    FENCE_TIMEOUT_FIELD_NUMBER: _ClassVar[int]
    collection: str
    mode: str
    force: bool
    switch_alias: str
    expected_id: str
    expected_epoch: int
    peer: str
    peer_id: str
    mirror_producer_id: bytes
    source: Collection
    has_rows: bool
    is_switching: bool
    fence_timeout: _duration_pb2.Duration
    def __init__(self, collection: _Optional[str] = ..., mode: _Optional[str] = ..., force: bool = ..., switch_alias: _Optional[str] = ..., expected_id: _Optional[str] = ..., expected_epoch: _Optional[int] = ..., peer: _Optional[str] = ..., peer_id: _Optional[str] = ..., mirror_producer_id: _Optional[bytes] = ..., source: _Optional[_Union[Collection, _Mapping]] = ..., has_rows: bool = ..., is_switching: bool = ..., fence_timeout: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class CompleteSwitchRequest(_message.Message):
    __slots__ = ("collection", "expected_id", "expected_epoch", "source", "alias", "validate_only")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_EPOCH_FIELD_NUMBER: _ClassVar[int]
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    ALIAS_FIELD_NUMBER: _ClassVar[int]
    VALIDATE_ONLY_FIELD_NUMBER: _ClassVar[int]
    collection: str
    expected_id: str
    expected_epoch: int
    source: Collection
    alias: str
    validate_only: bool
    def __init__(self, collection: _Optional[str] = ..., expected_id: _Optional[str] = ..., expected_epoch: _Optional[int] = ..., source: _Optional[_Union[Collection, _Mapping]] = ..., alias: _Optional[str] = ..., validate_only: bool = ...) -> None: ...

class CompleteSwitchResponse(_message.Message):
    __slots__ = ("is_source_local",)
    IS_SOURCE_LOCAL_FIELD_NUMBER: _ClassVar[int]
    is_source_local: bool
    def __init__(self, is_source_local: bool = ...) -> None: ...

class MirrorCheckpoint(_message.Message):
    __slots__ = ("cursors", "extra_keys_position", "min_position_sum")
    CURSORS_FIELD_NUMBER: _ClassVar[int]
    EXTRA_KEYS_POSITION_FIELD_NUMBER: _ClassVar[int]
    MIN_POSITION_SUM_FIELD_NUMBER: _ClassVar[int]
    cursors: _containers.RepeatedScalarFieldContainer[str]
    extra_keys_position: str
    min_position_sum: int
    def __init__(self, cursors: _Optional[_Iterable[str]] = ..., extra_keys_position: _Optional[str] = ..., min_position_sum: _Optional[int] = ...) -> None: ...

class RecordMirrorCheckpointRequest(_message.Message):
    __slots__ = ("collection", "expected_id", "mirror_producer_id", "checkpoint", "is_stalled")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    MIRROR_PRODUCER_ID_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_FIELD_NUMBER: _ClassVar[int]
    IS_STALLED_FIELD_NUMBER: _ClassVar[int]
    collection: str
    expected_id: str
    mirror_producer_id: bytes
    checkpoint: MirrorCheckpoint
    is_stalled: bool
    def __init__(self, collection: _Optional[str] = ..., expected_id: _Optional[str] = ..., mirror_producer_id: _Optional[bytes] = ..., checkpoint: _Optional[_Union[MirrorCheckpoint, _Mapping]] = ..., is_stalled: bool = ...) -> None: ...

class Snapshot(_message.Message):
    __slots__ = ("collection", "name", "kind", "create_time", "expire_time", "size_bytes", "collection_id", "id")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    CREATE_TIME_FIELD_NUMBER: _ClassVar[int]
    EXPIRE_TIME_FIELD_NUMBER: _ClassVar[int]
    SIZE_BYTES_FIELD_NUMBER: _ClassVar[int]
    COLLECTION_ID_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    collection: str
    name: str
    kind: str
    create_time: _timestamp_pb2.Timestamp
    expire_time: _timestamp_pb2.Timestamp
    size_bytes: int
    collection_id: str
    id: str
    def __init__(self, collection: _Optional[str] = ..., name: _Optional[str] = ..., kind: _Optional[str] = ..., create_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., expire_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., size_bytes: _Optional[int] = ..., collection_id: _Optional[str] = ..., id: _Optional[str] = ...) -> None: ...

class CreateSnapshotRequest(_message.Message):
    __slots__ = ("collection", "name", "retention", "request_id")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    RETENTION_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    collection: str
    name: str
    retention: _duration_pb2.Duration
    request_id: str
    def __init__(self, collection: _Optional[str] = ..., name: _Optional[str] = ..., retention: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., request_id: _Optional[str] = ...) -> None: ...

class SnapshotSchedule(_message.Message):
    __slots__ = ("interval", "retention")
    INTERVAL_FIELD_NUMBER: _ClassVar[int]
    RETENTION_FIELD_NUMBER: _ClassVar[int]
    interval: _duration_pb2.Duration
    retention: _duration_pb2.Duration
    def __init__(self, interval: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., retention: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class ListSnapshotsRequest(_message.Message):
    __slots__ = ("collection",)
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    collection: str
    def __init__(self, collection: _Optional[str] = ...) -> None: ...

class ListSnapshotsResponse(_message.Message):
    __slots__ = ("snapshots", "schedule")
    SNAPSHOTS_FIELD_NUMBER: _ClassVar[int]
    SCHEDULE_FIELD_NUMBER: _ClassVar[int]
    snapshots: _containers.RepeatedCompositeFieldContainer[Snapshot]
    schedule: SnapshotSchedule
    def __init__(self, snapshots: _Optional[_Iterable[_Union[Snapshot, _Mapping]]] = ..., schedule: _Optional[_Union[SnapshotSchedule, _Mapping]] = ...) -> None: ...

class DeleteSnapshotRequest(_message.Message):
    __slots__ = ("collection", "name")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    collection: str
    name: str
    def __init__(self, collection: _Optional[str] = ..., name: _Optional[str] = ...) -> None: ...

class DeleteSnapshotResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class SetSnapshotScheduleRequest(_message.Message):
    __slots__ = ("collection", "schedule")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    SCHEDULE_FIELD_NUMBER: _ClassVar[int]
    collection: str
    schedule: SnapshotSchedule
    def __init__(self, collection: _Optional[str] = ..., schedule: _Optional[_Union[SnapshotSchedule, _Mapping]] = ...) -> None: ...

class SetSnapshotScheduleResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class RestoreSnapshotRequest(_message.Message):
    __slots__ = ("collection", "name", "target_name", "request_id")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    TARGET_NAME_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    collection: str
    name: str
    target_name: str
    request_id: str
    def __init__(self, collection: _Optional[str] = ..., name: _Optional[str] = ..., target_name: _Optional[str] = ..., request_id: _Optional[str] = ...) -> None: ...

class UndropCollectionRequest(_message.Message):
    __slots__ = ("name", "id", "target_name", "request_id")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    TARGET_NAME_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    id: str
    target_name: str
    request_id: str
    def __init__(self, name: _Optional[str] = ..., id: _Optional[str] = ..., target_name: _Optional[str] = ..., request_id: _Optional[str] = ...) -> None: ...

class RestoreProgress(_message.Message):
    __slots__ = ("collection", "is_complete", "copied_shard_count")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    IS_COMPLETE_FIELD_NUMBER: _ClassVar[int]
    COPIED_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    collection: Collection
    is_complete: bool
    copied_shard_count: int
    def __init__(self, collection: _Optional[_Union[Collection, _Mapping]] = ..., is_complete: bool = ..., copied_shard_count: _Optional[int] = ...) -> None: ...

class ReadSnapshotObjectRequest(_message.Message):
    __slots__ = ("snapshot_id", "key", "offset", "size")
    SNAPSHOT_ID_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    snapshot_id: int
    key: str
    offset: int
    size: int
    def __init__(self, snapshot_id: _Optional[int] = ..., key: _Optional[str] = ..., offset: _Optional[int] = ..., size: _Optional[int] = ...) -> None: ...

class ReadSnapshotObjectResponse(_message.Message):
    __slots__ = ("data", "object_size")
    DATA_FIELD_NUMBER: _ClassVar[int]
    OBJECT_SIZE_FIELD_NUMBER: _ClassVar[int]
    data: bytes
    object_size: int
    def __init__(self, data: _Optional[bytes] = ..., object_size: _Optional[int] = ...) -> None: ...

class RecordBackupTargetRequest(_message.Message):
    __slots__ = ("location", "check_only")
    LOCATION_FIELD_NUMBER: _ClassVar[int]
    CHECK_ONLY_FIELD_NUMBER: _ClassVar[int]
    location: str
    check_only: bool
    def __init__(self, location: _Optional[str] = ..., check_only: bool = ...) -> None: ...

class RecordBackupTargetResponse(_message.Message):
    __slots__ = ("was_recorded",)
    WAS_RECORDED_FIELD_NUMBER: _ClassVar[int]
    was_recorded: bool
    def __init__(self, was_recorded: bool = ...) -> None: ...

class GetRestoreStateRequest(_message.Message):
    __slots__ = ("name",)
    NAME_FIELD_NUMBER: _ClassVar[int]
    name: str
    def __init__(self, name: _Optional[str] = ...) -> None: ...

class RestoreState(_message.Message):
    __slots__ = ("completed_source", "unfinished_source", "unfinished_names")
    COMPLETED_SOURCE_FIELD_NUMBER: _ClassVar[int]
    UNFINISHED_SOURCE_FIELD_NUMBER: _ClassVar[int]
    UNFINISHED_NAMES_FIELD_NUMBER: _ClassVar[int]
    completed_source: str
    unfinished_source: str
    unfinished_names: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, completed_source: _Optional[str] = ..., unfinished_source: _Optional[str] = ..., unfinished_names: _Optional[_Iterable[str]] = ...) -> None: ...

class BeginRestoreRequest(_message.Message):
    __slots__ = ("settings", "source", "feature_version")
    SETTINGS_FIELD_NUMBER: _ClassVar[int]
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    FEATURE_VERSION_FIELD_NUMBER: _ClassVar[int]
    settings: bytes
    source: str
    feature_version: int
    def __init__(self, settings: _Optional[bytes] = ..., source: _Optional[str] = ..., feature_version: _Optional[int] = ...) -> None: ...

class BeginRestoreResponse(_message.Message):
    __slots__ = ("collection_id", "committed_shards")
    COLLECTION_ID_FIELD_NUMBER: _ClassVar[int]
    COMMITTED_SHARDS_FIELD_NUMBER: _ClassVar[int]
    collection_id: int
    committed_shards: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, collection_id: _Optional[int] = ..., committed_shards: _Optional[_Iterable[int]] = ...) -> None: ...

class WriteRestoreObjectRequest(_message.Message):
    __slots__ = ("collection_id", "key", "data", "is_last", "checksum")
    COLLECTION_ID_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    IS_LAST_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    collection_id: int
    key: str
    data: bytes
    is_last: bool
    checksum: int
    def __init__(self, collection_id: _Optional[int] = ..., key: _Optional[str] = ..., data: _Optional[bytes] = ..., is_last: bool = ..., checksum: _Optional[int] = ...) -> None: ...

class WriteRestoreObjectResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class CommitRestoreShardRequest(_message.Message):
    __slots__ = ("collection_id", "shard", "manifest")
    COLLECTION_ID_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    MANIFEST_FIELD_NUMBER: _ClassVar[int]
    collection_id: int
    shard: int
    manifest: bytes
    def __init__(self, collection_id: _Optional[int] = ..., shard: _Optional[int] = ..., manifest: _Optional[bytes] = ...) -> None: ...

class CommitRestoreShardResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class CompleteRestoreRequest(_message.Message):
    __slots__ = ("collection_id", "replaced_id")
    COLLECTION_ID_FIELD_NUMBER: _ClassVar[int]
    REPLACED_ID_FIELD_NUMBER: _ClassVar[int]
    collection_id: int
    replaced_id: int
    def __init__(self, collection_id: _Optional[int] = ..., replaced_id: _Optional[int] = ...) -> None: ...

class CompleteRestoreResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ImportRecord(_message.Message):
    __slots__ = ("producer_id", "seen_revision", "attribute_types")
    class AttributeTypesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    PRODUCER_ID_FIELD_NUMBER: _ClassVar[int]
    SEEN_REVISION_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTE_TYPES_FIELD_NUMBER: _ClassVar[int]
    producer_id: bytes
    seen_revision: int
    attribute_types: _containers.ScalarMap[str, str]
    def __init__(self, producer_id: _Optional[bytes] = ..., seen_revision: _Optional[int] = ..., attribute_types: _Optional[_Mapping[str, str]] = ...) -> None: ...

class RecordImportRequest(_message.Message):
    __slots__ = ("collection", "expected_id", "record", "ended_producer_id", "lists_records")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    RECORD_FIELD_NUMBER: _ClassVar[int]
    ENDED_PRODUCER_ID_FIELD_NUMBER: _ClassVar[int]
    LISTS_RECORDS_FIELD_NUMBER: _ClassVar[int]
    collection: str
    expected_id: str
    record: ImportRecord
    ended_producer_id: bytes
    lists_records: bool
    def __init__(self, collection: _Optional[str] = ..., expected_id: _Optional[str] = ..., record: _Optional[_Union[ImportRecord, _Mapping]] = ..., ended_producer_id: _Optional[bytes] = ..., lists_records: bool = ...) -> None: ...

class RecordImportResponse(_message.Message):
    __slots__ = ("revision", "is_stored", "records")
    REVISION_FIELD_NUMBER: _ClassVar[int]
    IS_STORED_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    revision: int
    is_stored: bool
    records: _containers.RepeatedCompositeFieldContainer[ImportRecord]
    def __init__(self, revision: _Optional[int] = ..., is_stored: bool = ..., records: _Optional[_Iterable[_Union[ImportRecord, _Mapping]]] = ...) -> None: ...

class ImportRun(_message.Message):
    __slots__ = ("id", "sequence", "fingerprints")
    ID_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    FINGERPRINTS_FIELD_NUMBER: _ClassVar[int]
    id: int
    sequence: int
    fingerprints: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, id: _Optional[int] = ..., sequence: _Optional[int] = ..., fingerprints: _Optional[_Iterable[int]] = ...) -> None: ...

class ImportHistory(_message.Message):
    __slots__ = ("runs",)
    RUNS_FIELD_NUMBER: _ClassVar[int]
    runs: _containers.RepeatedCompositeFieldContainer[ImportRun]
    def __init__(self, runs: _Optional[_Iterable[_Union[ImportRun, _Mapping]]] = ...) -> None: ...

class GetImportHistoryRequest(_message.Message):
    __slots__ = ("collection", "expected_id", "known_run_id")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    KNOWN_RUN_ID_FIELD_NUMBER: _ClassVar[int]
    collection: str
    expected_id: str
    known_run_id: int
    def __init__(self, collection: _Optional[str] = ..., expected_id: _Optional[str] = ..., known_run_id: _Optional[int] = ...) -> None: ...

class UpdateImportHistoryRequest(_message.Message):
    __slots__ = ("collection", "expected_id", "added_run", "replacement")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    ADDED_RUN_FIELD_NUMBER: _ClassVar[int]
    REPLACEMENT_FIELD_NUMBER: _ClassVar[int]
    collection: str
    expected_id: str
    added_run: ImportRun
    replacement: ImportHistory
    def __init__(self, collection: _Optional[str] = ..., expected_id: _Optional[str] = ..., added_run: _Optional[_Union[ImportRun, _Mapping]] = ..., replacement: _Optional[_Union[ImportHistory, _Mapping]] = ...) -> None: ...

class UpdateImportHistoryResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class DrainNodeRequest(_message.Message):
    __slots__ = ("node", "cancel", "has_stopped", "other_node")
    NODE_FIELD_NUMBER: _ClassVar[int]
    CANCEL_FIELD_NUMBER: _ClassVar[int]
    HAS_STOPPED_FIELD_NUMBER: _ClassVar[int]
    OTHER_NODE_FIELD_NUMBER: _ClassVar[int]
    node: str
    cancel: bool
    has_stopped: bool
    other_node: str
    def __init__(self, node: _Optional[str] = ..., cancel: bool = ..., has_stopped: bool = ..., other_node: _Optional[str] = ...) -> None: ...

class DrainNodeResponse(_message.Message):
    __slots__ = ("remaining_count",)
    REMAINING_COUNT_FIELD_NUMBER: _ClassVar[int]
    remaining_count: int
    def __init__(self, remaining_count: _Optional[int] = ...) -> None: ...

class Collection(_message.Message):
    __slots__ = ("name", "dimension", "metric", "shard_count", "seal_interval", "id", "log_group_count", "vector_type", "attribute_types", "write_state", "predecessor_ids", "tombstone_retention")
    class AttributeTypesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    NAME_FIELD_NUMBER: _ClassVar[int]
    DIMENSION_FIELD_NUMBER: _ClassVar[int]
    METRIC_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    SEAL_INTERVAL_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    LOG_GROUP_COUNT_FIELD_NUMBER: _ClassVar[int]
    VECTOR_TYPE_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTE_TYPES_FIELD_NUMBER: _ClassVar[int]
    WRITE_STATE_FIELD_NUMBER: _ClassVar[int]
    PREDECESSOR_IDS_FIELD_NUMBER: _ClassVar[int]
    TOMBSTONE_RETENTION_FIELD_NUMBER: _ClassVar[int]
    name: str
    dimension: int
    metric: str
    shard_count: int
    seal_interval: _duration_pb2.Duration
    id: str
    log_group_count: int
    vector_type: str
    attribute_types: _containers.ScalarMap[str, str]
    write_state: WriteState
    predecessor_ids: _containers.RepeatedScalarFieldContainer[str]
    tombstone_retention: _duration_pb2.Duration
    def __init__(self, name: _Optional[str] = ..., dimension: _Optional[int] = ..., metric: _Optional[str] = ..., shard_count: _Optional[int] = ..., seal_interval: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., id: _Optional[str] = ..., log_group_count: _Optional[int] = ..., vector_type: _Optional[str] = ..., attribute_types: _Optional[_Mapping[str, str]] = ..., write_state: _Optional[_Union[WriteState, _Mapping]] = ..., predecessor_ids: _Optional[_Iterable[str]] = ..., tombstone_retention: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class CreateCollectionRequest(_message.Message):
    __slots__ = ("name", "dimension", "metric", "shard_count", "seal_interval", "log_group_count", "vector_type", "attribute_types", "tombstone_retention", "is_standby")
    class AttributeTypesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    NAME_FIELD_NUMBER: _ClassVar[int]
    DIMENSION_FIELD_NUMBER: _ClassVar[int]
    METRIC_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    SEAL_INTERVAL_FIELD_NUMBER: _ClassVar[int]
    LOG_GROUP_COUNT_FIELD_NUMBER: _ClassVar[int]
    VECTOR_TYPE_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTE_TYPES_FIELD_NUMBER: _ClassVar[int]
    TOMBSTONE_RETENTION_FIELD_NUMBER: _ClassVar[int]
    IS_STANDBY_FIELD_NUMBER: _ClassVar[int]
    name: str
    dimension: int
    metric: str
    shard_count: int
    seal_interval: _duration_pb2.Duration
    log_group_count: int
    vector_type: str
    attribute_types: _containers.ScalarMap[str, str]
    tombstone_retention: _duration_pb2.Duration
    is_standby: bool
    def __init__(self, name: _Optional[str] = ..., dimension: _Optional[int] = ..., metric: _Optional[str] = ..., shard_count: _Optional[int] = ..., seal_interval: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., log_group_count: _Optional[int] = ..., vector_type: _Optional[str] = ..., attribute_types: _Optional[_Mapping[str, str]] = ..., tombstone_retention: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., is_standby: bool = ...) -> None: ...

class SetTombstoneRetentionRequest(_message.Message):
    __slots__ = ("collection", "retention", "expected_id")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    RETENTION_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    collection: str
    retention: _duration_pb2.Duration
    expected_id: str
    def __init__(self, collection: _Optional[str] = ..., retention: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., expected_id: _Optional[str] = ...) -> None: ...

class ListCollectionsRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListCollectionsResponse(_message.Message):
    __slots__ = ("collections",)
    COLLECTIONS_FIELD_NUMBER: _ClassVar[int]
    collections: _containers.RepeatedCompositeFieldContainer[Collection]
    def __init__(self, collections: _Optional[_Iterable[_Union[Collection, _Mapping]]] = ...) -> None: ...

class DescribeCollectionRequest(_message.Message):
    __slots__ = ("name", "allow_stale", "expected_id")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ALLOW_STALE_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    allow_stale: bool
    expected_id: str
    def __init__(self, name: _Optional[str] = ..., allow_stale: bool = ..., expected_id: _Optional[str] = ...) -> None: ...

class DropCollectionRequest(_message.Message):
    __slots__ = ("name", "expected_id", "purge", "keep_live")
    NAME_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    PURGE_FIELD_NUMBER: _ClassVar[int]
    KEEP_LIVE_FIELD_NUMBER: _ClassVar[int]
    name: str
    expected_id: str
    purge: bool
    keep_live: bool
    def __init__(self, name: _Optional[str] = ..., expected_id: _Optional[str] = ..., purge: bool = ..., keep_live: bool = ...) -> None: ...

class DropCollectionResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class BeginCallRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class BeginCallResponse(_message.Message):
    __slots__ = ("call_id",)
    CALL_ID_FIELD_NUMBER: _ClassVar[int]
    call_id: str
    def __init__(self, call_id: _Optional[str] = ...) -> None: ...

class Index(_message.Message):
    __slots__ = ("state", "target_recall", "measured_recall", "progress", "list_count", "error", "recall_by_kind", "training_row_count", "term_columns", "is_building_terms")
    class RecallByKindEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: RecallMeasurement
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[RecallMeasurement, _Mapping]] = ...) -> None: ...
    STATE_FIELD_NUMBER: _ClassVar[int]
    TARGET_RECALL_FIELD_NUMBER: _ClassVar[int]
    MEASURED_RECALL_FIELD_NUMBER: _ClassVar[int]
    PROGRESS_FIELD_NUMBER: _ClassVar[int]
    LIST_COUNT_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    RECALL_BY_KIND_FIELD_NUMBER: _ClassVar[int]
    TRAINING_ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    TERM_COLUMNS_FIELD_NUMBER: _ClassVar[int]
    IS_BUILDING_TERMS_FIELD_NUMBER: _ClassVar[int]
    state: str
    target_recall: float
    measured_recall: float
    progress: float
    list_count: int
    error: str
    recall_by_kind: _containers.MessageMap[str, RecallMeasurement]
    training_row_count: int
    term_columns: str
    is_building_terms: bool
    def __init__(self, state: _Optional[str] = ..., target_recall: _Optional[float] = ..., measured_recall: _Optional[float] = ..., progress: _Optional[float] = ..., list_count: _Optional[int] = ..., error: _Optional[str] = ..., recall_by_kind: _Optional[_Mapping[str, RecallMeasurement]] = ..., training_row_count: _Optional[int] = ..., term_columns: _Optional[str] = ..., is_building_terms: bool = ...) -> None: ...

class RecallMeasurement(_message.Message):
    __slots__ = ("recall", "target_recall", "sample_count", "is_below_target")
    RECALL_FIELD_NUMBER: _ClassVar[int]
    TARGET_RECALL_FIELD_NUMBER: _ClassVar[int]
    SAMPLE_COUNT_FIELD_NUMBER: _ClassVar[int]
    IS_BELOW_TARGET_FIELD_NUMBER: _ClassVar[int]
    recall: float
    target_recall: float
    sample_count: int
    is_below_target: bool
    def __init__(self, recall: _Optional[float] = ..., target_recall: _Optional[float] = ..., sample_count: _Optional[int] = ..., is_below_target: bool = ...) -> None: ...

class CreateIndexRequest(_message.Message):
    __slots__ = ("collection", "target_recall", "expected_id", "term_columns")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    TARGET_RECALL_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    TERM_COLUMNS_FIELD_NUMBER: _ClassVar[int]
    collection: str
    target_recall: float
    expected_id: str
    term_columns: str
    def __init__(self, collection: _Optional[str] = ..., target_recall: _Optional[float] = ..., expected_id: _Optional[str] = ..., term_columns: _Optional[str] = ...) -> None: ...

class DescribeIndexRequest(_message.Message):
    __slots__ = ("collection",)
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    collection: str
    def __init__(self, collection: _Optional[str] = ...) -> None: ...

class Alias(_message.Message):
    __slots__ = ("alias", "collection", "collection_id")
    ALIAS_FIELD_NUMBER: _ClassVar[int]
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    COLLECTION_ID_FIELD_NUMBER: _ClassVar[int]
    alias: str
    collection: str
    collection_id: str
    def __init__(self, alias: _Optional[str] = ..., collection: _Optional[str] = ..., collection_id: _Optional[str] = ...) -> None: ...

class SetAliasRequest(_message.Message):
    __slots__ = ("alias", "collection", "if_absent")
    ALIAS_FIELD_NUMBER: _ClassVar[int]
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    IF_ABSENT_FIELD_NUMBER: _ClassVar[int]
    alias: str
    collection: str
    if_absent: bool
    def __init__(self, alias: _Optional[str] = ..., collection: _Optional[str] = ..., if_absent: bool = ...) -> None: ...

class ListAliasesRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListAliasesResponse(_message.Message):
    __slots__ = ("aliases",)
    ALIASES_FIELD_NUMBER: _ClassVar[int]
    aliases: _containers.RepeatedCompositeFieldContainer[Alias]
    def __init__(self, aliases: _Optional[_Iterable[_Union[Alias, _Mapping]]] = ...) -> None: ...

class DeleteAliasRequest(_message.Message):
    __slots__ = ("alias",)
    ALIAS_FIELD_NUMBER: _ClassVar[int]
    alias: str
    def __init__(self, alias: _Optional[str] = ...) -> None: ...

class DeleteAliasResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class DropIndexRequest(_message.Message):
    __slots__ = ("collection", "expected_id")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    collection: str
    expected_id: str
    def __init__(self, collection: _Optional[str] = ..., expected_id: _Optional[str] = ...) -> None: ...

class DropIndexResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class TextIndex(_message.Message):
    __slots__ = ("state", "attributes", "language", "progress", "error")
    STATE_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    LANGUAGE_FIELD_NUMBER: _ClassVar[int]
    PROGRESS_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    state: str
    attributes: _containers.RepeatedScalarFieldContainer[str]
    language: str
    progress: float
    error: str
    def __init__(self, state: _Optional[str] = ..., attributes: _Optional[_Iterable[str]] = ..., language: _Optional[str] = ..., progress: _Optional[float] = ..., error: _Optional[str] = ...) -> None: ...

class CreateTextIndexRequest(_message.Message):
    __slots__ = ("collection", "attributes", "language", "expected_id")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    LANGUAGE_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    collection: str
    attributes: _containers.RepeatedScalarFieldContainer[str]
    language: str
    expected_id: str
    def __init__(self, collection: _Optional[str] = ..., attributes: _Optional[_Iterable[str]] = ..., language: _Optional[str] = ..., expected_id: _Optional[str] = ...) -> None: ...

class DescribeTextIndexRequest(_message.Message):
    __slots__ = ("collection",)
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    collection: str
    def __init__(self, collection: _Optional[str] = ...) -> None: ...

class DropTextIndexRequest(_message.Message):
    __slots__ = ("collection", "expected_id")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    collection: str
    expected_id: str
    def __init__(self, collection: _Optional[str] = ..., expected_id: _Optional[str] = ...) -> None: ...

class DropTextIndexResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Row(_message.Message):
    __slots__ = ("key", "vector", "attributes", "exact_integers", "float16_vector", "bfloat16_vector", "version")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VECTOR_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    EXACT_INTEGERS_FIELD_NUMBER: _ClassVar[int]
    FLOAT16_VECTOR_FIELD_NUMBER: _ClassVar[int]
    BFLOAT16_VECTOR_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    key: str
    vector: _containers.RepeatedScalarFieldContainer[float]
    attributes: _struct_pb2.Struct
    exact_integers: _struct_pb2.Struct
    float16_vector: bytes
    bfloat16_vector: bytes
    version: int
    def __init__(self, key: _Optional[str] = ..., vector: _Optional[_Iterable[float]] = ..., attributes: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ..., exact_integers: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ..., float16_vector: _Optional[bytes] = ..., bfloat16_vector: _Optional[bytes] = ..., version: _Optional[int] = ...) -> None: ...

class Producer(_message.Message):
    __slots__ = ("id", "sequence", "lowest_pending_sequence", "retry_age_ms", "has_no_abandoned_writes")
    ID_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    LOWEST_PENDING_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    RETRY_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    HAS_NO_ABANDONED_WRITES_FIELD_NUMBER: _ClassVar[int]
    id: bytes
    sequence: int
    lowest_pending_sequence: int
    retry_age_ms: int
    has_no_abandoned_writes: bool
    def __init__(self, id: _Optional[bytes] = ..., sequence: _Optional[int] = ..., lowest_pending_sequence: _Optional[int] = ..., retry_age_ms: _Optional[int] = ..., has_no_abandoned_writes: bool = ...) -> None: ...

class GetWriteTicketRequest(_message.Message):
    __slots__ = ("collection",)
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    collection: str
    def __init__(self, collection: _Optional[str] = ...) -> None: ...

class GetWriteTicketResponse(_message.Message):
    __slots__ = ("write_ticket", "accepts_producer_with_request_id")
    WRITE_TICKET_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_PRODUCER_WITH_REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    write_ticket: WriteTicket
    accepts_producer_with_request_id: bool
    def __init__(self, write_ticket: _Optional[_Union[WriteTicket, _Mapping]] = ..., accepts_producer_with_request_id: bool = ...) -> None: ...

class WriteTicket(_message.Message):
    __slots__ = ("value", "held_ms", "retry_age_ms")
    VALUE_FIELD_NUMBER: _ClassVar[int]
    HELD_MS_FIELD_NUMBER: _ClassVar[int]
    RETRY_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    value: bytes
    held_ms: int
    retry_age_ms: int
    def __init__(self, value: _Optional[bytes] = ..., held_ms: _Optional[int] = ..., retry_age_ms: _Optional[int] = ...) -> None: ...

class CloseProducerRequest(_message.Message):
    __slots__ = ("collection", "producer_id", "expected_id", "has_no_abandoned_writes")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    PRODUCER_ID_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    HAS_NO_ABANDONED_WRITES_FIELD_NUMBER: _ClassVar[int]
    collection: str
    producer_id: bytes
    expected_id: str
    has_no_abandoned_writes: bool
    def __init__(self, collection: _Optional[str] = ..., producer_id: _Optional[bytes] = ..., expected_id: _Optional[str] = ..., has_no_abandoned_writes: bool = ...) -> None: ...

class CloseProducerResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class InsertRequest(_message.Message):
    __slots__ = ("collection", "rows", "request_id", "producer", "packed_vectors", "packed_vector_type", "expected_id", "condition", "must_exist", "write_ticket")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    PRODUCER_FIELD_NUMBER: _ClassVar[int]
    PACKED_VECTORS_FIELD_NUMBER: _ClassVar[int]
    PACKED_VECTOR_TYPE_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    CONDITION_FIELD_NUMBER: _ClassVar[int]
    MUST_EXIST_FIELD_NUMBER: _ClassVar[int]
    WRITE_TICKET_FIELD_NUMBER: _ClassVar[int]
    collection: str
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    request_id: str
    producer: Producer
    packed_vectors: bytes
    packed_vector_type: str
    expected_id: str
    condition: str
    must_exist: bool
    write_ticket: WriteTicket
    def __init__(self, collection: _Optional[str] = ..., rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., request_id: _Optional[str] = ..., producer: _Optional[_Union[Producer, _Mapping]] = ..., packed_vectors: _Optional[bytes] = ..., packed_vector_type: _Optional[str] = ..., expected_id: _Optional[str] = ..., condition: _Optional[str] = ..., must_exist: bool = ..., write_ticket: _Optional[_Union[WriteTicket, _Mapping]] = ...) -> None: ...

class RowUpdate(_message.Message):
    __slots__ = ("key", "set", "remove", "exact_integers", "version")
    KEY_FIELD_NUMBER: _ClassVar[int]
    SET_FIELD_NUMBER: _ClassVar[int]
    REMOVE_FIELD_NUMBER: _ClassVar[int]
    EXACT_INTEGERS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    key: str
    set: _struct_pb2.Struct
    remove: _containers.RepeatedScalarFieldContainer[str]
    exact_integers: _struct_pb2.Struct
    version: int
    def __init__(self, key: _Optional[str] = ..., set: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ..., remove: _Optional[_Iterable[str]] = ..., exact_integers: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ..., version: _Optional[int] = ...) -> None: ...

class UpdateRequest(_message.Message):
    __slots__ = ("collection", "rows", "request_id", "producer", "expected_id", "condition", "write_ticket")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    PRODUCER_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    CONDITION_FIELD_NUMBER: _ClassVar[int]
    WRITE_TICKET_FIELD_NUMBER: _ClassVar[int]
    collection: str
    rows: _containers.RepeatedCompositeFieldContainer[RowUpdate]
    request_id: str
    producer: Producer
    expected_id: str
    condition: str
    write_ticket: WriteTicket
    def __init__(self, collection: _Optional[str] = ..., rows: _Optional[_Iterable[_Union[RowUpdate, _Mapping]]] = ..., request_id: _Optional[str] = ..., producer: _Optional[_Union[Producer, _Mapping]] = ..., expected_id: _Optional[str] = ..., condition: _Optional[str] = ..., write_ticket: _Optional[_Union[WriteTicket, _Mapping]] = ...) -> None: ...

class DeleteRequest(_message.Message):
    __slots__ = ("collection", "keys", "request_id", "producer", "expected_id", "condition", "filter", "versions", "write_ticket")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    PRODUCER_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    CONDITION_FIELD_NUMBER: _ClassVar[int]
    FILTER_FIELD_NUMBER: _ClassVar[int]
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    WRITE_TICKET_FIELD_NUMBER: _ClassVar[int]
    collection: str
    keys: _containers.RepeatedScalarFieldContainer[str]
    request_id: str
    producer: Producer
    expected_id: str
    condition: str
    filter: str
    versions: _containers.RepeatedScalarFieldContainer[int]
    write_ticket: WriteTicket
    def __init__(self, collection: _Optional[str] = ..., keys: _Optional[_Iterable[str]] = ..., request_id: _Optional[str] = ..., producer: _Optional[_Union[Producer, _Mapping]] = ..., expected_id: _Optional[str] = ..., condition: _Optional[str] = ..., filter: _Optional[str] = ..., versions: _Optional[_Iterable[int]] = ..., write_ticket: _Optional[_Union[WriteTicket, _Mapping]] = ...) -> None: ...

class ShardPosition(_message.Message):
    __slots__ = ("shard", "position")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    shard: int
    position: int
    def __init__(self, shard: _Optional[int] = ..., position: _Optional[int] = ...) -> None: ...

class WriteResponse(_message.Message):
    __slots__ = ("position", "shard_positions", "skipped_keys", "deleted_count")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    SHARD_POSITIONS_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_KEYS_FIELD_NUMBER: _ClassVar[int]
    DELETED_COUNT_FIELD_NUMBER: _ClassVar[int]
    position: str
    shard_positions: _containers.RepeatedCompositeFieldContainer[ShardPosition]
    skipped_keys: _containers.RepeatedScalarFieldContainer[str]
    deleted_count: int
    def __init__(self, position: _Optional[str] = ..., shard_positions: _Optional[_Iterable[_Union[ShardPosition, _Mapping]]] = ..., skipped_keys: _Optional[_Iterable[str]] = ..., deleted_count: _Optional[int] = ...) -> None: ...

class WriteStreamRequest(_message.Message):
    __slots__ = ("writes",)
    WRITES_FIELD_NUMBER: _ClassVar[int]
    writes: _containers.RepeatedCompositeFieldContainer[StreamedWrite]
    def __init__(self, writes: _Optional[_Iterable[_Union[StreamedWrite, _Mapping]]] = ...) -> None: ...

class StreamedWrite(_message.Message):
    __slots__ = ("id", "timeout_ms", "insert_request", "delete_request", "update_request")
    ID_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    INSERT_REQUEST_FIELD_NUMBER: _ClassVar[int]
    DELETE_REQUEST_FIELD_NUMBER: _ClassVar[int]
    UPDATE_REQUEST_FIELD_NUMBER: _ClassVar[int]
    id: int
    timeout_ms: int
    insert_request: bytes
    delete_request: bytes
    update_request: bytes
    def __init__(self, id: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., insert_request: _Optional[bytes] = ..., delete_request: _Optional[bytes] = ..., update_request: _Optional[bytes] = ...) -> None: ...

class WriteStreamResponse(_message.Message):
    __slots__ = ("results", "is_draining")
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    IS_DRAINING_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[StreamedResult]
    is_draining: bool
    def __init__(self, results: _Optional[_Iterable[_Union[StreamedResult, _Mapping]]] = ..., is_draining: bool = ...) -> None: ...

class StreamedResult(_message.Message):
    __slots__ = ("id", "response", "code", "error", "retry_delay_ms")
    ID_FIELD_NUMBER: _ClassVar[int]
    RESPONSE_FIELD_NUMBER: _ClassVar[int]
    CODE_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    RETRY_DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    id: int
    response: WriteResponse
    code: int
    error: ErrorDetail
    retry_delay_ms: int
    def __init__(self, id: _Optional[int] = ..., response: _Optional[_Union[WriteResponse, _Mapping]] = ..., code: _Optional[int] = ..., error: _Optional[_Union[ErrorDetail, _Mapping]] = ..., retry_delay_ms: _Optional[int] = ...) -> None: ...

class SearchRequest(_message.Message):
    __slots__ = ("collection", "vector", "key", "text", "text_operator", "rank_by", "candidate_count", "top_k", "filter", "max_distance", "positions", "consistency", "exact", "target_recall", "offset", "page_token", "group_by", "group_size", "include_vector", "output_attributes", "omit_attributes", "profile", "expected_id")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    VECTOR_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    TEXT_FIELD_NUMBER: _ClassVar[int]
    TEXT_OPERATOR_FIELD_NUMBER: _ClassVar[int]
    RANK_BY_FIELD_NUMBER: _ClassVar[int]
    CANDIDATE_COUNT_FIELD_NUMBER: _ClassVar[int]
    TOP_K_FIELD_NUMBER: _ClassVar[int]
    FILTER_FIELD_NUMBER: _ClassVar[int]
    MAX_DISTANCE_FIELD_NUMBER: _ClassVar[int]
    POSITIONS_FIELD_NUMBER: _ClassVar[int]
    CONSISTENCY_FIELD_NUMBER: _ClassVar[int]
    EXACT_FIELD_NUMBER: _ClassVar[int]
    TARGET_RECALL_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    GROUP_BY_FIELD_NUMBER: _ClassVar[int]
    GROUP_SIZE_FIELD_NUMBER: _ClassVar[int]
    INCLUDE_VECTOR_FIELD_NUMBER: _ClassVar[int]
    OUTPUT_ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    OMIT_ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    PROFILE_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    collection: str
    vector: _containers.RepeatedScalarFieldContainer[float]
    key: str
    text: str
    text_operator: str
    rank_by: str
    candidate_count: int
    top_k: int
    filter: str
    max_distance: float
    positions: _containers.RepeatedScalarFieldContainer[str]
    consistency: str
    exact: bool
    target_recall: float
    offset: int
    page_token: str
    group_by: str
    group_size: int
    include_vector: bool
    output_attributes: _containers.RepeatedScalarFieldContainer[str]
    omit_attributes: bool
    profile: bool
    expected_id: str
    def __init__(self, collection: _Optional[str] = ..., vector: _Optional[_Iterable[float]] = ..., key: _Optional[str] = ..., text: _Optional[str] = ..., text_operator: _Optional[str] = ..., rank_by: _Optional[str] = ..., candidate_count: _Optional[int] = ..., top_k: _Optional[int] = ..., filter: _Optional[str] = ..., max_distance: _Optional[float] = ..., positions: _Optional[_Iterable[str]] = ..., consistency: _Optional[str] = ..., exact: bool = ..., target_recall: _Optional[float] = ..., offset: _Optional[int] = ..., page_token: _Optional[str] = ..., group_by: _Optional[str] = ..., group_size: _Optional[int] = ..., include_vector: bool = ..., output_attributes: _Optional[_Iterable[str]] = ..., omit_attributes: bool = ..., profile: bool = ..., expected_id: _Optional[str] = ...) -> None: ...

class Hit(_message.Message):
    __slots__ = ("key", "distance", "score", "attributes", "exact_integers", "vector", "float16_vector", "bfloat16_vector")
    KEY_FIELD_NUMBER: _ClassVar[int]
    DISTANCE_FIELD_NUMBER: _ClassVar[int]
    SCORE_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    EXACT_INTEGERS_FIELD_NUMBER: _ClassVar[int]
    VECTOR_FIELD_NUMBER: _ClassVar[int]
    FLOAT16_VECTOR_FIELD_NUMBER: _ClassVar[int]
    BFLOAT16_VECTOR_FIELD_NUMBER: _ClassVar[int]
    key: str
    distance: float
    score: float
    attributes: _struct_pb2.Struct
    exact_integers: _struct_pb2.Struct
    vector: _containers.RepeatedScalarFieldContainer[float]
    float16_vector: bytes
    bfloat16_vector: bytes
    def __init__(self, key: _Optional[str] = ..., distance: _Optional[float] = ..., score: _Optional[float] = ..., attributes: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ..., exact_integers: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ..., vector: _Optional[_Iterable[float]] = ..., float16_vector: _Optional[bytes] = ..., bfloat16_vector: _Optional[bytes] = ...) -> None: ...

class SearchResponse(_message.Message):
    __slots__ = ("hits", "position", "exact", "next_page_token", "profile")
    HITS_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    EXACT_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    PROFILE_FIELD_NUMBER: _ClassVar[int]
    hits: _containers.RepeatedCompositeFieldContainer[Hit]
    position: str
    exact: bool
    next_page_token: str
    profile: _containers.RepeatedCompositeFieldContainer[QueryNodeProfile]
    def __init__(self, hits: _Optional[_Iterable[_Union[Hit, _Mapping]]] = ..., position: _Optional[str] = ..., exact: bool = ..., next_page_token: _Optional[str] = ..., profile: _Optional[_Iterable[_Union[QueryNodeProfile, _Mapping]]] = ...) -> None: ...

class QueryNodeProfile(_message.Message):
    __slots__ = ("node", "shard_count", "outcome", "start_ms", "duration_ms", "method", "queue_ms", "cpu_ms", "list_count", "entry_count", "vector_count")
    NODE_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    START_MS_FIELD_NUMBER: _ClassVar[int]
    DURATION_MS_FIELD_NUMBER: _ClassVar[int]
    METHOD_FIELD_NUMBER: _ClassVar[int]
    QUEUE_MS_FIELD_NUMBER: _ClassVar[int]
    CPU_MS_FIELD_NUMBER: _ClassVar[int]
    LIST_COUNT_FIELD_NUMBER: _ClassVar[int]
    ENTRY_COUNT_FIELD_NUMBER: _ClassVar[int]
    VECTOR_COUNT_FIELD_NUMBER: _ClassVar[int]
    node: str
    shard_count: int
    outcome: str
    start_ms: float
    duration_ms: float
    method: str
    queue_ms: float
    cpu_ms: float
    list_count: int
    entry_count: int
    vector_count: int
    def __init__(self, node: _Optional[str] = ..., shard_count: _Optional[int] = ..., outcome: _Optional[str] = ..., start_ms: _Optional[float] = ..., duration_ms: _Optional[float] = ..., method: _Optional[str] = ..., queue_ms: _Optional[float] = ..., cpu_ms: _Optional[float] = ..., list_count: _Optional[int] = ..., entry_count: _Optional[int] = ..., vector_count: _Optional[int] = ...) -> None: ...

class BatchSearchRequest(_message.Message):
    __slots__ = ("collection", "searches", "positions", "consistency", "expected_id")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    SEARCHES_FIELD_NUMBER: _ClassVar[int]
    POSITIONS_FIELD_NUMBER: _ClassVar[int]
    CONSISTENCY_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    collection: str
    searches: _containers.RepeatedCompositeFieldContainer[SearchRequest]
    positions: _containers.RepeatedScalarFieldContainer[str]
    consistency: str
    expected_id: str
    def __init__(self, collection: _Optional[str] = ..., searches: _Optional[_Iterable[_Union[SearchRequest, _Mapping]]] = ..., positions: _Optional[_Iterable[str]] = ..., consistency: _Optional[str] = ..., expected_id: _Optional[str] = ...) -> None: ...

class BatchSearchResponse(_message.Message):
    __slots__ = ("results", "position")
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[SearchResponse]
    position: str
    def __init__(self, results: _Optional[_Iterable[_Union[SearchResponse, _Mapping]]] = ..., position: _Optional[str] = ...) -> None: ...

class GetRequest(_message.Message):
    __slots__ = ("collection", "keys", "positions", "consistency", "omit_vectors", "expected_id")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    POSITIONS_FIELD_NUMBER: _ClassVar[int]
    CONSISTENCY_FIELD_NUMBER: _ClassVar[int]
    OMIT_VECTORS_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    collection: str
    keys: _containers.RepeatedScalarFieldContainer[str]
    positions: _containers.RepeatedScalarFieldContainer[str]
    consistency: str
    omit_vectors: bool
    expected_id: str
    def __init__(self, collection: _Optional[str] = ..., keys: _Optional[_Iterable[str]] = ..., positions: _Optional[_Iterable[str]] = ..., consistency: _Optional[str] = ..., omit_vectors: bool = ..., expected_id: _Optional[str] = ...) -> None: ...

class GetResponse(_message.Message):
    __slots__ = ("rows", "position")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    position: str
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., position: _Optional[str] = ...) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ("collection", "filter", "limit", "cursor", "include_vector", "positions", "consistency", "expected_id", "use_attributes_json", "order_by", "descending", "output_attributes", "omit_attributes")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    FILTER_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    INCLUDE_VECTOR_FIELD_NUMBER: _ClassVar[int]
    POSITIONS_FIELD_NUMBER: _ClassVar[int]
    CONSISTENCY_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    USE_ATTRIBUTES_JSON_FIELD_NUMBER: _ClassVar[int]
    ORDER_BY_FIELD_NUMBER: _ClassVar[int]
    DESCENDING_FIELD_NUMBER: _ClassVar[int]
    OUTPUT_ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    OMIT_ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    collection: str
    filter: str
    limit: int
    cursor: str
    include_vector: bool
    positions: _containers.RepeatedScalarFieldContainer[str]
    consistency: str
    expected_id: str
    use_attributes_json: bool
    order_by: str
    descending: bool
    output_attributes: _containers.RepeatedScalarFieldContainer[str]
    omit_attributes: bool
    def __init__(self, collection: _Optional[str] = ..., filter: _Optional[str] = ..., limit: _Optional[int] = ..., cursor: _Optional[str] = ..., include_vector: bool = ..., positions: _Optional[_Iterable[str]] = ..., consistency: _Optional[str] = ..., expected_id: _Optional[str] = ..., use_attributes_json: bool = ..., order_by: _Optional[str] = ..., descending: bool = ..., output_attributes: _Optional[_Iterable[str]] = ..., omit_attributes: bool = ...) -> None: ...

class ScanResponse(_message.Message):
    __slots__ = ("rows", "next_cursor", "position", "attributes_json")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    NEXT_CURSOR_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTES_JSON_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    next_cursor: str
    position: str
    attributes_json: bytes
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., next_cursor: _Optional[str] = ..., position: _Optional[str] = ..., attributes_json: _Optional[bytes] = ...) -> None: ...

class ChangesRequest(_message.Message):
    __slots__ = ("collection", "cursor", "limit", "wait", "part", "part_count", "positions", "consistency", "omit_vectors", "use_stored_vectors", "use_attributes_json", "expected_id")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    WAIT_FIELD_NUMBER: _ClassVar[int]
    PART_FIELD_NUMBER: _ClassVar[int]
    PART_COUNT_FIELD_NUMBER: _ClassVar[int]
    POSITIONS_FIELD_NUMBER: _ClassVar[int]
    CONSISTENCY_FIELD_NUMBER: _ClassVar[int]
    OMIT_VECTORS_FIELD_NUMBER: _ClassVar[int]
    USE_STORED_VECTORS_FIELD_NUMBER: _ClassVar[int]
    USE_ATTRIBUTES_JSON_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    collection: str
    cursor: str
    limit: int
    wait: _duration_pb2.Duration
    part: int
    part_count: int
    positions: _containers.RepeatedScalarFieldContainer[str]
    consistency: str
    omit_vectors: bool
    use_stored_vectors: bool
    use_attributes_json: bool
    expected_id: str
    def __init__(self, collection: _Optional[str] = ..., cursor: _Optional[str] = ..., limit: _Optional[int] = ..., wait: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., part: _Optional[int] = ..., part_count: _Optional[int] = ..., positions: _Optional[_Iterable[str]] = ..., consistency: _Optional[str] = ..., omit_vectors: bool = ..., use_stored_vectors: bool = ..., use_attributes_json: bool = ..., expected_id: _Optional[str] = ...) -> None: ...

class Change(_message.Message):
    __slots__ = ("key", "deleted", "version", "vector", "attributes", "exact_integers", "stored_vector", "shard", "position")
    KEY_FIELD_NUMBER: _ClassVar[int]
    DELETED_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    VECTOR_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    EXACT_INTEGERS_FIELD_NUMBER: _ClassVar[int]
    STORED_VECTOR_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    key: str
    deleted: bool
    version: int
    vector: _containers.RepeatedScalarFieldContainer[float]
    attributes: _struct_pb2.Struct
    exact_integers: _struct_pb2.Struct
    stored_vector: bytes
    shard: int
    position: int
    def __init__(self, key: _Optional[str] = ..., deleted: bool = ..., version: _Optional[int] = ..., vector: _Optional[_Iterable[float]] = ..., attributes: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ..., exact_integers: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ..., stored_vector: _Optional[bytes] = ..., shard: _Optional[int] = ..., position: _Optional[int] = ...) -> None: ...

class ChangesResponse(_message.Message):
    __slots__ = ("changes", "next_cursor", "position", "is_caught_up", "remaining_count", "stored_vector_type", "attributes_json")
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    NEXT_CURSOR_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    IS_CAUGHT_UP_FIELD_NUMBER: _ClassVar[int]
    REMAINING_COUNT_FIELD_NUMBER: _ClassVar[int]
    STORED_VECTOR_TYPE_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTES_JSON_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    next_cursor: str
    position: str
    is_caught_up: bool
    remaining_count: int
    stored_vector_type: str
    attributes_json: bytes
    def __init__(self, changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., next_cursor: _Optional[str] = ..., position: _Optional[str] = ..., is_caught_up: bool = ..., remaining_count: _Optional[int] = ..., stored_vector_type: _Optional[str] = ..., attributes_json: _Optional[bytes] = ...) -> None: ...

class CountRequest(_message.Message):
    __slots__ = ("collection", "positions", "consistency", "filter", "expected_id", "text", "text_operator", "facets", "facet_limit")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    POSITIONS_FIELD_NUMBER: _ClassVar[int]
    CONSISTENCY_FIELD_NUMBER: _ClassVar[int]
    FILTER_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    TEXT_FIELD_NUMBER: _ClassVar[int]
    TEXT_OPERATOR_FIELD_NUMBER: _ClassVar[int]
    FACETS_FIELD_NUMBER: _ClassVar[int]
    FACET_LIMIT_FIELD_NUMBER: _ClassVar[int]
    collection: str
    positions: _containers.RepeatedScalarFieldContainer[str]
    consistency: str
    filter: str
    expected_id: str
    text: str
    text_operator: str
    facets: _containers.RepeatedScalarFieldContainer[str]
    facet_limit: int
    def __init__(self, collection: _Optional[str] = ..., positions: _Optional[_Iterable[str]] = ..., consistency: _Optional[str] = ..., filter: _Optional[str] = ..., expected_id: _Optional[str] = ..., text: _Optional[str] = ..., text_operator: _Optional[str] = ..., facets: _Optional[_Iterable[str]] = ..., facet_limit: _Optional[int] = ...) -> None: ...

class CountResponse(_message.Message):
    __slots__ = ("row_count", "position", "facets")
    ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FACETS_FIELD_NUMBER: _ClassVar[int]
    row_count: int
    position: str
    facets: _containers.RepeatedCompositeFieldContainer[Facet]
    def __init__(self, row_count: _Optional[int] = ..., position: _Optional[str] = ..., facets: _Optional[_Iterable[_Union[Facet, _Mapping]]] = ...) -> None: ...

class Facet(_message.Message):
    __slots__ = ("attribute", "values")
    ATTRIBUTE_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    attribute: str
    values: _containers.RepeatedCompositeFieldContainer[FacetValue]
    def __init__(self, attribute: _Optional[str] = ..., values: _Optional[_Iterable[_Union[FacetValue, _Mapping]]] = ...) -> None: ...

class FacetValue(_message.Message):
    __slots__ = ("value", "row_count", "exact_integer")
    VALUE_FIELD_NUMBER: _ClassVar[int]
    ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    EXACT_INTEGER_FIELD_NUMBER: _ClassVar[int]
    value: _struct_pb2.Value
    row_count: int
    exact_integer: str
    def __init__(self, value: _Optional[_Union[_struct_pb2.Value, _Mapping]] = ..., row_count: _Optional[int] = ..., exact_integer: _Optional[str] = ...) -> None: ...

class ExportShardRequest(_message.Message):
    __slots__ = ("collection", "shard", "positions", "consistency", "expected_id")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    POSITIONS_FIELD_NUMBER: _ClassVar[int]
    CONSISTENCY_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ID_FIELD_NUMBER: _ClassVar[int]
    collection: str
    shard: int
    positions: _containers.RepeatedScalarFieldContainer[str]
    consistency: str
    expected_id: str
    def __init__(self, collection: _Optional[str] = ..., shard: _Optional[int] = ..., positions: _Optional[_Iterable[str]] = ..., consistency: _Optional[str] = ..., expected_id: _Optional[str] = ...) -> None: ...

class ExportShardResponse(_message.Message):
    __slots__ = ("position", "rows")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    position: str
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    def __init__(self, position: _Optional[str] = ..., rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ...) -> None: ...

class FlushRequest(_message.Message):
    __slots__ = ("collection",)
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    collection: str
    def __init__(self, collection: _Optional[str] = ...) -> None: ...

class FlushResponse(_message.Message):
    __slots__ = ("position",)
    POSITION_FIELD_NUMBER: _ClassVar[int]
    position: str
    def __init__(self, position: _Optional[str] = ...) -> None: ...

class ListShardsRequest(_message.Message):
    __slots__ = ("collection",)
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    collection: str
    def __init__(self, collection: _Optional[str] = ...) -> None: ...

class Shard(_message.Message):
    __slots__ = ("shard", "log_leader", "flush_node", "query_nodes", "head", "checkpoint", "segment_count")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    LOG_LEADER_FIELD_NUMBER: _ClassVar[int]
    FLUSH_NODE_FIELD_NUMBER: _ClassVar[int]
    QUERY_NODES_FIELD_NUMBER: _ClassVar[int]
    HEAD_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_FIELD_NUMBER: _ClassVar[int]
    SEGMENT_COUNT_FIELD_NUMBER: _ClassVar[int]
    shard: int
    log_leader: str
    flush_node: str
    query_nodes: _containers.RepeatedScalarFieldContainer[str]
    head: int
    checkpoint: int
    segment_count: int
    def __init__(self, shard: _Optional[int] = ..., log_leader: _Optional[str] = ..., flush_node: _Optional[str] = ..., query_nodes: _Optional[_Iterable[str]] = ..., head: _Optional[int] = ..., checkpoint: _Optional[int] = ..., segment_count: _Optional[int] = ...) -> None: ...

class ListShardsResponse(_message.Message):
    __slots__ = ("shards",)
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    shards: _containers.RepeatedCompositeFieldContainer[Shard]
    def __init__(self, shards: _Optional[_Iterable[_Union[Shard, _Mapping]]] = ...) -> None: ...

class ExplainRequest(_message.Message):
    __slots__ = ("collection", "key")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    collection: str
    key: str
    def __init__(self, collection: _Optional[str] = ..., key: _Optional[str] = ...) -> None: ...

class ExplainResponse(_message.Message):
    __slots__ = ("shard", "replicas")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    shard: ShardStatus
    replicas: _containers.RepeatedCompositeFieldContainer[KeyReplica]
    def __init__(self, shard: _Optional[_Union[ShardStatus, _Mapping]] = ..., replicas: _Optional[_Iterable[_Union[KeyReplica, _Mapping]]] = ...) -> None: ...

class KeyReplica(_message.Message):
    __slots__ = ("node", "error", "is_fresh", "applied", "row_position", "copy", "segment", "delete_position")
    NODE_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    IS_FRESH_FIELD_NUMBER: _ClassVar[int]
    APPLIED_FIELD_NUMBER: _ClassVar[int]
    ROW_POSITION_FIELD_NUMBER: _ClassVar[int]
    COPY_FIELD_NUMBER: _ClassVar[int]
    SEGMENT_FIELD_NUMBER: _ClassVar[int]
    DELETE_POSITION_FIELD_NUMBER: _ClassVar[int]
    node: str
    error: str
    is_fresh: bool
    applied: int
    row_position: int
    copy: str
    segment: str
    delete_position: int
    def __init__(self, node: _Optional[str] = ..., error: _Optional[str] = ..., is_fresh: bool = ..., applied: _Optional[int] = ..., row_position: _Optional[int] = ..., copy: _Optional[str] = ..., segment: _Optional[str] = ..., delete_position: _Optional[int] = ...) -> None: ...

class GetStatusRequest(_message.Message):
    __slots__ = ("selection",)
    SELECTION_FIELD_NUMBER: _ClassVar[int]
    selection: StatusSelection
    def __init__(self, selection: _Optional[_Union[StatusSelection, _Mapping]] = ...) -> None: ...

class StatusSelection(_message.Message):
    __slots__ = ("collection_name", "shard")
    COLLECTION_NAME_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    collection_name: str
    shard: int
    def __init__(self, collection_name: _Optional[str] = ..., shard: _Optional[int] = ...) -> None: ...

class GetStatusResponse(_message.Message):
    __slots__ = ("cluster_id", "problems", "nodes", "collections", "feature_version", "problem_details")
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    PROBLEMS_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    COLLECTIONS_FIELD_NUMBER: _ClassVar[int]
    FEATURE_VERSION_FIELD_NUMBER: _ClassVar[int]
    PROBLEM_DETAILS_FIELD_NUMBER: _ClassVar[int]
    cluster_id: str
    problems: _containers.RepeatedScalarFieldContainer[str]
    nodes: _containers.RepeatedCompositeFieldContainer[NodeStatus]
    collections: _containers.RepeatedCompositeFieldContainer[CollectionStatus]
    feature_version: int
    problem_details: _containers.RepeatedCompositeFieldContainer[Problem]
    def __init__(self, cluster_id: _Optional[str] = ..., problems: _Optional[_Iterable[str]] = ..., nodes: _Optional[_Iterable[_Union[NodeStatus, _Mapping]]] = ..., collections: _Optional[_Iterable[_Union[CollectionStatus, _Mapping]]] = ..., feature_version: _Optional[int] = ..., problem_details: _Optional[_Iterable[_Union[Problem, _Mapping]]] = ...) -> None: ...

class Problem(_message.Message):
    __slots__ = ("severity", "cause", "consequence", "nodes")
    SEVERITY_FIELD_NUMBER: _ClassVar[int]
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    CONSEQUENCE_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    severity: str
    cause: str
    consequence: str
    nodes: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, severity: _Optional[str] = ..., cause: _Optional[str] = ..., consequence: _Optional[str] = ..., nodes: _Optional[_Iterable[str]] = ...) -> None: ...

class NodeStatus(_message.Message):
    __slots__ = ("name", "role", "zone", "address", "state", "feature_version", "version", "error", "memory_bytes", "resident_memory_bytes", "memory_limit_bytes", "search_kernel", "counters")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    ZONE_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    FEATURE_VERSION_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    MEMORY_BYTES_FIELD_NUMBER: _ClassVar[int]
    RESIDENT_MEMORY_BYTES_FIELD_NUMBER: _ClassVar[int]
    MEMORY_LIMIT_BYTES_FIELD_NUMBER: _ClassVar[int]
    SEARCH_KERNEL_FIELD_NUMBER: _ClassVar[int]
    COUNTERS_FIELD_NUMBER: _ClassVar[int]
    name: str
    role: str
    zone: str
    address: str
    state: str
    feature_version: int
    version: str
    error: str
    memory_bytes: int
    resident_memory_bytes: int
    memory_limit_bytes: int
    search_kernel: str
    counters: GatewayCounters
    def __init__(self, name: _Optional[str] = ..., role: _Optional[str] = ..., zone: _Optional[str] = ..., address: _Optional[str] = ..., state: _Optional[str] = ..., feature_version: _Optional[int] = ..., version: _Optional[str] = ..., error: _Optional[str] = ..., memory_bytes: _Optional[int] = ..., resident_memory_bytes: _Optional[int] = ..., memory_limit_bytes: _Optional[int] = ..., search_kernel: _Optional[str] = ..., counters: _Optional[_Union[GatewayCounters, _Mapping]] = ...) -> None: ...

class GatewayCounters(_message.Message):
    __slots__ = ("acknowledged_row_count", "refused_row_count", "insert_latency", "search_latency", "uptime_seconds", "calls")
    ACKNOWLEDGED_ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    REFUSED_ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    INSERT_LATENCY_FIELD_NUMBER: _ClassVar[int]
    SEARCH_LATENCY_FIELD_NUMBER: _ClassVar[int]
    UPTIME_SECONDS_FIELD_NUMBER: _ClassVar[int]
    CALLS_FIELD_NUMBER: _ClassVar[int]
    acknowledged_row_count: int
    refused_row_count: int
    insert_latency: _containers.RepeatedCompositeFieldContainer[LatencyBucket]
    search_latency: _containers.RepeatedCompositeFieldContainer[LatencyBucket]
    uptime_seconds: float
    calls: _containers.RepeatedCompositeFieldContainer[CallCounters]
    def __init__(self, acknowledged_row_count: _Optional[int] = ..., refused_row_count: _Optional[int] = ..., insert_latency: _Optional[_Iterable[_Union[LatencyBucket, _Mapping]]] = ..., search_latency: _Optional[_Iterable[_Union[LatencyBucket, _Mapping]]] = ..., uptime_seconds: _Optional[float] = ..., calls: _Optional[_Iterable[_Union[CallCounters, _Mapping]]] = ...) -> None: ...

class CallCounters(_message.Message):
    __slots__ = ("method", "collection", "success_count", "acknowledged_row_count", "refused_row_count", "unknown_row_count", "errors")
    METHOD_FIELD_NUMBER: _ClassVar[int]
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    SUCCESS_COUNT_FIELD_NUMBER: _ClassVar[int]
    ACKNOWLEDGED_ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    REFUSED_ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    ERRORS_FIELD_NUMBER: _ClassVar[int]
    method: str
    collection: str
    success_count: int
    acknowledged_row_count: int
    refused_row_count: int
    unknown_row_count: int
    errors: _containers.RepeatedCompositeFieldContainer[ErrorCounter]
    def __init__(self, method: _Optional[str] = ..., collection: _Optional[str] = ..., success_count: _Optional[int] = ..., acknowledged_row_count: _Optional[int] = ..., refused_row_count: _Optional[int] = ..., unknown_row_count: _Optional[int] = ..., errors: _Optional[_Iterable[_Union[ErrorCounter, _Mapping]]] = ...) -> None: ...

class ErrorCounter(_message.Message):
    __slots__ = ("code", "count", "age_seconds", "message")
    CODE_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    AGE_SECONDS_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    code: str
    count: int
    age_seconds: int
    message: str
    def __init__(self, code: _Optional[str] = ..., count: _Optional[int] = ..., age_seconds: _Optional[int] = ..., message: _Optional[str] = ...) -> None: ...

class LatencyBucket(_message.Message):
    __slots__ = ("upper_bound_seconds", "cumulative_count")
    UPPER_BOUND_SECONDS_FIELD_NUMBER: _ClassVar[int]
    CUMULATIVE_COUNT_FIELD_NUMBER: _ClassVar[int]
    upper_bound_seconds: float
    cumulative_count: int
    def __init__(self, upper_bound_seconds: _Optional[float] = ..., cumulative_count: _Optional[int] = ...) -> None: ...

class CollectionStatus(_message.Message):
    __slots__ = ("collection", "shards", "summary", "index", "aliases", "shard_map", "selected_shard")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    SUMMARY_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    ALIASES_FIELD_NUMBER: _ClassVar[int]
    SHARD_MAP_FIELD_NUMBER: _ClassVar[int]
    SELECTED_SHARD_FIELD_NUMBER: _ClassVar[int]
    collection: Collection
    shards: _containers.RepeatedCompositeFieldContainer[ShardStatus]
    summary: CollectionSummary
    index: Index
    aliases: _containers.RepeatedScalarFieldContainer[str]
    shard_map: ShardMap
    selected_shard: ShardDetail
    def __init__(self, collection: _Optional[_Union[Collection, _Mapping]] = ..., shards: _Optional[_Iterable[_Union[ShardStatus, _Mapping]]] = ..., summary: _Optional[_Union[CollectionSummary, _Mapping]] = ..., index: _Optional[_Union[Index, _Mapping]] = ..., aliases: _Optional[_Iterable[str]] = ..., shard_map: _Optional[_Union[ShardMap, _Mapping]] = ..., selected_shard: _Optional[_Union[ShardDetail, _Mapping]] = ...) -> None: ...

class CollectionSummary(_message.Message):
    __slots__ = ("state", "worst_shard", "unhealthy_shard_count", "unwritable_shard_count", "unreadable_shard_count", "live_row_count", "staleness_seconds", "stalest_shard", "checkpoint_age_seconds", "oldest_checkpoint_shard", "unknown_values")
    STATE_FIELD_NUMBER: _ClassVar[int]
    WORST_SHARD_FIELD_NUMBER: _ClassVar[int]
    UNHEALTHY_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    UNWRITABLE_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    UNREADABLE_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    LIVE_ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    STALENESS_SECONDS_FIELD_NUMBER: _ClassVar[int]
    STALEST_SHARD_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_AGE_SECONDS_FIELD_NUMBER: _ClassVar[int]
    OLDEST_CHECKPOINT_SHARD_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_VALUES_FIELD_NUMBER: _ClassVar[int]
    state: str
    worst_shard: int
    unhealthy_shard_count: int
    unwritable_shard_count: int
    unreadable_shard_count: int
    live_row_count: int
    staleness_seconds: float
    stalest_shard: int
    checkpoint_age_seconds: float
    oldest_checkpoint_shard: int
    unknown_values: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, state: _Optional[str] = ..., worst_shard: _Optional[int] = ..., unhealthy_shard_count: _Optional[int] = ..., unwritable_shard_count: _Optional[int] = ..., unreadable_shard_count: _Optional[int] = ..., live_row_count: _Optional[int] = ..., staleness_seconds: _Optional[float] = ..., stalest_shard: _Optional[int] = ..., checkpoint_age_seconds: _Optional[float] = ..., oldest_checkpoint_shard: _Optional[int] = ..., unknown_values: _Optional[_Iterable[str]] = ...) -> None: ...

class ShardMap(_message.Message):
    __slots__ = ("states", "staleness_seconds", "checkpoint_age_seconds")
    STATES_FIELD_NUMBER: _ClassVar[int]
    STALENESS_SECONDS_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_AGE_SECONDS_FIELD_NUMBER: _ClassVar[int]
    states: _containers.RepeatedScalarFieldContainer[int]
    staleness_seconds: _containers.RepeatedScalarFieldContainer[float]
    checkpoint_age_seconds: _containers.RepeatedScalarFieldContainer[float]
    def __init__(self, states: _Optional[_Iterable[int]] = ..., staleness_seconds: _Optional[_Iterable[float]] = ..., checkpoint_age_seconds: _Optional[_Iterable[float]] = ...) -> None: ...

class ShardDetail(_message.Message):
    __slots__ = ("status", "state", "consequences", "replicas")
    STATUS_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    CONSEQUENCES_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    status: ShardStatus
    state: str
    consequences: _containers.RepeatedScalarFieldContainer[str]
    replicas: _containers.RepeatedCompositeFieldContainer[ShardReplica]
    def __init__(self, status: _Optional[_Union[ShardStatus, _Mapping]] = ..., state: _Optional[str] = ..., consequences: _Optional[_Iterable[str]] = ..., replicas: _Optional[_Iterable[_Union[ShardReplica, _Mapping]]] = ...) -> None: ...

class ShardReplica(_message.Message):
    __slots__ = ("node", "role", "state", "error", "applied", "staleness_seconds")
    NODE_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    APPLIED_FIELD_NUMBER: _ClassVar[int]
    STALENESS_SECONDS_FIELD_NUMBER: _ClassVar[int]
    node: str
    role: str
    state: str
    error: str
    applied: int
    staleness_seconds: float
    def __init__(self, node: _Optional[str] = ..., role: _Optional[str] = ..., state: _Optional[str] = ..., error: _Optional[str] = ..., applied: _Optional[int] = ..., staleness_seconds: _Optional[float] = ...) -> None: ...

class ShardStatus(_message.Message):
    __slots__ = ("shard", "log_leader", "flush_node", "query_nodes", "head", "checkpoint", "lag_row_count", "fresh_replica_count", "live_row_count", "checkpoint_age_seconds", "staleness_seconds", "unknown_values")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    LOG_LEADER_FIELD_NUMBER: _ClassVar[int]
    FLUSH_NODE_FIELD_NUMBER: _ClassVar[int]
    QUERY_NODES_FIELD_NUMBER: _ClassVar[int]
    HEAD_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_FIELD_NUMBER: _ClassVar[int]
    LAG_ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    FRESH_REPLICA_COUNT_FIELD_NUMBER: _ClassVar[int]
    LIVE_ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_AGE_SECONDS_FIELD_NUMBER: _ClassVar[int]
    STALENESS_SECONDS_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_VALUES_FIELD_NUMBER: _ClassVar[int]
    shard: int
    log_leader: str
    flush_node: str
    query_nodes: _containers.RepeatedScalarFieldContainer[str]
    head: int
    checkpoint: int
    lag_row_count: int
    fresh_replica_count: int
    live_row_count: int
    checkpoint_age_seconds: float
    staleness_seconds: float
    unknown_values: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, shard: _Optional[int] = ..., log_leader: _Optional[str] = ..., flush_node: _Optional[str] = ..., query_nodes: _Optional[_Iterable[str]] = ..., head: _Optional[int] = ..., checkpoint: _Optional[int] = ..., lag_row_count: _Optional[int] = ..., fresh_replica_count: _Optional[int] = ..., live_row_count: _Optional[int] = ..., checkpoint_age_seconds: _Optional[float] = ..., staleness_seconds: _Optional[float] = ..., unknown_values: _Optional[_Iterable[str]] = ...) -> None: ...

class ErrorDetail(_message.Message):
    __slots__ = ("message", "retryable", "refused_rows", "unknown_rows", "position", "write_ticket", "is_fence_missing")
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    RETRYABLE_FIELD_NUMBER: _ClassVar[int]
    REFUSED_ROWS_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_ROWS_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    WRITE_TICKET_FIELD_NUMBER: _ClassVar[int]
    IS_FENCE_MISSING_FIELD_NUMBER: _ClassVar[int]
    message: str
    retryable: bool
    refused_rows: _containers.RepeatedScalarFieldContainer[int]
    unknown_rows: _containers.RepeatedScalarFieldContainer[int]
    position: str
    write_ticket: WriteTicket
    is_fence_missing: bool
    def __init__(self, message: _Optional[str] = ..., retryable: bool = ..., refused_rows: _Optional[_Iterable[int]] = ..., unknown_rows: _Optional[_Iterable[int]] = ..., position: _Optional[str] = ..., write_ticket: _Optional[_Union[WriteTicket, _Mapping]] = ..., is_fence_missing: bool = ...) -> None: ...
