#!/bin/sh
# Measures two commits beside libtorrent, adds the runs to benchmarks/runs.csv
# and redraws docs/design/benchmarks.md. Further arguments go to `kettle-lab bench run`.
#
#   sudo benchmarks/run.sh 1e4ae05 HEAD                 # every row: about two hours
#   sudo benchmarks/run.sh 1e4ae05 HEAD cold-60 sweep   # one row and one group
set -eu
[ $# -ge 2 ] || { echo "usage: $0 BASELINE COMMIT [ROW|GROUP|FLAG]..." >&2; exit 2; }
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
export CGO_ENABLED=0

# build prints COMMIT=BINARY.
build() {
	commit=$(git rev-parse --short "$1^{commit}")
	mkdir -p "$work/$commit"
	git archive "$commit" | tar -x -C "$work/$commit"
	go -C "$work/$commit" build -trimpath -o kettle ./cmd/kettle
	echo "$commit=$work/$commit/kettle"
}

baseline=$(build "$1")
kettle=$(build "$2")
shift 2
go build -o "$work/lab" ./cmd/kettle-lab
"$work/lab" bench run --baseline "$baseline" --kettle "$kettle" --others libtorrent "$@" | tee -a benchmarks/runs.csv
"$work/lab" bench publish
