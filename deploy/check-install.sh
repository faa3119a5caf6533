#!/usr/bin/env bash
# Installs veclog outside the checkout, from a built package and from the committed HEAD by git URL, and
# runs a short checked workload with each binary.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

run_workload() {
  "$1" --version
  "$1" bench peak --duration 3s --rows-per-s 1000 --shard-count 8
}

make -C "$repository" dist DIST_DIR="$work_directory/dist" PLATFORMS="$(go env GOOS)-$(go env GOARCH)"
mkdir package
tar -xzf dist/*.tar.gz -C package --strip-components 1
run_workload package/veclog

git clone --quiet "file://$repository" source
make -C source install PREFIX="$work_directory/prefix"
rm -rf source
run_workload prefix/bin/veclog
