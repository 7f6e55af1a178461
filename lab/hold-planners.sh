#!/usr/bin/env bash
# Freezes the planners of a local cluster while a workload is loaded into one corner of the map, so
# that one group has it all, and wakes them 10 s after the traffic begins.
# Usage: lab/hold-planners.sh DIR [bench options]. DIR/out/figures.json has the balance over time.
set -euo pipefail

nearwatch=$(dirname "$0")/../bin/nearwatch
dir=${1:?give a folder for the data and the reports}
shift
mkdir -p "$dir"

await() {
  until grep -qs "$2" "$3"; do
    kill -0 "$1"
    sleep 0.2
  done
}

planners=()
"$nearwatch" up --dir "$dir/data" --port "${PORT:-7700}" --matchers 24 --routers 3 >"$dir/up.txt" &
up=$!
trap 'kill -CONT "$up" "${planners[@]}"; kill "$up"; wait' EXIT
await "$up" '^ready' "$dir/up.txt"

mapfile -t planners < <(jq '.nodes[] | select(.role == "planner") | .pid' "$dir/data/cluster.json")
kill -STOP "${planners[@]}"
"$nearwatch" bench --url "$(jq -r '.gateways | join(",")' "$dir/data/cluster.json")" --faults \
  --out "$dir/out" --south 41 --north 45 --west -100 --east -92 --hotspot-seconds 0 "$@" \
  >"$dir/bench.txt" 2>&1 &
bench=$!
await "$bench" '^traffic begins' "$dir/bench.txt"
sleep 10
kill -CONT "${planners[@]}"
wait "$bench"
tail -n 20 "$dir/bench.txt"
