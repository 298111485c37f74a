#!/usr/bin/env python3
"""Runs Nexmark queries on Keyflow and Flink, checks their output, and prints the CPU time per event.

See docs/nexmark.md. Each run appends a line to OUTPUT_DIRECTORY/results.jsonl.
"""
import argparse
import contextlib
import json
import os
import queue
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
# The longest runs come first, so that the lanes end at about the same time.
QUERIES = "q18 q19 q5 q17 q11 q20 q4 q0 q1 q7 q12 q8 q3 q2".split()
INPUT_TOPIC = "events"
PARTITION_COUNT = 8
WORKER_COUNT = 2
WARM_UP_FRACTION = 0.4
PORTS_PER_LANE = 100
SAMPLE_INTERVAL_SECONDS = 0.2
COLUMNS = ["ns_per_event", "coordinator_ns_per_event", "compiler_ns_per_event", "total_cpu_seconds", "total_seconds"]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("output_directory", type=Path)
parser.add_argument("--queries", nargs="+", choices=QUERIES, default=QUERIES)
parser.add_argument("--systems", nargs="+", choices=["keyflow", "flink"], default=["keyflow", "flink"])
parser.add_argument("--event-count", type=int, default=40_000_000)
parser.add_argument("--lanes", nargs="+", default=["0-3"], metavar="CORES",
                    help="the cores of each cluster that runs at the same time")
parser.add_argument("--load-cores", default="4-7", help="the cores of Kafka, the generator and the checker")
parser.add_argument("--kill", action="store_true", help="sends SIGKILL to a worker after the warm-up, and replaces it")
parser.add_argument("--timeout-seconds", type=int, default=240, help="of one run")
parser.add_argument("--base-port", type=int, default=19000)
parser.add_argument("--keyflow-home", type=Path, help="an unpacked distribution; by default that of this checkout")
parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="overrides a setting of Keyflow")
options = parser.parse_args()
output_directory = options.output_directory.resolve()
keyflow_home = options.keyflow_home or next(SOURCE_DIRECTORY.glob("../../keyflow-dist/target/keyflow-*/keyflow-*"))
keyflow_home = keyflow_home.resolve()
java = subprocess.check_output([keyflow_home / "bin/find-java"], text=True).strip()
bootstrap_servers = f"127.0.0.1:{options.base_port}"
all_processes = []


