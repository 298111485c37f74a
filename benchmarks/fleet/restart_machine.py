#!/usr/bin/env python3
"""Restarts this machine's workers with SIGTERM. Other arguments go to `start-role workers`."""
import argparse
import os
import signal
import subprocess
import time
from pathlib import Path

from admin_api import AdminApi
from wait_until_stable import find_instability

POLL_SECONDS = 1


def list_owning_incarnations(api, host):
    return {worker["incarnation"] for worker in api.get_json("/v1/status")["workers"]
            if worker["name"].startswith(f"{host}-worker-") and worker["key_group_count"] > 0}


def wait_until_replaced(api, host, old_incarnations):
    while len(list_owning_incarnations(api, host) - old_incarnations) < len(old_incarnations) or find_instability(api):
        time.sleep(POLL_SECONDS)


def print_step(text):
    print(round(1000 * time.time()), text, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rolling", action="store_true", help="first wait for the restart of the previous of WORKER_HOSTS")
    options, worker_arguments = parser.parse_known_args()
    api, host, hosts = AdminApi(), os.environ["HOST"], os.environ["WORKER_HOSTS"].split()
    if options.rolling and host != hosts[0]:
        previous_host = hosts[hosts.index(host) - 1]
        wait_until_replaced(api, previous_host, list_owning_incarnations(api, previous_host))
    incarnations = list_owning_incarnations(api, host)
    process_ids = [int(file.read_text()) for file in Path(os.environ["LOG_DIRECTORY"]).glob("*-worker-*.pid")]
    print_step("stopping")
    for process_id in process_ids:
        os.kill(process_id, signal.SIGTERM)
    while any(Path(f"/proc/{process_id}/exe").exists() for process_id in process_ids):
        time.sleep(0.1)
    print_step("starting")
    subprocess.run([Path(__file__).with_name("start-role"), "workers", *worker_arguments], check=True)
    wait_until_replaced(api, host, incarnations)
    print_step("stable")


if __name__ == "__main__":
    main()
