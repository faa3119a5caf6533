"""Runs VectorDBBench's search or streaming case on the output of write_dataset.py, and prints its metrics as JSON."""

import argparse
import dataclasses
import json
from pathlib import Path

import pyarrow.parquet
from vectordb_bench.backend.cases import CaseType
from vectordb_bench.backend.clients import DB
from vectordb_bench.backend.clients.api import EmptyDBCaseConfig
from vectordb_bench.backend.data_source import DatasetSource
from vectordb_bench.backend.task_runner import CaseRunner, RunningStatus
from vectordb_bench.models import CaseConfig, ConcurrencySearchConfig, TaskConfig

from qdrant_database import QdrantDatabase
from veclog_database import VeclogDatabase

TIMEOUT_SECONDS = 3600


class ExternalClientRunner(CaseRunner):
    """Runs a case on the client in its db field. VectorDBBench's closed list of clients is not used."""

    def init_db(self, drop_old: bool = True) -> None:
        pass


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", choices=["veclog", "qdrant"])
    parser.add_argument("dataset_directory", type=Path)
    parser.add_argument("addresses", nargs="+", help="veclog's gRPC host:port or Qdrant's REST URL, for each node")
    parser.add_argument("--effort", type=float, required=True, help="veclog's target_recall or Qdrant's hnsw_ef")
    parser.add_argument("--rows-per-s", type=int, help="run the streaming case at this rate")
    parser.add_argument("--concurrencies", type=int, nargs="+", default=[8, 24], help="searching processes")
    parser.add_argument("--duration", type=int, default=10, help="seconds at each concurrency")
    parser.add_argument("--qdrant-settings", type=json.loads, default={}, help="as in tools/compare")
    parser.add_argument("--qdrant-oversampling", type=float, default=2)
    return parser.parse_args()


def build_case_config(arguments: argparse.Namespace, row_count: int, dimension: int) -> CaseConfig:
    directory = str(arguments.dataset_directory.resolve())
    dataset = {"dir": directory, "size": row_count, "dim": dimension, "metric_type": "COSINE"}
    if arguments.rows_per_s:
        case_type = CaseType.StreamingCustomDataset
        case = {
            "insert_rate": arguments.rows_per_s,
            "concurrencies": arguments.concurrencies,
            "read_dur_after_write": arguments.duration,
        }
    else:
        case_type = CaseType.PerformanceCustomDataset
        case = {"name": "search", "load_timeout": TIMEOUT_SECONDS, "optimize_timeout": TIMEOUT_SECONDS}
    return CaseConfig(
        case_id=case_type,
        custom_case={"description": "", "dataset_config": dataset, **case},
        k=10,
        concurrency_search_config=ConcurrencySearchConfig(
            num_concurrency=arguments.concurrencies, concurrency_duration=arguments.duration
        ),
    )


def main() -> None:
    arguments = parse_arguments()
    row_count = pyarrow.parquet.read_metadata(arguments.dataset_directory / "train.parquet").num_rows
    dimension = len(pyarrow.parquet.read_table(arguments.dataset_directory / "test.parquet")["emb"][0])
    case_config = build_case_config(arguments, row_count, dimension)
    task = TaskConfig(
        db=DB.Test, db_config=DB.Test.config_cls(), db_case_config=EmptyDBCaseConfig(), case_config=case_config
    )
    runner = ExternalClientRunner(
        run_id="veclog", config=task, ca=case_config.case, status=RunningStatus.PENDING, dataset_source=DatasetSource.S3
    )
    if arguments.system == "veclog":
        runner.db = VeclogDatabase(arguments.addresses, dimension, arguments.effort)
    else:
        runner.db = QdrantDatabase(
            arguments.addresses,
            dimension,
            int(arguments.effort),
            arguments.qdrant_oversampling,
            arguments.qdrant_settings,
        )
    print(json.dumps(dataclasses.asdict(runner.run()), default=float))


if __name__ == "__main__":
    main()
