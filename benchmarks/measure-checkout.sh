#!/usr/bin/env bash
# Usage: measure-checkout.sh BASKET_FILE [REPLAY_OPTION...]
# Times `replay`, `mine` and a cold query with the checkout in the working directory, which may be
# any commit since the tag `baseline`. The parts run concurrently on disjoint cores, 32 in all.
# Requires Linux.
set -euo pipefail
export LC_ALL=C.UTF-8
basket_file=${1:?BASKET_FILE is required}
base_port=${BASE_PORT:-7400}
output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT

# Runs the command $4... on core $2 at support $3. Prints the label $1, the wall time, the itemset
# count and a checksum that ignores the order of itemsets.
time_command() {
  local result_file=$output_directory/$1.ndjson TIMEFORMAT="$1 ${3/\%/%%}: %2R s"
  time taskset -c "$2" bin/bordermine "${@:4}" --min-support "$3" --format ndjson \
    >"$result_file" 2>"$result_file.log" || { tail -n 3 "$result_file.log" && return 1; }
  echo "  $(wc -l <"$result_file") itemsets, cksum $(sort "$result_file" | cksum)"
}

# Starts a cluster on the cores $1 with the options $2..., and stops it when the subshell exits.
start_cluster() {
  export BORDERMINE_CLUSTER=$output_directory/cluster-$BASHPID
  trap 'bin/bordermine cluster stop --data-dir "$BORDERMINE_CLUSTER" &>/dev/null' EXIT
  local subshell_pid=$BASHPID
  taskset -pc "$1" "$subshell_pid" >/dev/null
  bin/bordermine cluster start --data-dir "$BORDERMINE_CLUSTER" --no-count-ahead "${@:2}" >/dev/null
}

measure_replay() {
  start_cluster 0-23 --sites 16 --site-processes 4 --base-port "$base_port"
  bin/bordermine replay --scale small --duration 30 "$@" 2>&1 |
    sed '/^First answers/,/^Phase/d' | awk '!seen[$0]++' |
    grep -E '^(warm( 0|  )|cold 0.0|steady  |Checked|VIOLATION|error)|failed' | tr -s ' '
}

measure_mine() {
  time_command mine 24 0.05% mine "$basket_file"
  time_command mine 24 0.005% mine "$basket_file"
}

measure_cold_query() {
  local pid_file core=26
  BORDERMINE_JAVA_OPTS=-XX:ActiveProcessorCount=1 \
    start_cluster 26-31 --sites 1 --base-port $((base_port + 100))
  for pid_file in "$BORDERMINE_CLUSTER"/run/*.pid; do
    taskset -apc "$core" "$(<"$pid_file")" >/dev/null
    core=$((core + 2))
  done
  taskset -c 27,29,31 bin/bordermine ingest "$basket_file" --site site-000 2>&1 | tail -n 1
  time_command query 31 0.05% query --timeout-seconds 120
  time_command query 31 0.005% query --timeout-seconds 120
}

measure_replay "${@:2}" &>"$output_directory/replay.txt" &
pids=($!)
measure_mine &>"$output_directory/mine.txt" &
pids+=($!)
measure_cold_query &>"$output_directory/query.txt" &
pids+=($!)
exit_status=0
for pid in "${pids[@]}"; do wait "$pid" || exit_status=1; done
grep -hvE 'Using incubator|Cluster file:' "$output_directory"/*.txt
exit "$exit_status"
