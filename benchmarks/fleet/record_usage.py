#!/usr/bin/env python3
"""Prints each second, as JSON, the CPU use and resident memory of the processes that start-role has started here."""
import argparse
import json
import os
import time
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


def read_processes(log_directory):
    """Returns (CPU ticks, resident bytes) by process ID."""
    processes = {}
    for pid_file in log_directory.glob("*.pid"):
        try:
            process_id = int(pid_file.read_text())
            fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        except (OSError, ValueError):
            continue  # The process has ended or is being started.
        if pid_file.stem not in ("usage", "recoveries"):
            processes[process_id] = int(fields[11]) + int(fields[12]), int(fields[21]) * PAGE_BYTES
    return processes


def read_machine_ticks():
    """Returns the busy and the stolen ticks of all cores."""
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    return user + nice + system + irq + softirq, steal


def read_used_disk_bytes():
    usage = os.statvfs(os.environ["STATE_DIRECTORY"])
    return (usage.f_blocks - usage.f_bfree) * usage.f_frsize


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role")
    role = parser.parse_args().role
    log_directory = Path(os.environ["LOG_DIRECTORY"])
    old_time, old_processes, old_machine = time.monotonic(), read_processes(log_directory), read_machine_ticks()
    initial_disk_bytes = read_used_disk_bytes()
    while True:
        time.sleep(1)
        now, processes, machine = time.monotonic(), read_processes(log_directory), read_machine_ticks()
        ticks_per_core = (now - old_time) * TICKS_PER_SECOND
        cpu_ticks = sum(ticks - old_processes[pid][0] for pid, (ticks, _) in processes.items() if pid in old_processes)
        resident_sizes = [resident_bytes for _, resident_bytes in processes.values()]
        print(json.dumps({"time_ms": round(1000 * time.time()), "role": role,
                          "cpu_cores": round(cpu_ticks / ticks_per_core, 3),
                          "machine_cpu_cores": round((machine[0] - old_machine[0]) / ticks_per_core, 3),
                          "stolen_cpu_cores": round((machine[1] - old_machine[1]) / ticks_per_core, 3),
                          "written_disk_bytes": read_used_disk_bytes() - initial_disk_bytes,
                          "resident_bytes": sum(resident_sizes),
                          "max_process_resident_bytes": max(resident_sizes, default=0)}), flush=True)
        old_time, old_processes, old_machine = now, processes, machine


if __name__ == "__main__":
    main()
