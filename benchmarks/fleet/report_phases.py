#!/usr/bin/env python3
"""Prints Markdown tables of where the time of each machine loss went. Run report.py first."""
import argparse
import json
import statistics
from bisect import bisect_left
from collections import defaultdict
from pathlib import Path

from report import read_json_lines

PHASES = {"attempt_entered": "Has the attempt", "attempt_restored": "Has rolled back", "lease_acquired": "Has its lease",
          "attempt_caught_up": "Has caught up", "serves": "Serves"}
CORE_STATES = ("user", "kernel", "disk", "stolen", "idle")
MAX_RECOVERY_MS = 5000


class Loss:
    """Times are in ms after the cut, on the load machines' clock."""

    def __init__(self, cut, events_by_host, samples_by_host):
        self.cut, self.samples_by_host = cut, samples_by_host
        events = sorted(((self.convert_time(host, event["time_ms"]), host, event) for host, events in events_by_host.items()
                         for event in events if host != cut["host"]), key=lambda item: item[0])
        events = [item for item in events if 0 <= item[0] < MAX_RECOVERY_MS]
        self.commit_ms, _, start = next(item for item in events if item[2]["type"] == "attempt_started")
        self.times_ms, self.hosts = defaultdict(dict), {}
        for time_ms, host, event in events:
            if event["type"] in PHASES and event["attempt"] == start["attempt"] and event["node"] in start["workers"]:
                self.times_ms[event["type"]].setdefault(event["node"], time_ms)
                self.hosts[event["node"]] = host
        self.times_ms["serves"] = {worker: max(time_ms, self.times_ms["lease_acquired"].get(worker, MAX_RECOVERY_MS))
                                   for worker, time_ms in self.times_ms["attempt_caught_up"].items()}

    def convert_time(self, host, time_ms):
        return time_ms - self.cut["clock_offsets_ms"].get(host, 0) - self.cut["time_ms"]

    def list_machine_times(self, phase):
        """Returns (time, last worker) for each machine, in ascending order."""
        machines = {}
        for worker, time_ms in sorted(self.times_ms[phase].items(), key=lambda item: item[1]):
            machines[self.hosts[worker]] = time_ms, worker
        return sorted(machines.values())

    def get_quantiles(self, phase):
        machines = self.list_machine_times(phase)
        return [machines[round(share * (len(machines) - 1))][0] for share in (0.5, 0.9, 1)]

    def find_samples(self, host, start_ms, end_ms):
        """Returns the last sample before start_ms and the first from end_ms on, or None."""
        samples = self.samples_by_host.get(host, [])
        first, last = (bisect_left(samples, time_ms, key=lambda sample: self.convert_time(host, sample["time_ms"]))
                       for time_ms in (start_ms, end_ms))
        is_covered = 0 < first and last < len(samples) and samples[last]["time_ms"] - samples[first - 1]["time_ms"] < MAX_RECOVERY_MS
        return (samples[first - 1], samples[last]) if is_covered else None

    def add_usage(self, totals_ms, workers, start_ms, end_ms):
        for host in {self.hosts[worker] for worker in workers}:
            if samples := self.find_samples(host, start_ms, end_ms):
                before, after = samples
                for state in CORE_STATES:
                    totals_ms[state] += after["cores"][state] - before["cores"][state]
                for worker in workers & before["workers"].keys() & after["workers"].keys():
                    totals_ms["elapsed"] += after["time_ms"] - before["time_ms"]
                    for kind, totals in after["workers"][worker].items():
                        for index, (total, old_total) in enumerate(zip(totals, before["workers"][worker].get(kind, totals))):
                            totals_ms[kind, index] += max(0, total - old_total)


def print_table(header, rows):
    for cells in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, cells)), "|")
    print()


def format_usage(totals_ms):
    """Returns the cores' shares, and the four busiest thread kinds with their shares of running and waiting for a core."""
    core_ms = sum(totals_ms[state] for state in CORE_STATES) or 1
    kinds = sorted({key[0] for key in totals_ms if isinstance(key, tuple)}, key=lambda kind: -totals_ms[kind, 0] - totals_ms[kind, 1])
    threads = (f"{kind} {totals_ms[kind, 0] / totals_ms['elapsed']:.0%} + {totals_ms[kind, 1] / totals_ms['elapsed']:.0%}" for kind in kinds[:4])
    return [*(f"{totals_ms[state] / core_ms:.0%}" for state in CORE_STATES), ", ".join(threads)]


def print_report(losses, faults):
    print_table(["Loss", "Commit", *PHASES.values(), "`serving_seconds`"],
                [[number, loss.commit_ms, *(", ".join(map(str, loss.get_quantiles(phase))) for phase in PHASES), fault["serving_seconds"]]
                 for number, (loss, fault) in enumerate(zip(losses, faults), 1)])
    usage_header = [*(state.capitalize() for state in CORE_STATES), "A worker's threads: running + waiting for a core"]
    rows, last_rows, previous_phase = [], [], None
    for phase, label in PHASES.items():
        totals_ms = defaultdict(float)
        for number, loss in enumerate(losses, 1):
            start_ms = loss.get_quantiles(previous_phase)[0] if previous_phase else 0
            _, end_ms, last_ms = loss.get_quantiles(phase)
            loss.add_usage(totals_ms, set(loss.hosts), min(start_ms, end_ms), end_ms)
            if phase in ("attempt_entered", "attempt_restored", "serves"):
                worker, last_totals_ms = loss.list_machine_times(phase)[-1][1], defaultdict(float)
                loss.add_usage(last_totals_ms, {worker}, loss.commit_ms, last_ms)
                last_rows.append([label, number, worker, last_ms - end_ms, *format_usage(last_totals_ms)])
        quantiles = zip(*(loss.get_quantiles(phase) for loss in losses))
        rows.append([label, *(round(statistics.median(times_ms)) for times_ms in quantiles), *format_usage(totals_ms)])
        previous_phase = phase
    print_table(["Phase, median of the losses", "Half", "90%", "Last", *usage_header], rows)
    print_table(["Phase", "Loss", "Last worker", "After 90%", *usage_header], last_rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has a copy of each machine's LOG_DIRECTORY")
    parser.add_argument("run_name", help="the RUN_NAME of the load")
    options = parser.parse_args()
    result = json.loads((options.directory / f"{options.run_name}.json").read_text())
    events_by_host = defaultdict(list)
    for file in options.directory.glob("*/*/events.jsonl*"):
        events_by_host[file.parent.parent.name] += [event for event in read_json_lines(file)
                                                    if event["type"] in PHASES or event["type"] == "attempt_started"]
    samples_by_host = {file.parent.name: read_json_lines(file) for file in options.directory.glob("*/recoveries.log")}
    # The loss of a drained machine starts no attempt.
    faults = {fault["time_ms"]: fault for fault in result["faults"] if fault["new_attempt_count"]}
    cuts = [cut for cut in result["cuts"] if cut["time_ms"] in faults]
    print_report([Loss(cut, events_by_host, samples_by_host) for cut in cuts], [faults[cut["time_ms"]] for cut in cuts])


if __name__ == "__main__":
    main()
