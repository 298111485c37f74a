#!/usr/bin/env python3
"""Samples this machine's cores and its workers' threads, and prints the samples around each new attempt as JSON."""
import json
import os
import time
from collections import defaultdict, deque
from pathlib import Path

from sample_threads import read_thread_kind

SAMPLE_INTERVAL_SECONDS = 0.02
WINDOW_SAMPLE_COUNT = 200
LISTING_SAMPLE_COUNT = 250
SAMPLE_COUNT_AFTER_ATTEMPT = 125
TICK_MS = 1000 / os.sysconf("SC_CLK_TCK")


def open_threads(log_directory):
    """Returns (worker name, thread kind, descriptor of its schedstat file) for each thread."""
    threads = []
    for pid_file in log_directory.glob("*-worker-*.pid"):
        try:
            for task in Path(f"/proc/{pid_file.read_text().strip()}/task").iterdir():
                threads.append((pid_file.stem, read_thread_kind(task), os.open(task / "schedstat", os.O_RDONLY)))
        except OSError:
            continue  # The process or a thread has ended.
    return threads


def read_schedstat(descriptor):
    try:
        return os.pread(descriptor, 64, 0)
    except OSError:
        return b""  # The thread has ended.


def format_sample(time_ms, cpu_line, threads, schedstats):
    """All figures are running totals. A thread kind has its ms of running and of waiting for a core."""
    user, nice, system, idle, iowait, irq, softirq, steal = (TICK_MS * int(ticks) for ticks in cpu_line.split()[1:9])
    workers = defaultdict(lambda: defaultdict(lambda: [0, 0]))
    for (worker, kind, _), schedstat in zip(threads, schedstats):
        for index, nanos in enumerate(schedstat.split()[:2]):
            workers[worker][kind][index] += round(int(nanos) / 1e6, 1)
    cores = {"user": user + nice, "kernel": system + irq + softirq, "disk": iowait, "stolen": steal, "idle": idle}
    return json.dumps({"time_ms": time_ms, "cores": cores, "workers": workers}, separators=(",", ":"))


def has_new_attempt(state_directory, offsets):
    is_found = False
    for event_file in state_directory.glob("*/events.jsonl"):
        with open(event_file, "rb") as events:
            events.seek(offsets[event_file])
            is_found |= b'"attempt_entered"' in events.read()
            offsets[event_file] = events.tell()
    return is_found


def main():
    log_directory, state_directory = Path(os.environ["LOG_DIRECTORY"]), Path(os.environ["STATE_DIRECTORY"])
    stat_descriptor = os.open("/proc/stat", os.O_RDONLY)
    samples, offsets, threads = deque(maxlen=WINDOW_SAMPLE_COUNT), defaultdict(int), []
    sample_count, print_count = 0, None
    while True:
        if sample_count % LISTING_SAMPLE_COUNT == 0 and print_count is None:
            for _, _, descriptor in threads:
                os.close(descriptor)
            threads = open_threads(log_directory)
        if sample_count % 10 == 0 and has_new_attempt(state_directory, offsets) and print_count is None:
            print_count = sample_count + SAMPLE_COUNT_AFTER_ATTEMPT
        samples.append((round(1000 * time.time()), os.pread(stat_descriptor, 256, 0), threads,
                        [read_schedstat(descriptor) for _, _, descriptor in threads]))
        if sample_count == print_count:
            print(*(format_sample(*sample) for sample in samples), sep="\n", flush=True)
            samples.clear()
            print_count = None
        sample_count += 1
        time.sleep(SAMPLE_INTERVAL_SECONDS - time.time() % SAMPLE_INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
