// Causes incidents in a cluster that runs SlowStageJob, and reads the dashboard. Each test continues from the previous one's cluster.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  countChartLines, fetchJson, fetchLeaderUrl, lookUpKey, nodes, openDashboard, page, runKeyflow, sendSignal, waitForText,
} from "./dashboard-fixture.js";

const { CLUSTER_DIRECTORY } = process.env;
const LONG_KEY = "x".repeat(300);
const coordinatorNames = nodes.filter((node) => node.role === "coordinator").map((node) => node.name);

function produceScans(parcelIds, depot, delayMillis) {
  runKeyflow(["produce"], parcelIds.map((id) => JSON.stringify({ parcel_id: id, depot, delay_millis: delayMillis })).join("\n"));
}

const createIds = (count) => Array.from({ length: count }, (_, index) => `parcel-${index}`);

test("names the slow stage and its hot key during an overload", async () => {
  await openDashboard();
  await waitForText("#bottleneck", "No operator is saturated");
  produceScans(createIds(1000), "YYC", 20);

  await waitForText("#graph .bottleneck", "depots");
  await waitForText("#bottleneck", "YYC");
  await waitForText("#hot-keys a", "YYC");
  await waitForText("#incidents tr:has-text('OVERLOAD')", "Open");
  await waitForText("#state", "DEGRADED");
  await waitForText("#bottleneck", "No operator is saturated");
});

test("marks a truncated hot key, and gives it no link", async () => {
  await openDashboard();
  produceScans(createIds(200), LONG_KEY, 20);

  const row = await page.waitForFunction(() => [...document.querySelectorAll("#hot-keys tr")].find((tr) => tr.textContent.includes("xxx"))?.innerHTML);
  assert.match(await row.jsonValue(), /truncated/);
  assert.doesNotMatch(await row.jsonValue(), /href/);
});

test("gives a suspended job as the reason for a lookup without an answer", async () => {
  await openDashboard();
  runKeyflow(["savepoint", "--stop", `${CLUSTER_DIRECTORY}/savepoint`]);
  try {
    await lookUpKey("YYC", "count");
    await waitForText("#outcome", "The job is suspended");
  } finally {
    runKeyflow(["resume"]);
  }
  await waitForText("#envelope:not(.outdated)", '"value": 1000');
});

test("shows an unknown state before the requests to paused coordinators time out", async () => {
  await page.addInitScript(() => (AbortSignal.timeout = () => new AbortController().signal));
  await openDashboard();
  await lookUpKey("YYC", "count");
  await waitForText("#outcome", "Live");

  coordinatorNames.forEach((name) => sendSignal(name, "SIGSTOP"));
  try {
    await waitForText("#state", "UNKNOWN");
    await waitForText("#charts", "Input records/sunknown");
    await page.waitForSelector("#answer:has(.outdated):not(:has(.healthy))");
    await page.waitForSelector("#charts.outdated");
  } finally {
    coordinatorNames.forEach((name) => sendSignal(name, "SIGCONT"));
  }
  await waitForText("#state", "RUNNING");
});

test("explains the past overload on a new page, and follows a change of leader", async () => {
  await openDashboard();
  const overload = page.locator("#incidents tr:has-text('OVERLOAD')", { hasText: /depots.*Hot keys.*YYC \(.* on worker-\d\)/ }).last();
  await overload.waitFor();
  const { leader } = await fetchJson(`${await fetchLeaderUrl()}v1/status`);
  const changes = page.locator("#incidents tr:has-text('LEADER_CHANGE')");
  const changeCount = await changes.count();

  sendSignal(leader, "SIGSTOP");
  await changes.nth(changeCount).waitFor().finally(() => sendSignal(leader, "SIGCONT"));
  await overload.locator("button").click();
  await waitForText("#inspection-graph .bottleneck", "depots");
});

test("keeps the rows of lost workers, and is not healthy without backups", async () => {
  await openDashboard();
  await page.waitForSelector("#state .healthy");
  ["worker-0", "worker-1"].forEach((name) => sendSignal(name, "SIGKILL"));

  for (const name of ["worker-0", "worker-1"]) {
    await waitForText(`#workers tr:has-text('${name}')`, "LOST");
    await waitForText("#notices", name);
  }
  await waitForText("#summary", /1 worker, 2 lost · [\d.K]+ keys/);
  await waitForText("#facts", "key groups have none");
  assert.equal(await page.textContent("#state"), "RUNNING, DEGRADED");
});

test("shows no rate and no backups without workers, and a gap afterwards", async () => {
  await openDashboard();
  sendSignal("worker-2", "SIGKILL");

  await waitForText("#state", "WAITING");
  await waitForText("#charts", "Input records/sunknown");
  assert.doesNotMatch(await page.textContent("#facts"), /Every key group has one|One machine can be lost/);
  await page.waitForResponse(async (response) => {
    if (!response.url().includes("/v1/history") || !response.ok()) return false;
    const sample = (await response.json()).samples.at(-1);
    return sample.worker_count === 0 && sample.records_per_second === null;
  });
  await page.waitForRequest(/v1\/history/);
  const lineCount = await countChartLines("Input records/s");
  runKeyflow(["local", "restart", "worker-2"]);
  await page.waitForFunction((count) => document.querySelector(".chart .line").getAttribute("d").split("M").length - 1 > count, lineCount);
});
