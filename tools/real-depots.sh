#!/usr/bin/env bash
# Runs the benchmark with 30,000 real depots against a cluster of its own. It takes two generators,
# because many systems allow one process fewer open files than that. See docs/reference/bench.md.
#
#   tools/real-depots.sh [FLAGS OF UP]
#
# SECONDS_MEASURED (30) is how long to measure. With KILL=1, node-1 is killed 5 s into that time.
# With REAL=0 it is the ordinary run, in the same two shards, to compare with.
set -euo pipefail
turntable=${TURNTABLE:-bin/turntable}
dir=$(mktemp -d)
"$turntable" up --dir "$dir" --base-port 0 --tls="${REAL:-1}" "$@" >&2 &
up=$!
trap 'kill $up; wait $up || true; rm -rf "$dir"' EXIT
until [ -f "$dir/cluster.json" ]; do kill -0 $up; sleep 0.2; done

lead=${LEAD:-20} warmup=10 shards=()
start=$(($(date +%s) + lead))
for shard in 1 2; do
	"$turntable" bench --cluster "$dir" --real-depots="${REAL:-1}" --shard $shard/2 --outside-faults="${KILL:-0}" --probes= \
		--start-at "$(date -u -d @$start +%FT%TZ)" --warmup ${warmup}s --duration "${SECONDS_MEASURED:-30}s" --json "$dir/$shard.json" >/dev/null &
	shards+=($!)
done
if [ "${KILL:-0}" = 1 ]; then
	sleep $((lead + warmup + 5))
	kill -9 "$(grep -m1 -o '"pid": *[0-9]*' "$dir/cluster.json" | head -1 | tr -dc 0-9)"
fi
for shard in "${shards[@]}"; do wait "$shard" || true; done # the report says what went wrong
"$turntable" bench report "$dir/1.json" "$dir/2.json"
