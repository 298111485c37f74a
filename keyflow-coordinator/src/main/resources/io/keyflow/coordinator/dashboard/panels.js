// The dashboard's tables.
import { createElement, formatBytes, formatMillis, formatTime } from "./format.js";
import { createTable } from "./table.js";

const HEALTHY_STATES = new Set(["RUNNING", "SERVING", "COMPLETED", "LEADER", "FOLLOWER"]);
const CRITICAL_STATES = new Set(["RECOVERING", "WAITING", "LOST", "UNREACHABLE", "UNKNOWN"]);
const RECOVERY_PHASES = ["Detection", "Commit", "Rollback", "Restore", "Seek", "Replay", "Activation", "Serving"];

export function createStateLabel(state) {
  const problemClass = CRITICAL_STATES.has(state) ? "critical" : "warning";
  return createElement("span", { className: HEALTHY_STATES.has(state) ? "healthy" : problemClass }, state);
}

export const createColumn = (field, format) => ({ getValue: (item) => item[field], format });
const createWrappedText = (text) => createElement("div", { className: "wrapped" }, text ?? "");

function createPhaseCell(millis, recovery) {
  const cell = createElement("div", {}, formatMillis(millis));
  if (millis != null && recovery.serving_ms) cell.append(createElement("progress", { max: recovery.serving_ms, value: millis }));
  return cell;
}

export const renderRecoveries = createTable("recoveries", {
  getKey: (recovery) => recovery.attempt,
  columns: {
    Attempt: createColumn("attempt"),
    Start: createColumn("origin_time_ms", formatTime),
    Cause: createColumn("cause", createWrappedText),
    ...Object.fromEntries(RECOVERY_PHASES.map((phase) => [phase, createColumn(`${phase.toLowerCase()}_ms`, createPhaseCell)])),
  },
});

export const renderCheckpoints = createTable("checkpoints", {
  getKey: (checkpoint) => checkpoint.id,
  columns: {
    ID: createColumn("id"),
    Start: createColumn("trigger_time_ms", formatTime),
    Status: createColumn("status", createStateLabel),
    Duration: createColumn("duration_ms", formatMillis),
    Written: createColumn("size_bytes", formatBytes),
    "Slowest worker": { getValue: (checkpoint) => checkpoint.slowest_worker?.name },
    Alignment: { getValue: (checkpoint) => checkpoint.slowest_worker?.alignment_ms, format: formatMillis },
    Upload: { getValue: (checkpoint) => checkpoint.slowest_worker?.upload_ms, format: formatMillis },
    Failure: createColumn("failure", createWrappedText),
  },
});

export const renderRejectedRecords = createTable("rejected", {
  getKey: (record) => JSON.stringify(record),
  columns: {
    Partition: createColumn("partition"),
    Offset: createColumn("offset"),
    Cause: createColumn("cause", createWrappedText),
  },
});

export const renderCoordinators = createTable("coordinators", {
  getKey: (coordinator) => coordinator.name,
  columns: {
    Name: { getValue: (coordinator) => coordinator.node_name || coordinator.name },
    State: createColumn("state", createStateLabel),
    Address: createColumn("address"),
    Zone: createColumn("zone"),
  },
});
