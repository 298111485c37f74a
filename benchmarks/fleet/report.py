#!/usr/bin/env python3
"""Merges and checks one run, and adds the machines' CPU and memory in the steady state. Other options go to `bench merge`."""
import argparse
import json
import os
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

ROLE_PREFIXES = {"workers": "worker", "coordinator": "coordinator", "kafka": "kafka", "store": "store", "load": "generator"}
SUMMED_FIELDS = ("cpu_cores", "machine_cpu_cores", "stolen_cpu_cores", "resident_bytes", "written_disk_bytes")


def read_json_lines(file):
    """Omits a last line that was being written when the file was copied."""
    return [json.loads(line) for line in file.read_text().split("\n")[:-1]]


def list_fault_arguments(cuts, event_files):
    """A fault's interval ends when the next new worker process joins, or else at the next fault."""
    joins = [json.loads(line) for file in event_files for line in file.read_text().split("\n")[:-1] if '"worker_joined"' in line]
    # A worker joins each leader, so only its first join counts.
    first_join_times_ms = {}
    for join in sorted(joins, key=lambda join: join["time_ms"]):
        first_join_times_ms.setdefault(join["incarnation"], join["time_ms"])
    arguments = []
    for cut in cuts:
        arguments.append(f"--fault-at={cut['time_ms']}={cut['label']}")
        if repair_ms := next((time_ms for time_ms in first_join_times_ms.values() if time_ms > cut["time_ms"]), None):
            arguments.append(f"--fault-at={repair_ms}=repair")
    return arguments


def summarize_usage(usage_files, start_ms, end_ms):
    usage = defaultdict(float)
    for file in usage_files:
        if samples := [sample for sample in read_json_lines(file) if start_ms <= sample["time_ms"] < end_ms]:
            prefix = ROLE_PREFIXES[samples[0]["role"]]
            for field in SUMMED_FIELDS:
                usage[f"{prefix}_{field}"] += statistics.mean(sample[field] for sample in samples)
            name = f"{prefix}_max_process_resident_bytes"
            usage[name] = max(usage[name], *(sample["max_process_resident_bytes"] for sample in samples))
    return {name: round(value) if name.endswith("bytes") else round(value, 2) for name, value in sorted(usage.items())}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has a copy of each machine's LOG_DIRECTORY")
    parser.add_argument("run_name", help="the RUN_NAME of the load; the result is DIRECTORY/RUN_NAME.json")
    options, merge_arguments = parser.parse_known_args()
    record_files = sorted(options.directory.glob(f"*/{options.run_name}.json"))
    if not record_files:
        parser.error(f"no subdirectory of directory={options.directory} has {options.run_name}.json")
    measured = json.loads(record_files[0].read_text())["load"]["measured"]
    cuts = [cut for file in options.directory.glob("*/cuts.jsonl") for cut in read_json_lines(file)
            if measured["start_millis"] <= cut["return_time_ms"] < measured["end_millis"]]
    cuts.sort(key=lambda cut: cut["return_time_ms"])
    for cut in cuts:
        print("cut:", *(f"{name}={value}" for name, value in cut.items() if isinstance(value, (str, int))), flush=True)
    if any("error" in cut for cut in cuts):
        return "The time of a cut is unknown. Remove its line from cuts.jsonl, and give it with --fault-at."
    event_files = sorted(options.directory.glob("*/*/events.jsonl*"))
    result_file = options.directory / f"{options.run_name}.json"
    result_file.unlink(missing_ok=True)
    exit_code = subprocess.call([Path(os.environ["KEYFLOW_HOME"], "bin/keyflow"), "bench", "merge", *record_files,
                                 *(f"--events={file}" for file in event_files), *list_fault_arguments(cuts, event_files),
                                 "--json", result_file, *merge_arguments])
    if result_file.exists():
        result = json.loads(result_file.read_text())
        start_ms = result["steady_start_ms"]
        usage = summarize_usage(options.directory.glob("*/usage.log"), start_ms, start_ms + 1000 * result["steady_seconds"])
        print(*(f"{name}={value}" for name, value in usage.items()))
        result_file.write_text(json.dumps(result | usage | {"cuts": cuts}, indent=2) + "\n")
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
