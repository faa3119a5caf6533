"""The package installs outside the checkout. Its dependencies come from the running environment."""

import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
from conftest import REPOSITORY, Cluster

from veclog import veclog_pb2

PROJECT = REPOSITORY / "clients" / "python"


def install_and_run_example(cluster: Cluster, requirement: str | Path, directory: Path) -> None:
    target = directory / "site-packages"
    offline_flags = ["--no-index", "--no-deps", "--no-build-isolation", "--disable-pip-version-check"]
    subprocess.run(
        [sys.executable, "-m", "pip", "install", *offline_flags, "--target", target, requirement], check=True
    )
    assert (target / "veclog" / "py.typed").exists()
    command = [sys.executable, str(PROJECT / "examples" / "marketplace.py"), "--address", cluster.addresses[0]]
    subprocess.run(command, cwd=directory, env={**os.environ, "PYTHONPATH": str(target)}, check=True)


def test_install_from_wheel(cluster: Cluster, tmp_path: Path) -> None:
    subprocess.run([sys.executable, "-m", "build", "--no-isolation", "--outdir", tmp_path, PROJECT], check=True)
    install_and_run_example(cluster, next(tmp_path.glob("*.whl")), tmp_path)


@pytest.mark.skipif(not (REPOSITORY / ".git").exists(), reason="the source tree is not a git repository")
def test_install_from_git_url(cluster: Cluster, tmp_path: Path) -> None:
    install_and_run_example(cluster, f"git+{REPOSITORY.as_uri()}#subdirectory=clients/python", tmp_path)


def test_protobuf_lower_bound_can_import_generated_code() -> None:
    version = re.search(r"Protobuf Python Version: (\S+)", Path(veclog_pb2.__file__).read_text())
    dependencies = tomllib.loads((PROJECT / "pyproject.toml").read_text())["project"]["dependencies"]
    assert version and f"protobuf>={version[1]}" in dependencies
