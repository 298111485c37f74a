#!/usr/bin/env python3
"""Chooses and measures the time at which this machine is cut off. Run it on that machine, as root.

It returns when the caller should cut the network. A background process meanwhile sends ICMP timestamp requests to all
other machines in turn, and appends to LOG_DIRECTORY/cuts.jsonl when the first and the last of them became unreachable.
"""
import argparse
import json
import os
import random
import socket
import statistics
import struct
import time
from pathlib import Path

from admin_api import AdminApi
from wait_until_stable import find_instability

HOST_VARIABLES = ("COORDINATOR_HOSTS", "KAFKA_HOSTS", "STORE_HOSTS", "LOAD_HOSTS", "WORKER_HOSTS")
PROBE_INTERVAL_SECONDS = 0.002
PROBE_LEAD_SECONDS = 0.5
SILENCE_SECONDS = 2
PROBE_TIMEOUT_SECONDS = 60
COMPLETION_FRACTION = 0.85
DAY_MS = 86_400_000
# Type, code, checksum, identifier, sequence number, and the originate, receive and transmit times (RFC 792).
ICMP_TIMESTAMP = struct.Struct("!BBHHHIII")
TIMESTAMP_REQUEST, TIMESTAMP_REPLY = 13, 14


def plan_before_completion(api):
    """Returns an epoch second shortly before a checkpoint that has yet to start should complete."""
    checkpoints = api.get_json("/v1/checkpoints")["checkpoints"]
    durations_ms = [checkpoint["duration_ms"] for checkpoint in checkpoints if checkpoint["status"] == "COMPLETED"]
    while (latest := api.get_json("/v1/checkpoints")["checkpoints"][-1])["id"] <= checkpoints[-1]["id"]:
        time.sleep(0.1)
    return (latest["trigger_time_ms"] + COMPLETION_FRACTION * min(durations_ms[-3:])) / 1000


def encode_request(sequence):
    words = struct.unpack("!10H", ICMP_TIMESTAMP.pack(TIMESTAMP_REQUEST, 0, 0, 0, sequence, 0, 0, 0))
    checksum = 0xFFFF - sum(words) % 0xFFFF
    return ICMP_TIMESTAMP.pack(TIMESTAMP_REQUEST, 0, checksum, 0, sequence, 0, 0, 0)


def probe_until_silent(probe_socket, addresses):
    """Returns the send time in ms of each request, and (round trip, clock offset) in ms by answered request."""
    send_times_ms, replies = [], {}
    start_time = reply_time = time.time()
    while (now := time.time()) < min(reply_time + SILENCE_SECONDS, start_time + PROBE_TIMEOUT_SECONDS):
        delay_seconds = start_time + len(send_times_ms) * PROBE_INTERVAL_SECONDS - now
        if delay_seconds <= 0:
            sequence = len(send_times_ms)
            send_times_ms.append(now * 1000)
            try:
                probe_socket.sendto(encode_request(sequence), (addresses[sequence % len(addresses)], 0))
            except OSError:
                pass  # A local firewall rule or a missing route is the cut.
            continue
        probe_socket.settimeout(delay_seconds)
        try:
            packet = probe_socket.recv(128)
        except TimeoutError:
            continue
        message = packet[4 * (packet[0] & 0xF):]
        if message[0] == TIMESTAMP_REPLY:
            _, _, _, _, sequence, _, peer_time_ms, _ = ICMP_TIMESTAMP.unpack_from(message)
            reply_time = time.time()
            round_trip_ms = reply_time * 1000 - send_times_ms[sequence]
            offset_ms = peer_time_ms - send_times_ms[sequence] - round_trip_ms / 2
            replies[sequence] = round_trip_ms, (offset_ms + DAY_MS / 2) % DAY_MS - DAY_MS / 2
    return send_times_ms, replies


def measure_cut(probe_socket, hosts):
    """Returns the times of the cut on the median clock of the load machines, or an error."""
    send_times_ms, replies = probe_until_silent(probe_socket, [socket.gethostbyname(host) for host in hosts])
    answered = {host: [sequence for sequence in replies if sequence % len(hosts) == index] for index, host in enumerate(hosts)}
    answered = {host: sequences for host, sequences in answered.items() if sequences}  # Without machines lost earlier.
    load_hosts = answered.keys() & os.environ["LOAD_HOSTS"].split()
    if not load_hosts or max(replies) + len(hosts) >= len(send_times_ms):
        return {"error": "The load machines were unreachable from the start, or the network was not cut"}
    offsets_ms = {host: min(replies[sequence] for sequence in sequences)[1] for host, sequences in answered.items()}
    load_offset_ms = statistics.median(offsets_ms[host] for host in load_hosts)
    first_lost = min(max(sequences) for sequences in answered.values()) + len(hosts)
    return {"time_ms": round(send_times_ms[first_lost] + load_offset_ms),
            "last_reply_ms": round(send_times_ms[max(replies)] + load_offset_ms),
            "clock_offsets_ms": {host: round(offset_ms - load_offset_ms) for host, offset_ms in offsets_ms.items()}}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--label", default="lose-machine", help="the fault's name in the report")
    parser.add_argument("--before-completion", action="store_true",
                        help="cut just before a durable checkpoint completes, instead of at a random time")
    parser.add_argument("--cut-delay-seconds", type=float, default=0, help="the time that the caller needs to cut")
    parser.add_argument("--checkpoint-interval-seconds", type=float, default=10)
    options = parser.parse_args()
    probe_socket = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
    hosts = sorted({host for name in HOST_VARIABLES for host in os.environ[name].split()} - {os.environ["HOST"]})
    api = AdminApi()
    record = {"host": os.environ["HOST"], "label": options.label, "instability": find_instability(api)}
    if options.before_completion:
        return_time = plan_before_completion(api) - options.cut_delay_seconds
    else:
        return_time = time.time() + random.uniform(0, options.checkpoint_interval_seconds)
    time.sleep(max(0, return_time - PROBE_LEAD_SECONDS - time.time()))
    if os.fork():
        time.sleep(PROBE_LEAD_SECONDS)
        return
    record["return_time_ms"] = round(1000 * (time.time() + PROBE_LEAD_SECONDS))
    log_directory = Path(os.environ["LOG_DIRECTORY"])
    # A remote execution tool waits until the standard streams are closed.
    with open(log_directory / "time_cut.log", "a") as log:
        for descriptor in (1, 2):
            os.dup2(log.fileno(), descriptor)
    record |= measure_cut(probe_socket, hosts)
    with open(log_directory / "cuts.jsonl", "a") as output:
        print(json.dumps(record), file=output)


if __name__ == "__main__":
    main()
