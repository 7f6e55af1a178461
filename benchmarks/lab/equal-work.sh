#!/usr/bin/env bash
# Measures balance on a local cluster whose matchers are confined to a few processors, so that they
# are the bottleneck. Needs Linux and jq.
# Usage: benchmarks/lab/equal-work.sh DIR MATCHERS MATCHER_CPUS OTHER_CPUS [bench options], with lists of
# processors as taskset takes them. With HOLD=N the planners are frozen while the workload is loaded,
# and wake N seconds after the traffic begins. With WARM=N a small workload first runs for N
# seconds on another continent, so that the compilers are not what is measured.
set -euo pipefail

nearwatch=${NEARWATCH:-$(dirname "$0")/../../bin/nearwatch}
dir=${1:?give a folder for the data and the reports}
matchers=${2:?give the number of matchers}
matcher_cpus=${3:?give the processors for the matchers}
other_cpus=${4:?give the processors for all else}
shift 4
mkdir -p "$dir"

await() {
  until grep -qs "$2" "$3"; do
    kill -0 "$1"
    sleep 0.2
  done
}

pids() {
  jq --arg role "$1" '.nodes[] | select(.role == $role) | .pid' "$dir/data/cluster.json"
}

planners=()
taskset -c "$other_cpus" "$nearwatch" up --dir "$dir/data" --port "${PORT:-7700}" \
  --matchers "$matchers" --routers "${ROUTERS:-2}" --stores 0 >"$dir/up.txt" &
up=$!
trap 'kill -CONT "$up" "${planners[@]}"; kill "$up"; wait' EXIT
await "$up" '^ready' "$dir/up.txt"
pids matcher | xargs -n 1 taskset -a -c -p "$matcher_cpus" >/dev/null

url=$(jq -r '.gateways | join(",")' "$dir/data/cluster.json")

if [[ ${WARM:-} ]]; then
  taskset -c "$other_cpus" "$nearwatch" bench --url "$url" --faults --seed 99 \
    --south -40 --north -20 --west 120 --east 150 --subscriptions 30000 --watched 5000 \
    --post-rate 10000 --settle 0 --measure "$WARM" >"$dir/warm.txt" 2>&1
fi
if [[ ${HOLD:-} ]]; then
  mapfile -t planners < <(pids planner)
  kill -STOP "${planners[@]}"
fi
taskset -c "$other_cpus" "$nearwatch" bench --out "$dir/out" \
  --url "$url" "$@" >"$dir/bench.txt" 2>&1 &
bench=$!
if [[ ${HOLD:-} ]]; then
  await "$bench" '^traffic begins' "$dir/bench.txt"
  sleep "$HOLD"
  kill -CONT "${planners[@]}"
fi
status=0
wait "$bench" || status=$?

echo "second, balance by CPU time and by counted work, mean cores, model error"
jq -r '.cluster.windows[] | [.second, .balance_by_cpu, .balance_by_work, .matcher_cpu_use, .model_error]
  | map(. * 100 | round / 100) | @tsv' "$dir/out/figures.json"
tail -n 8 "$dir/bench.txt"
exit "$status"
