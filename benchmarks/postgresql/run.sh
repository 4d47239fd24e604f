#!/usr/bin/env bash
# Starts one PostgreSQL server for each site, runs the driver with the given flags, and removes the servers.
# SITES is the number of servers (40), and POSTGRESQL_BIN the directory of initdb, pg_ctl and postgres.
# TMPDIR is the parent of the data directory, and should be on a real disk. If the script runs as root, the servers
# run as SERVER_USER (nobody), who must be able to reach both directories.
set -euo pipefail
source_directory=$(cd "$(dirname "$0")" && pwd)
site_count=${SITES:-40}

find_binary_directory() {
	local initdb_path
	# Debian keeps the server programs out of PATH.
	for initdb_path in "$(command -v initdb)" /usr/lib/postgresql/*/bin/initdb; do
		if [[ -x $initdb_path ]]; then
			dirname "$initdb_path"
			return
		fi
	done
	echo "initdb is not on PATH; set POSTGRESQL_BIN to the directory that has it" >&2
	return 1
}

run_as_server_user() {
	if ((EUID == 0)); then
		setpriv --reuid="$server_user" --regid="$(id -g "$server_user")" --clear-groups "$@"
	else
		"$@"
	fi
}

start_server() {
	local site_directory=$data_directory/site-$1
	run_as_server_user cp -R template "$site_directory"
	run_as_server_user "$binary_directory/pg_ctl" start --silent --wait -D "$site_directory" -l "$site_directory/log" -o "-k '$site_directory'" || {
		cat "$site_directory/log" >&2
		return 1
	}
}

remove_servers() {
	wait
	for pid_file in "$data_directory"/site-*/postmaster.pid; do
		if [[ -f $pid_file ]]; then
			run_as_server_user "$binary_directory/pg_ctl" stop --silent --mode=immediate -D "$(dirname "$pid_file")" &
		fi
	done
	wait
	rm -rf "$data_directory"
}

if [[ ! $site_count =~ ^[1-9][0-9]*$ ]]; then
	echo "SITES=$site_count is not a positive integer" >&2
	exit 2
fi
binary_directory=${POSTGRESQL_BIN:-$(find_binary_directory)}
binary_directory=$(cd "$binary_directory" && pwd)
# PostgreSQL refuses to run as root.
server_user=${SERVER_USER:-nobody}
data_directory=$(mktemp -d "${TMPDIR:-/tmp}/fencetx-postgresql-XXXXXX")
trap remove_servers EXIT
go build -C "$source_directory" -buildvcs=false -o "$data_directory/driver" .
if ((EUID == 0)); then
	chown "$server_user" "$data_directory"
fi
cd "$data_directory"
# The servers take their socket's name from PGPORT, and the driver reads it too.
export PGPORT=5432

echo "starting $site_count servers: $("$binary_directory/postgres" --version)" >&2
run_as_server_user "$binary_directory/initdb" -D template -U postgres -A trust --locale=C --no-sync >/dev/null
cat "$source_directory/postgresql.conf" >>template/postgresql.conf
start_pids=()
for ((site = 1; site <= site_count; site++)); do
	start_server "$site" &
	start_pids+=($!)
done
for pid in "${start_pids[@]}"; do
	wait "$pid"
done
./driver --data-dir "$data_directory" --sites "$site_count" "$@"
