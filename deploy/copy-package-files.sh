#!/usr/bin/env bash
# Copies all of a package but its binary into the directory $1. Run it from the repository root.
set -euo pipefail
mkdir -p "$1"
tar -cf - README.md CHANGELOG.md docs deploy api/veclogv1/*.proto api/veclogv1/*.json clients/python/examples/*.py | tar -xf - -C "$1"

# A link to a file that only the repository has becomes plain text.
find "$1" -name '*.md' -exec perl -MFile::Basename -pi -e \
  's{\[([^][]+)\]\(([^):#\s]+)(#[^)]*)?\)}{my ($link, $text, $path) = ($&, $1, $2); -e dirname($ARGV) . "/$path" ? $link : $text}ge' {} +
