#!/bin/bash
# Runs the scenario mix against a loopback cluster with TLS and tokens, and prints the report as JSON.
# It uses a token of the cluster, with every restriction that mix allows, unless TOKEN_KIND is "file".
#
# usage: [TOKEN_KIND=file] benchmarks/tokens.sh BINARY SITE_COUNT RATE [BENCH_FLAG...]
set -euo pipefail
binary=$(realpath "$1") site_count=$2 rate=$3 base_port=${BASE_PORT:-22000}
shift 3
directory=$(mktemp -d) pids=()
trap 'kill -INT "${pids[@]}" 2>/dev/null; wait; rm -rf "$directory"' EXIT
cd "$directory"
{
	printf 'cluster-id = "tokens"\nround-trips = "10ms-80ms"\nemulate-round-trips = true\nlog-level = "error"\n'
	printf 'client-port = %d\npeer-port = %d\n' "$base_port" $((base_port + 500))
	for number in $(seq "$site_count"); do printf '[[sites]]\nname = "site-%02d"\nhosts = ["127.0.0.1"]\n' "$number"; done
} >topology.toml
"$binary" init topology.toml --deployment-dir deployment >/dev/null
"$binary" token issue file --rights application,operator --deployment-dir deployment >/dev/null
for config in deployment/nodes/*/node.toml; do
	GOMAXPROCS=2 "$binary" node --config "$config" 2>>nodes.log &
	pids+=($!)
done
url=https://127.0.0.1:$base_port
export FENCETX_CA_FILE=deployment/ca.pem FENCETX_TOKEN_FILE=deployment/tokens/file.token
"$binary" bootstrap --url "$url" >/dev/null
for _ in $(seq 60); do "$binary" status --check --url "$url" >/dev/null 2>&1 && break || sleep 1; done
if [[ ${TOKEN_KIND:-} != file ]]; then
	"$binary" token issue partner --url "$url" --rights application,operator --attribute tenant=carrier-b --expires-in 1d \
		--rate-limit 1000000 --allow 'freight.*,fencetx.*,/*' >cluster.token
	FENCETX_TOKEN_FILE=cluster.token
fi
"$binary" bench --url "$url" --scenario mix --rate "$rate" --duration 20s --warm-up 5s --seed 1 --records-per-site 10000 --json "$@"
