#!/usr/bin/env bash
# Deploys a cluster to a list of hosts, runs scenarios, and collects reports and logs. See docs/reference/benchmarks.md.
set -euo pipefail

print_usage() {
	cat >&2 <<END
usage: cluster.sh COMMAND BUNDLE ...
On this machine only. HOST is a name, or an index from 0 into the servers and then the generators:
  prepare BUNDLE SERVERS_FILE GENERATORS_FILE  write the directory BUNDLE, which every host needs
  start   BUNDLE HOST                          start the host's nodes, in the background
  run     BUNDLE HOST NAME [BENCH_FLAG...]     do the host's part of one run
  stop    BUNDLE HOST                          kill the host's nodes
  gather  BUNDLE HOST OUTPUT_DIRECTORY         copy the host's reports and logs
  clean   BUNDLE HOST                          stop, and delete the host's data, reports and logs
On all hosts, through REMOTE_SHELL:
  all     BUNDLE OUTPUT_DIRECTORY 'NAME [BENCH_FLAG...]'...
Variables of prepare, with their defaults:
  BINARY                the fencetx binary (built from the checkout)
  WORK_DIRECTORY        absolute path of the data and logs on each host (/var/tmp/fencetx-benchmark)
  SITES                 number of sites (one for each server, at most 40)
  NODES_PER_HOST        nodes on each server (1)
  GROUPS_PER_HOST       shards for each server (1)
  TUNING                lines of the nodes' tuning table
  EMULATE_ROUND_TRIPS   false if the sites are really apart (true)
  LISTEN_HOST, CLIENT_PORT, PEER_PORT, PRIMARY_PORT  (0.0.0.0, 7400, 11400, 7000)
The command all reads REMOTE_SHELL (ssh), and run reads JOIN_TIMEOUT (3m).
END
	exit 2
}

exit_with_error() {
	echo "cluster.sh: $*" >&2
	exit 1
}

load_hosts() {
	mapfile -t servers <"$bundle/servers"
	mapfile -t generators <"$bundle/generators"
	hosts=("${servers[@]}" "${generators[@]}")
}

load_bundle() {
	[[ -f $bundle/settings ]] || exit_with_error "$bundle is not the output of prepare"
	# shellcheck source=/dev/null
	source "$bundle/settings"
	load_hosts
}

