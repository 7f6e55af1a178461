# shellcheck shell=bash
# A fresh cluster with keys on loopback, for scripts that start each node on processors of their
# choice. Source it. NEARWATCH names the launcher of another build for the nodes, and PORT the first
# of 1,000 ports (7700). With PLAIN=1 it has no keys, and so no TLS.

client=$(dirname "${BASH_SOURCE[0]}")/nearwatch
declare -A pids

# Usage: describe_cluster DIR GATEWAYS ROUTERS MATCHERS [STORES PLANNERS LOGS]. Makes the folder, with keys
# and a cluster file, and exports what a client needs. The last three are 0, 1 and 3 unless given.
describe_cluster() {
  cluster_dir=$1
  mkdir "$cluster_dir"
  local scheme=http
  keys=()
  if [[ ! ${PLAIN:-} ]]; then
    scheme=https keys=(--keys "$cluster_dir/keys")
    "$client" keys "$cluster_dir/keys" >/dev/null
    NEARWATCH_TOKEN=$(head -1 "$cluster_dir/keys/operate.tokens")
    export NEARWATCH_TOKEN NEARWATCH_CA=$cluster_dir/keys/ca.crt
  fi
  jq -n --argjson port "${PORT:-7700}" --argjson gateways "$2" --argjson routers "$3" --argjson matchers "$4" \
    --argjson stores "${5:-0}" --argjson planners "${6:-1}" --argjson logs "${7:-3}" '
    def nodes($role; $count; $first; $step): range($count) as $n
      | {name: "\($role)-\($n + 1)", role: $role, address: "127.0.0.1:\($port + $first + $n * $step)"}
        + if $role == "gateway" then {http_port: ($port + $n)} else {} end;
    {nodes: [nodes("log"; $logs; 100; 20), nodes("planner"; $planners; 290; 1), nodes("gateway"; $gateways; 200; 1),
      nodes("router"; $routers; 300; 1), nodes("matcher"; $matchers; 400; 1), nodes("store"; $stores; 900; 1)]}' \
    >"$cluster_dir/cluster.json"
  NEARWATCH_URL=$(jq -r --arg scheme $scheme '[.nodes[].http_port | values | "\($scheme)://127.0.0.1:\(.)"] | join(",")' "$cluster_dir/cluster.json")
  export NEARWATCH_URL
}

node_names() { jq -r '.nodes[].name' "$cluster_dir/cluster.json"; }

# Usage: start_node NAME CPUS. Leaves its process id in pids[NAME].
start_node() {
  taskset -c "$2" "${NEARWATCH:-$client}" node --cluster "$cluster_dir/cluster.json" --name "$1" \
    "${keys[@]}" --dir "$cluster_dir/$1" >>"$cluster_dir/$1.log" 2>&1 &
  # shellcheck disable=SC2034 # The caller reads it.
  pids[$1]=$!
}

# Usage: await_cluster SECONDS. On few cores, `status` gives up before a gateway listens.
await_cluster() {
  local deadline=$((SECONDS + $1))
  until timeout $((deadline > SECONDS ? deadline - SECONDS : 1)) "$client" status --wait >"$cluster_dir/status.txt"; do
    ((SECONDS < deadline)) || return 1
    sleep 1
  done
}