def start_process(log_file, cores, command, **arguments):
    with open(log_file, "a") as log:
        process = subprocess.Popen(["taskset", "-c", cores, *map(str, command)], cwd=log_file.parent,
                                   **{"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log} | arguments)
    all_processes.append(process)
    return process


def run_process(log_file, cores, command):
    if start_process(log_file, cores, command).wait():
        raise RuntimeError(f"A process failed; see {log_file}")


def kill_processes(processes):
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()


def create_java_command(class_path, *arguments):
    return [java, "-cp", class_path, "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow",
            "-Djava.net.preferIPv4Stack=true", "-XX:+PerfDisableSharedMem", "-XX:+ExitOnOutOfMemoryError",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", *arguments]


def get_class_path(module):
    target_directory = SOURCE_DIRECTORY / module / "target"
    return f"{target_directory}/{module}-1.jar:" + (target_directory / "classpath.txt").read_text()


def wait_until(predicate, description):
    deadline = time.time() + 60
    while not predicate():
        if time.time() > deadline:
            raise TimeoutError(f"Expected {description} within 60 s")
        time.sleep(SAMPLE_INTERVAL_SECONDS)


def fetch_json(port, path):
    try:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{port}/{path}", timeout=3) as response:
            return json.load(response)
    except OSError:
        return {}


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def read_task(directory):
    """Returns the name and the CPU seconds of a process or a thread."""
    name, fields = (directory / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
    return name, sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")


class CpuMeter:
    """Reads a JVM's CPU seconds, and the part of its compiler threads, which come and go."""

    def __init__(self, process):
        self.directory = Path(f"/proc/{process.pid}")
        self.compiler_seconds_by_thread = {}
        self.other_threads = set()

    def sample_cpu(self):
        threads = set(os.listdir(self.directory / "task"))
        for thread in threads - self.other_threads:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                name, seconds = read_task(self.directory / "task" / thread)
                if name.startswith(("C1 Compiler", "C2 Compiler")):
                    self.compiler_seconds_by_thread[thread] = seconds
                elif seconds:  # A thread that has not run yet has the name of its creator.
                    self.other_threads.add(thread)
        return read_task(self.directory)[1], sum(self.compiler_seconds_by_thread.values())


def start_broker():
    controller_address = f"127.0.0.1:{options.base_port + 1}"
    properties_file = output_directory / "kafka.properties"
    properties_file.write_text((keyflow_home / "conf/local-kafka.properties").read_text() + f"""
listeners=PLAINTEXT://{bootstrap_servers},CONTROLLER://{controller_address}
controller.quorum.voters=1@{controller_address}
log.dirs={output_directory}/kafka
log.retention.ms=-1
num.network.threads=6
socket.send.buffer.bytes=-1
socket.receive.buffer.bytes=-1
""")
    log_file = output_directory / "kafka.log"
    command = create_java_command(f"{keyflow_home}/kafka/*", "-Xms2g", "-Xmx2g")
    run_process(log_file, options.load_cores, [*command, "kafka.tools.StorageTool", "format", "--ignore-formatted",
                                               "-t", "cGVlcnMtYmVuY2htYXJrMQ", "-c", properties_file])
    start_process(log_file, options.load_cores, [*command, "kafka.Kafka", properties_file])
    wait_until(lambda: is_listening(options.base_port), "Kafka's listener")


def generate_input():
    run_process(output_directory / "generator.log", ",".join([options.load_cores, *options.lanes]),
                create_java_command(get_class_path("nexmark-generator"), "-XX:+UseParallelGC", "-Xmx2g",
                                    "peers.nexmark.EventProducer", bootstrap_servers, INPUT_TOPIC, PARTITION_COUNT,
                                    options.event_count))


class Checker:
    """The client of io.keyflow.bench.nexmark.NexmarkChecker. Thread-safe."""

    def __init__(self):
        heap_mib = 2048 + options.event_count * (300 + 40 * len(options.lanes)) // 2**20
        command = create_java_command(f"{keyflow_home}/lib/*:{keyflow_home}/tools/*", "-XX:+UseParallelGC",
                                      f"-Xms{heap_mib}m", f"-Xmx{heap_mib}m", "-Xmn1g", "-XX:+UseTransparentHugePages",
                                      "io.keyflow.bench.nexmark.NexmarkChecker", bootstrap_servers, INPUT_TOPIC,
                                      PARTITION_COUNT)
        self.process = start_process(output_directory / "checker.log", options.load_cores, command,
                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        self.replies_by_topic = {}
        threading.Thread(target=self.read_replies, daemon=True).start()

    def read_replies(self):
        for reply in map(json.loads, self.process.stdout):
            self.replies_by_topic[reply["topic"]].put(reply)
        for replies in list(self.replies_by_topic.values()):
            replies.put({"error": "The checker has exited; see checker.log"})

    def send_request(self, verb, topic, *arguments):
        """Returns the queue that receives the reply."""
        replies = self.replies_by_topic[topic] = queue.Queue()
        self.process.stdin.write(" ".join(map(str, [verb, topic, *arguments])) + "\n")
        return replies


class Cluster:
    """One system's processes for one query: a coordinator and WORKER_COUNT workers on the same cores."""

    def __init__(self, directory, cores, base_port, query):
        self.directory, self.cores, self.base_port, self.query = directory, cores, base_port, query
        self.output_topic = directory.name
        self.processes = []

    def start_node(self, name, command, **arguments):
        self.processes.append(start_process(self.directory / f"{name}.log", self.cores, command, **arguments))

    def replace_worker(self):
        # The process is not reaped yet, so its CPU time stays readable.
        os.kill(self.processes[1].pid, signal.SIGKILL)
        self.start_worker()


class KeyflowCluster(Cluster):
    def start_role(self, role, name, *settings):
        settings = [f"node.name={name}", f"node.port={self.base_port + 10 * len(self.processes)}",
                    f"node.data-directory={self.directory}/data/{name}", f"cluster.coordinators=127.0.0.1:{self.base_port}",
                    f"checkpoint.uri=file://{self.directory}/data/checkpoints", f"kafka.bootstrap.servers={bootstrap_servers}",
                    "job.class-name=io.keyflow.examples.nexmark.NexmarkJob", f"job.parameters.query={self.query}",
                    f"sinks.results=kafka:{self.output_topic}", f"recovery.initial-worker-count={WORKER_COUNT}",
                    *settings, *options.set]
        config_file = self.directory / f"{name}.yaml"
        config_file.write_text(json.dumps(dict(setting.split("=", 1) for setting in settings), indent=1))
        self.start_node(name, [keyflow_home / "bin/keyflow", role, "--config", config_file])

    def start_worker(self):
        name = f"worker{len(self.processes)}"
        # Each worker stands for a machine of its own, whatever else runs on this one.
        self.start_role("worker", name, f"worker.machine={name}", "worker.memory-limit=12GiB")

    def start_job(self):
        self.start_role("coordinator", "coordinator")
        for _ in range(WORKER_COUNT):
            self.start_worker()

    def sample_progress(self):
        """Returns a time and the number of events that were read by then."""
        request_time = time.time()
        status = fetch_json(self.base_port + 1, "v1/status")
        workers = status.get("workers", [])
        if len(workers) < WORKER_COUNT or not all(worker["statistics_current"] and worker["source_lag_records"]
                                                  for worker in workers):
            return request_time, 0
        age_seconds = sum(worker["statistics_age_ms"] for worker in workers) / len(workers) / 1000
        return request_time - age_seconds, options.event_count - status["source_lag_records"]

    def count_restarts(self):
        return fetch_json(self.base_port + 1, "v1/status")["attempt"] - 1


class FlinkCluster(Cluster):
    HEAP_MIB = 10240

    def write_configuration(self, name):
        port = self.base_port + 10 * len(self.processes)
        settings = {key: "127.0.0.1" for key in ["jobmanager.rpc.address", "jobmanager.bind-host", "rest.address",
                                                 "rest.bind-address", "taskmanager.host", "taskmanager.bind-host"]}
        settings |= {f"taskmanager.memory.{key}": "128m" for key in [
            "task.off-heap.size", "framework.heap.size", "framework.off-heap.size", "network.min", "network.max",
            "jvm-metaspace.size", "jvm-overhead.min", "jvm-overhead.max"]}
        settings |= {
            "jobmanager.rpc.port": self.base_port, "rest.port": self.base_port + 1, "blob.server.port": self.base_port + 2,
            "taskmanager.rpc.port": port + 3, "taskmanager.data.port": port + 4,
            "metrics.internal.query-service.port": port + 5, "taskmanager.resource-id": name,
            "taskmanager.numberOfTaskSlots": 2, "taskmanager.cpu.cores": 2, "parallelism.default": 2 * WORKER_COUNT,
            "taskmanager.memory.task.heap.size": f"{self.HEAP_MIB - 128}m", "taskmanager.memory.managed.size": "0m",
            "io.tmp.dirs": self.directory / "data", "pipeline.object-reuse": "true", "pipeline.generic-types": "false",
            "state.backend.type": "hashmap", "execution.checkpointing.mode": "EXACTLY_ONCE",
            "execution.checkpointing.interval": "10s", "execution.checkpointing.write-buffer-size": 262144,
            "execution.checkpointing.dir": f"file://{self.directory}/data/checkpoints",
        }
        if options.kill:
            settings |= {"heartbeat.interval": "1s", "heartbeat.rpc-failure-threshold": 1}
        directory = self.directory / name
        directory.mkdir()
        (directory / "config.yaml").write_text("".join(f"{key}: {value}\n" for key, value in settings.items()))
        return directory

    def create_command(self, *arguments):
        packages = "lang util util.concurrent util.concurrent.atomic util.concurrent.locks net io nio time text".split()
        return create_java_command(get_class_path("nexmark-flink"),
                                   *[f"--add-opens=java.base/java.{package}=ALL-UNNAMED" for package in packages],
                                   "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                                   "--add-exports=java.base/sun.net.util=ALL-UNNAMED",
                                   f"-Djava.io.tmpdir={self.directory}/data",
                                   f"-Djdk.net.hosts.file={output_directory}/hosts", *arguments)

    def start_worker(self):
        name = f"worker{len(self.processes)}"
        self.start_node(name, self.create_command(
            f"-Xms{self.HEAP_MIB}m", f"-Xmx{self.HEAP_MIB}m", "-Xmn2g", "-XX:+UseParallelGC", "-XX:+UseCondCardMark",
            "-XX:+UseTransparentHugePages", f"-Dpeers.progressFile={name}.progress",
            "org.apache.flink.runtime.taskexecutor.TaskManagerRunner", "--configDir", self.write_configuration(name)))

    def start_job(self):
        (self.directory / "data").mkdir()
        configuration = self.write_configuration("jobmanager")
        self.start_node("jobmanager", self.create_command(
            "-Xmx1g", "org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint", "--configDir", configuration))
        for _ in range(WORKER_COUNT):
            self.start_worker()
        wait_until(lambda: is_listening(self.base_port + 1), "Flink's REST listener")
        run_process(self.directory / "submit.log", options.load_cores, self.create_command(
            "-XX:TieredStopAtLevel=1", "peers.nexmark.NexmarkJob", configuration, self.query, bootstrap_servers,
            INPUT_TOPIC, self.output_topic))

    def sample_progress(self):
        counts = [(["0"] + path.read_text().split("\n"))[-2] for path in self.directory.glob("*.progress")]
        # ProgressCounter writes every 50 ms.
        return time.time() - 0.025, sum(map(int, counts))

    def count_restarts(self):
        job_id = fetch_json(self.base_port + 1, "jobs")["jobs"][0]["id"]
        return len(fetch_json(self.base_port + 1, f"jobs/{job_id}/exceptions")["exceptionHistory"]["entries"])


def interpolate_cpu(samples, sample_time):
    """Returns the CPU seconds of all threads, of the compilers and of the coordinator's other threads at sample_time."""
    (first_time, first), (last_time, last) = next(pair for pair in zip(samples, samples[1:]) if pair[1][0] >= sample_time)
    weight = (sample_time - first_time) / (last_time - first_time)
    return [before + weight * (after - before) for before, after in zip(first, last)]


def measure_run(cluster, checker):
    """Measures from the end of the warm-up, and from the start of the processes, until all output is committed."""
    start_time = time.time()
    cluster.start_job()
    replies = checker.send_request("check", cluster.output_topic, cluster.query, options.timeout_seconds)
    meters = [CpuMeter(process) for process in cluster.processes]
    cpu_samples = []
    warm_time, warm_count = start_time, 0
    while replies.empty():
        if not options.kill and any(process.poll() is not None for process in cluster.processes):
            return {"error": f"A process has exited; see the logs in {cluster.directory}"}
        totals, compilers = zip(*[meter.sample_cpu() for meter in meters])
        cpu_samples.append((time.time(), [sum(totals), sum(compilers), totals[0] - compilers[0]]))
        if warm_count < WARM_UP_FRACTION * options.event_count:
            warm_time, warm_count = cluster.sample_progress()
            if options.kill and warm_count >= WARM_UP_FRACTION * options.event_count:
                cluster.replace_worker()
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    reply = replies.get()
    if "error" in reply:
        return {"error": reply["error"]}
    result = {"record_count": reply["result"]["record_count"], "restart_count": cluster.count_restarts()}
    if options.kill:
        return result if result["restart_count"] else {"error": "The job has not noticed the fault"}
    if not WARM_UP_FRACTION <= warm_count / options.event_count <= 2 * WARM_UP_FRACTION:
        return {"error": f"The warm-up ended after {warm_count} events. Increase --event-count"}
    end_time = reply["result"]["completion_time_ms"] / 1000
    warm_cpu, end_cpu = interpolate_cpu(cpu_samples, warm_time), interpolate_cpu(cpu_samples, end_time)
    measured_count = options.event_count - warm_count
    all_ns, compiler_ns, coordinator_ns = [round(1e9 * (end - warm) / measured_count) for warm, end in zip(warm_cpu, end_cpu)]
    return result | {"ns_per_event": all_ns - compiler_ns, "coordinator_ns_per_event": coordinator_ns,
                     "compiler_ns_per_event": compiler_ns, "measured_count": measured_count,
                     "measured_seconds": round(end_time - warm_time, 1),
                     "total_cpu_seconds": round(end_cpu[0]), "total_seconds": round(end_time - start_time)}


def run_query(system, query, lane_index, checker):
    directory = output_directory / f"{system}-{query}-{time.time_ns() // 10**6}"
    directory.mkdir()
    cluster_class = KeyflowCluster if system == "keyflow" else FlinkCluster
    cluster = cluster_class(directory, options.lanes[lane_index], options.base_port + PORTS_PER_LANE * (lane_index + 1), query)
    if error := checker.send_request("create", cluster.output_topic, query).get().get("error"):
        raise RuntimeError(error)
    try:
        result = {"query": query, "system": system} | measure_run(cluster, checker)
    finally:
        kill_processes(cluster.processes)
        shutil.rmtree(directory / "data", ignore_errors=True)
    if "error" not in result:
        checker.send_request("delete", cluster.output_topic).get()
    with open(output_directory / "results.jsonl", "a") as results_file:
        print(json.dumps(result), file=results_file)
    print(json.dumps(result), file=sys.stderr, flush=True)
    return result


def run_queries(checker):
    free_lanes = queue.Queue()
    for lane_index in range(len(options.lanes)):
        free_lanes.put(lane_index)

    def run_systems(query):
        lane_index = free_lanes.get()
        try:
            return [run_query(system, query, lane_index, checker) for system in options.systems]
        finally:
            free_lanes.put(lane_index)

    executor = ThreadPoolExecutor(len(options.lanes))
    try:
        return list(executor.map(run_systems, options.queries))
    finally:
        executor.shutdown(wait=False, cancel_futures=True)


def describe_result(result):
    if "error" in result:
        return "FAILED " + result["error"][-100:]
    if options.kill:
        return "exact"
    restarts = f" ({result['restart_count']} restarts)" if result["restart_count"] else ""
    return " ".join(str(result[column]) for column in COLUMNS) + restarts


def main():
    output_directory.mkdir(parents=True)
    (output_directory / "hosts").write_text(f"127.0.0.1 localhost {os.uname().nodename}\n")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        start_broker()
        generate_input()
        results = run_queries(Checker())
    finally:
        kill_processes(all_processes)
        shutil.rmtree(output_directory / "kafka", ignore_errors=True)
    print(" | ".join(["query", *options.systems]), "" if options.kill else COLUMNS)
    for row in sorted(results, key=lambda row: int(row[0]["query"][1:])):
        print(" | ".join([row[0]["query"], *map(describe_result, row)]))
    return any("error" in result for row in results for result in row)


if __name__ == "__main__":
    sys.exit(main())
