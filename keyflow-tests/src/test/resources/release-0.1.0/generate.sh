#!/usr/bin/env bash
# Writes release-VERSION/COMMIT/cluster.zip with a distribution of that release. See README.md.
# Usage: generate.sh DISTRIBUTION COMMIT BASE_PORT
set -euo pipefail
distribution=$(realpath "$1") commit=$2 port=$3 output=$(realpath "$(dirname "$0")")
jdk=$(dirname "$("$distribution/bin/find-java")")
version=${distribution##*/keyflow-}
directory=/tmp/keyflow-fixture
start_millis=1767225600000 # 2026-01-01T00:00:00Z

run_keyflow() { "$distribution/bin/keyflow" "$@" --dir "$directory"; }

wait_for_status() {
  until curl -sf "http://127.0.0.1:$((port + 1))/v1/status" | jq -e "$1" >/dev/null; do sleep 0.2; done
}

# Produces the IDs from $1 to $2 and one malformed record, and waits for their checkpoint.
produce_events() {
  for id in $(seq "$1" "$2"); do
    echo "{\"key\":\"$((id % 50))\",\"id\":$id,\"time\":$((start_millis + id))}"
  done | cat - <(echo "{\"malformed\":$1}") | run_keyflow produce
  sleep 5
}

append_lines() { for id in $(seq "$1" "$2"); do echo "$((id % 50)),$id,$start_millis"; done >>lines.csv; }

mkdir "$directory" && cd "$directory"
trap 'run_keyflow local stop; rm -rf "$directory"' EXIT
"$jdk/javac" -cp "$distribution/lib/*" -d classes "$output/ReleasedJob.java"
"$jdk/jar" cf job.jar -C classes .
mkdir client && cp "$distribution"/lib/keyflow-{client,routing}-"$version".jar client
[ "$version" = 0.1.0 ] || cp "$distribution/lib/keyflow-codec-$version.jar" client
append_lines 2000 2009
run_keyflow local start --base-port "$port" --coordinators 1 --workers 2 --partitions 2 \
  --job-jar job.jar --job-class ReleasedJob --set checkpoint.interval=2s

produce_events 0 999
run_keyflow savepoint "file://$directory/savepoint"
produce_events 1000 1049
wait_for_status '.unpublished_record_count == 0'
touch sink-outage
append_lines 2010 2019
produce_events 1050 1099
produce_events 1100 1149
# In 4909ef5, one sink's outage stops all output.
wait_for_status ".unpublished_record_count == $([ "$commit" = 4909ef5 ] && echo 222 || echo 110)"
run_keyflow local stop

# Kafka rebuilds its indexes, and lock files name the host.
find kafka coordinator-0 \( -name '*.index' -o -name '*.timeindex' -o -name '*.lock' \) -delete
"$jdk/jar" cMf "$output/../release-$version/$commit/cluster.zip" job.jar client lines.csv archive savepoint checkpoints coordinator-0/raft kafka
