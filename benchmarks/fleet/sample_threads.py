#!/usr/bin/env python3
"""Prints what the threads of this machine's processes use, as means per process and second. Digits in names are ignored."""
import argparse
import os
import re
import time
from collections import defaultdict
from pathlib import Path


def read_thread_kind(task):
    return re.sub(r"[-#]*\d+\b", "", (task / "comm").read_text().strip().replace("C1 ", "C1_").replace("C2 ", "C2_"))


def read_threads(process_ids):
    """Returns (name, [run ms, ms of waiting for a core, run count, wake-up count]) by thread ID."""
    threads = {}
    for task in (task for process_id in process_ids for task in Path(f"/proc/{process_id}/task").glob("*")):
        try:
            run_nanos, wait_nanos, run_count = map(int, (task / "schedstat").read_text().split())
            wake_up_count = int(re.search(r"^voluntary_ctxt_switches:\s*(\d+)", (task / "status").read_text(), re.M)[1])
            name = read_thread_kind(task)
        except OSError:
            continue  # The thread has ended.
        threads[task.name] = name, [run_nanos / 1e6, wait_nanos / 1e6, run_count, wake_up_count]
    return threads


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=10)
    seconds = parser.parse_args().seconds
    process_ids = [file.read_text().strip() for file in Path(os.environ["LOG_DIRECTORY"]).glob("*.pid") if file.stem not in ("usage", "recoveries")]
    before = read_threads(process_ids)
    time.sleep(seconds)
    totals = defaultdict(lambda: [0, 0, 0, 0])
    for thread_id, (name, values) in read_threads(process_ids).items():
        for index, old_value in enumerate(before.get(thread_id, (name, [0, 0, 0, 0]))[1]):
            for row in (name, "all"):
                totals[row][index] += (values[index] - old_value) / seconds / len(process_ids)
    print(f"{'thread':16} {'run_ms':>7} {'wait_ms':>7} {'runs':>6} {'wake_ups':>8}")
    for name, (run_ms, wait_ms, run_count, wake_up_count) in sorted(totals.items(), key=lambda item: -item[1][0]):
        if run_ms >= 0.3:
            print(f"{name:16} {run_ms:7.1f} {wait_ms:7.1f} {run_count:6.0f} {wake_up_count:8.0f}")


if __name__ == "__main__":
    main()
