#!/usr/bin/env bash
# Builds the program of an earlier release from this repository's history, for the tests of upgrades.
#
#     tools/build_release.sh 0.4.0 [JOBS]     leaves build-0.4.0/patchcensus
set -euo pipefail
cd "$(dirname "$0")/.."

declare -A commits=([0.4.0]=66371d16)
commit=${commits[$1]}
folder=build-$1
[[ -x $folder/patchcensus ]] && exit 0
if ! git cat-file -e "$commit" 2>/dev/null; then
  echo "This checkout lacks the commit $commit, so the tests that need $1 are skipped." >&2
  exit 0
fi

mkdir -p "$folder/source"
git archive "$commit" | tar --extract --directory "$folder/source"
cmake -S "$folder/source" --preset release -DBUILD_TESTING=OFF --log-level=ERROR >/dev/null
cmake --build "$folder/source/build" --parallel "${2:-$(nproc)}" --target patchcensus
mv "$folder/source/build/patchcensus" "$folder/"
rm -rf "$folder/source"