# Sets host_index, host_directory and node_names, which is empty on a generator.
select_host() {
	for host_index in "${!hosts[@]}" ""; do
		[[ -n $host_index ]] || exit_with_error "host $1 is neither a listed name nor an index below ${#hosts[@]}"
		if [[ $1 == "$host_index" || $1 == "${hosts[host_index]}" ]]; then break; fi
	done
	host_directory=$work_directory/host-$host_index
	mkdir -p "$host_directory/output"
	node_names=()
	for ((node = 1; node <= nodes_per_host && host_index < ${#servers[@]}; node++)); do
		node_names+=("$(printf 'site-%02d-node-%d' $((host_index / hosts_per_site + 1)) $((host_index % hosts_per_site * nodes_per_host + node)))")
	done
}

print_topology() {
	cat <<END
cluster-id = "benchmark"
data-dir = "$work_directory/data"
listen-host = "$listen_host"
client-port = $client_port
peer-port = ${PEER_PORT:-11400}
round-trips = "10ms-80ms"
emulate-round-trips = ${EMULATE_ROUND_TRIPS:-true}
enable-fault-injection = true
END
	local group_count=$((hosts_per_site * ${GROUPS_PER_HOST:-1}))
	for ((site = 0; site < site_count; site++)); do
		printf -v name 'site-%02d' $((site + 1))
		printf '\n[[sites]]\nname = "%s"\nshards = %d\nhosts = [' "$name" "$group_count"
		for host in "${servers[@]:site*hosts_per_site:hosts_per_site}"; do
			for ((node = 0; node < nodes_per_host; node++)); do printf '"%s", ' "$host"; done
		done
		echo ']'
	done
	printf '\n[tuning]\n%s\n' "${TUNING:-}"
}

prepare_bundle() {
	[[ -z $(ls -A "$bundle") ]] || exit_with_error "directory $bundle is not empty"
	grep . "$1" >"$bundle/servers" || exit_with_error "$1 lists no server"
	grep . "$2" >"$bundle/generators" || exit_with_error "$2 lists no generator"
	load_hosts
	site_count=${SITES:-$((${#servers[@]} < 40 ? ${#servers[@]} : 40))}
	((${#servers[@]} % site_count == 0)) || exit_with_error "server count ${#servers[@]} is not a multiple of SITES=$site_count"
	hosts_per_site=$((${#servers[@]} / site_count)) nodes_per_host=${NODES_PER_HOST:-1}
	work_directory=${WORK_DIRECTORY:-/var/tmp/fencetx-benchmark} listen_host=${LISTEN_HOST:-0.0.0.0}
	client_port=${CLIENT_PORT:-7400} primary_port=${PRIMARY_PORT:-7000}
	if [[ -n ${BINARY:-} ]]; then
		cp "$BINARY" "$bundle/fencetx"
	else
		CGO_ENABLED=0 go build -C "$(dirname "$0")/.." -o "$bundle/fencetx" ./cmd/fencetx
	fi
	cp "$0" "$bundle/cluster.sh"
	print_topology >"$bundle/topology.toml"
	"$bundle/fencetx" init "$bundle/topology.toml" --deployment-dir "$bundle/deployment" >/dev/null
	"$bundle/fencetx" token issue bench --rights application,operator --deployment-dir "$bundle/deployment" >/dev/null
	rm "$bundle/deployment/ca-key.pem"
	for variable in hosts_per_site nodes_per_host work_directory listen_host client_port primary_port; do
		printf '%s=%q\n' "$variable" "${!variable}"
	done >"$bundle/settings"
}

# Prints the ID of the process that start created for the named node, and fails if that has ended.
find_process() {
	[[ -f $host_directory/$1.pid && $(ps -ww -o args= -p "$(<"$host_directory/$1.pid")") == *"/nodes/$1/node.toml" ]] && cat "$host_directory/$1.pid"
}

start_nodes() {
	for name in "${node_names[@]}"; do
		if find_process "$name" >/dev/null; then continue; fi
		local node_command=("$bundle/fencetx" node --config "$bundle/deployment/nodes/$name/node.toml")
		"${node_command[@]}" --validate >/dev/null
		nohup "${node_command[@]}" </dev/null >>"$host_directory/output/$name.log" 2>&1 &
		echo $! >"$host_directory/$name.pid"
	done
}

stop_nodes() {
	for name in "${node_names[@]}"; do
		while process_id=$(find_process "$name") && kill -KILL "$process_id"; do sleep 0.1; done
	done
}

# The first generator host runs the primary. With several, each also runs a process that sends a share of the traffic,
# unless the run writes a history, which needs the clock of one process.
run_scenario() {
	local output=$host_directory/output/$1 bench_flags=("${@:2}") exit_code=0 generator_id=""
	local credentials=(--ca-file "$bundle/deployment/ca.pem" --token-file "$bundle/deployment/tokens/bench.token")
	local url=https://${servers[0]}:$client_port
	((host_index >= ${#servers[@]})) || return 0
	if ((${#generators[@]} > 1)) && [[ ! " ${bench_flags[*]} " =~ \ (--history|--scenario[\ =]faults\ ) ]]; then
		bench_flags+=(--generators "${#generators[@]}" --listen "$listen_host:$primary_port")
		"$bundle/fencetx" bench "${credentials[@]}" --join "${generators[0]}:$primary_port" --join-timeout "${JOIN_TIMEOUT:-3m}" \
			>"$output.generator-$host_index.log" 2>&1 &
		generator_id=$!
	fi
	if ((host_index == ${#servers[@]})); then
		"$bundle/fencetx" bootstrap --url "$url" "${credentials[@]}" --timeout 3m >/dev/null
		SECONDS=0
		until "$bundle/fencetx" status --check --url "$url" "${credentials[@]}" >"$output.status.txt" 2>&1 || ((SECONDS > 60)); do sleep 0.5; done
		"$bundle/fencetx" bench --url "$url" "${credentials[@]}" --report "$output.json" "${bench_flags[@]}" 2>"$output.log" |
			tee "$output.txt" || exit_code=$?
	fi
	if ((exit_code != 0)); then
		tail -n 5 "$output.log" >&2
		[[ -z $generator_id ]] || kill "$generator_id" 2>/dev/null || true
	elif [[ -n $generator_id ]] && ! wait "$generator_id"; then
		exit_with_error "the generator failed: $(tail -n 1 "$output.generator-$host_index.log")"
	fi
	return "$exit_code"
}

gather_output() {
	mkdir -p "$1"
	cp -R "$host_directory/output/." "$1"
}

clean_host() {
	stop_nodes
	for name in "${node_names[@]}"; do rm -rf "$work_directory/data/$name"; done
	rm -rf "$host_directory"
}

# Runs a command on the host with the given index.
run_remotely() {
	${REMOTE_SHELL:-ssh} "${hosts[$1]}" "$(printf '%q ' "${@:2}")"
}

upload_bundle() {
	run_remotely "$1" mkdir -p "$work_directory/bundle-$1" </dev/null
	tar -C "$bundle" -c . | run_remotely "$1" tar -C "$work_directory/bundle-$1" -x
}

run_remote_step() {
	run_remotely "$1" "$work_directory/bundle-$1/cluster.sh" "$2" "$work_directory/bundle-$1" "$1" "${@:3}" </dev/null
}

download_output() {
	run_remotely "$1" tar -C "$work_directory/host-$1/output" -c . </dev/null | tar -C "$2" -x
}

# Calls the named function for all hosts in parallel, with the host's index before the other arguments.
visit_hosts() {
	local process_ids=() exit_code=0
	for index in "${!hosts[@]}"; do
		"$1" "$index" "${@:2}" &
		process_ids+=($!)
	done
	for process_id in "${process_ids[@]}"; do wait "$process_id" || exit_code=$?; done
	return "$exit_code"
}

# Gives each run an empty cluster, and its own subdirectory of the output directory.
run_all() {
	local output_directory=$1 exit_code=0 words
	visit_hosts upload_bundle
	trap 'visit_hosts run_remote_step stop' EXIT
	for description in "${@:2}"; do
		read -ra words <<<"$description"
		visit_hosts run_remote_step clean
		visit_hosts run_remote_step start
		visit_hosts run_remote_step run "${words[@]}" || exit_code=$?
		visit_hosts run_remote_step stop
		mkdir -p "$output_directory/${words[0]}"
		visit_hosts download_output "$output_directory/${words[0]}"
	done
	return "$exit_code"
}

(($# >= 3)) || print_usage
case $1 in
prepare | gather) (($# == 4)) || print_usage ;;
run | all) (($# >= 4)) || print_usage ;;
start | stop | clean) (($# == 3)) || print_usage ;;
*) print_usage ;;
esac
[[ $1 != prepare ]] || mkdir -p "$2"
bundle=$(cd "$2" && pwd)
[[ $1 == prepare ]] || load_bundle
[[ $1 == prepare || $1 == all ]] || select_host "$3"
case $1 in
prepare) prepare_bundle "$3" "$4" ;;
start) start_nodes ;;
run) run_scenario "${@:4}" ;;
stop) stop_nodes ;;
gather) gather_output "$4" ;;
clean) clean_host ;;
all) run_all "${@:3}" ;;
esac
