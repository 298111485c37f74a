// Drives the dashboard in Chromium. DashboardIT starts the secured cluster and sets the environment variables.
// The last tests stop a worker and the leader.
import assert from "node:assert/strict";
import { execFileSync, execSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { after, afterEach, beforeEach, test } from "node:test";
import { chromium } from "playwright-core";

const { CLUSTER_DIRECTORY, KEYFLOW, MARKUP_KEY, CHROMIUM } = process.env;
const PHONE_VIEWPORT = { width: 390, height: 844 };
const readFile = (name) => readFileSync(`${CLUSTER_DIRECTORY}/${name}`, "utf8").trim();
const token = readFile("security/read.token");
const { nodes } = JSON.parse(readFile("cluster.json"));
const coordinatorUrls = nodes.filter((node) => node.role === "coordinator").map((node) => `https://${node.http_address}/`);
const sendSignal = (name, signal) => process.kill(nodes.find((node) => node.name === name).pid, signal);
const browser = await chromium.launch({ executablePath: CHROMIUM ?? execSync("command -v chromium").toString().trim() });
let page;
let problems;

after(() => browser.close());

beforeEach(async () => {
  page = await browser.newPage({ ignoreHTTPSErrors: true });
  page.setDefaultTimeout(120_000);
  problems = [];
  page.on("pageerror", (error) => problems.push(error.stack));
  page.on("request", (request) => {
    if (!["127.0.0.1", "localhost"].includes(new URL(request.url()).hostname)) problems.push(`Outside request: ${request.url()}`);
  });
});

afterEach(async () => {
  await page.close();
  assert.deepEqual(problems, []);
});

const waitForText = (selector, text) => page.locator(selector, { hasText: text }).first().waitFor();

async function fetchJson(url) {
  const response = await page.request.get(url, { headers: { Authorization: `Bearer ${token}` }, failOnStatusCode: true });
  return response.json();
}

const fetchLeaderUrl = async () => `https://${(await fetchJson(`${coordinatorUrls[0]}v1/leader`)).http_address}/`;

/** Opens the dashboard as a user who has signed in. */
async function openDashboard(url = coordinatorUrls[0], userToken = token) {
  await page.addInitScript((value) => sessionStorage.setItem("keyflow-token", value), userToken);
  await page.goto(url, { waitUntil: "commit" });
  await waitForText("#state", "RUNNING");
}

function produceScan(parcelId) {
  const scan = { parcel_id: parcelId, scan_id: 1, event_time: 1, facility: "YYC", status: "ARRIVED", lat: 1, lon: 2 };
  execFileSync(KEYFLOW, ["produce", "--dir", CLUSTER_DIRECTORY], { input: JSON.stringify(scan) });
}

/** Opens the dashboard on a status with `workerCount` workers, and returns that status, which the test may change. */
async function openWithWorkers(workerCount) {
  const status = await fetchJson(`${await fetchLeaderUrl()}v1/status`);
  const worker = { ...status.workers[0], state: "SERVING", state_bytes: 1000, nanos_per_record: 1000, statistics_age_ms: 0, statistics_current: true, hot_keys: [] };
  status.workers = Array.from({ length: workerCount }, (_, index) => ({ ...worker, name: `worker-${index}` }));
  Object.assign(status, { state: "RUNNING", wait_reasons: [], source_lag_outdated: false, lag_ms: 0 });
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await openDashboard(await fetchLeaderUrl());
  return status;
}

async function lookUpKey(key, view) {
  await page.selectOption("#view", view);
  await page.fill("#key", key);
  await page.press("#key", "Enter");
}

test("shows no data until a valid token is entered", async () => {
  await page.goto(await fetchLeaderUrl());
  await page.fill("#token", `“${token}”`);
  await page.press("#token", "Enter");
  await page.reload();
  await waitForText("#notices", "Enter a read or admin token");
  await page.fill("#token", "invalid");
  await page.press("#token", "Enter");
  await waitForText("#notices", "refused the token");
  assert.equal(await page.locator("#workers td").count(), 0);

  await page.fill("#token", token);
  await page.press("#token", "Enter");
  await waitForText("#workers", "worker-1");
  await waitForText("#checkpoints", "COMPLETED");
  assert.equal(await page.isVisible("#sign-in"), false);
});

test("reads each view of a key from its owner, with numbers unchanged", async () => {
  await openDashboard();
  await lookUpKey("1Z001", "location");
  await waitForText("#answer", '"scan_count": 1');
  await waitForText("#answer", '"lat": 51.10');
  await page.selectOption("#view", "history");
  await waitForText("#answer", '"value": [');
  await lookUpKey("absent", "location");
  await waitForText("#answer", '"value": null');
  await waitForText("#answer .warning", "Not found");
  await lookUpKey("..", "location");
  await waitForText("#answer", '"parcel_id": ".."');
});

test("shows a key that contains markup and URL syntax as text", async () => {
  await openDashboard();
  await lookUpKey(MARKUP_KEY, "location");
  await waitForText("#answer", `"parcel_id": ${JSON.stringify(MARKUP_KEY)}`);
  await page.reload();
  await waitForText("#answer", '"scan_count": 1');
  assert.equal(await page.inputValue("#key"), MARKUP_KEY);
  assert.equal(await page.locator("img").count(), 0);
});

test("lists a rejected record with its partition", async () => {
  await openDashboard(coordinatorUrls[0], readFile("security/admin.token"));
  await waitForText("#rejected td", "scans-");
});

test("works on a follower under the name localhost, with a linked key", async () => {
  const leaderUrl = await fetchLeaderUrl();
  await openDashboard(`${coordinatorUrls.find((url) => url !== leaderUrl).replace("127.0.0.1", "localhost")}#key=1Z001`);
  await waitForText("#answer", '"scan_count": 1');
  await waitForText("#checkpoints", "COMPLETED");
});

test("dims only the panel whose request fails", async () => {
  await page.route("**/v1/rejected", (route) => route.fulfill({ status: 500, json: { error: "The store is down" } }));
  await openWithWorkers(3);
  await waitForText("#rejected-problem", "The store is down");
  assert.equal(await page.textContent("#state"), "RUNNING");
  assert.equal(await page.locator("#rejected.outdated").count(), 1);
});

test("lists the unhealthy one of 1,000 workers first and finds any other", async () => {
  const status = await openWithWorkers(1000);
  const hotKeys = [{ stage: "parcels", key: MARKUP_KEY, record_fraction: 0.5 }];
  Object.assign(status.workers[700], { name: MARKUP_KEY, state: "SUSPECTED", hot_keys: hotKeys });

  await waitForText("#workers tbody tr:first-child", MARKUP_KEY);
  assert.equal(await page.locator("#workers tbody tr").count(), 1000);
  assert.equal(await page.locator("img").count(), 0);
  await page.fill("#worker-filter", "worker-999");
  assert.deepEqual(await page.locator("#workers td:first-child").allTextContents(), ["worker-999"]);
  await page.locator("#hot-keys a").first().click();
  await waitForText("#answer", '"scan_count": 1');
});

test("shows the largest and the slowest of 200 workers on a phone", async () => {
  await page.setViewportSize(PHONE_VIEWPORT);
  const status = await openWithWorkers(200);
  status.workers[150].state_bytes = 2e9;
  status.workers[170].nanos_per_record = 90_000;
  Object.assign(status, { unprotected_key_group_count: 82, held_key_count: 7, handoff: { epoch: 9, phase: "PREPARING", cause: "a drain" } });

  await waitForText("#extremes", /Largest: worker-150, 2 GB.*Slowest: worker-170, 90 µs/);
  await waitForText("#facts", /82 key groups have none.*PREPARING: a drain.*Held keys7/);
  await page.click("#workers th:has-text('Size')");
  for (const text of ["worker-150", "2 GB"]) {
    const box = await page.locator("#workers tbody tr:first-child td", { hasText: text }).boundingBox();
    assert.ok(box.x >= 0 && box.x + box.width <= PHONE_VIEWPORT.width, `${text} is at ${JSON.stringify(box)}`);
  }
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), PHONE_VIEWPORT.width);
});

test("keeps the selection and the focus while rows change and move", async () => {
  const status = await openWithWorkers(3);
  await page.focus("#workers th button");
  await page.locator("#workers td", { hasText: "worker-2" }).evaluate((cell) => getSelection().selectAllChildren(cell));
  status.workers[2].state = "SUSPECTED";

  await waitForText("#workers tbody tr:first-child", "SUSPECTED");
  assert.deepEqual(await page.evaluate(() => [String(getSelection()), document.activeElement.textContent]), ["worker-2", "Name"]);
});

test("calls a lookup live only while its owner serves without lag", async () => {
  const status = await openWithWorkers(3);
  await lookUpKey("1Z001", "location");
  await waitForText("#outcome", /Live/);

  status.lag_ms = 18_000;
  await waitForText("#answer:has(.outdated)", "now lags by 18.00 s");
  Object.assign(status, { state: "WAITING", lag_ms: 0 });
  status.workers.forEach((worker) => (worker.state = "RESTORING"));
  await waitForText("#answer:has(.outdated)", "No current answer. The job is WAITING");
});

test("links a hot key to a view of its stage, and refuses an unknown view", async () => {
  const job = await fetchJson(`${await fetchLeaderUrl()}v1/job`);
  assert.deepEqual(job.views_by_stage, { parcels: job.views });
  job.views_by_stage = { parcels: ["location"], second: ["history"] };
  await page.route("**/v1/job", (route) => route.fulfill({ json: job }));
  const status = await openWithWorkers(3);
  status.workers[0].hot_keys = [{ stage: "second", key: "1Z001", record_fraction: 0.5 }];

  await page.locator("#hot-keys a").click();
  await waitForText("#answer", '"value": [');
  await page.evaluate(() => (location.hash = "key=1Z001&view=typo"));
  await waitForText("#outcome", "The job has no view 'typo'");
  assert.equal(await page.textContent("#envelope"), "");
});

test("shows figures as unknown while an owner has no current sample", async () => {
  const status = await openWithWorkers(3);
  Object.assign(status.workers[1], { state: "SUSPECTED", key_group_count: 1, statistics_current: false, nanos_per_record: 0 });
  status.source_lag_outdated = true;

  await waitForText("#summary", "2 workers, 1 suspected · keys unknown");
  await waitForText("#facts", "Held keysUnknown");
  await waitForText("#charts", "Records/sunknown");
  await waitForText("#extremes", "Slowest: unknown, worker-1 has no current sample");
  await waitForText("#workers tr:has-text('worker-0')", "unknown");

  await page.unroute("**/v1/status");
  await waitForText("#summary", /3 workers · \d+ keys/);
});

test("dims its figures before a request to a silent leader times out", async () => {
  await page.addInitScript(() => (AbortSignal.timeout = () => new AbortController().signal));
  await openDashboard(await fetchLeaderUrl());
  await page.route("**/v1/status", () => {});

  await page.waitForSelector("#workers.outdated");
});

test("shows a degraded state while Kafka is paused", async () => {
  await openDashboard();
  await page.waitForSelector("#state .healthy");
  sendSignal("kafka", "SIGSTOP");
  await waitForText("#state .warning", "DEGRADED").finally(() => sendSignal("kafka", "SIGCONT"));
  await page.waitForSelector("#state .healthy");
});

test("follows a key's changes across the silent loss of its owner", async () => {
  await openDashboard();
  await lookUpKey("live", "location");
  await waitForText("#answer", "Not found");
  produceScan("live");
  await waitForText("#answer", '"scan_count": 1');

  const owner = (await fetchJson(`${coordinatorUrls[0]}v1/locations/live`)).worker;
  const warning = page.waitForFunction(() => document.querySelector("#answer:has(.outdated)")?.textContent);
  sendSignal(owner, "SIGSTOP");
  assert.doesNotMatch(await (await warning).jsonValue(), /certificate/);
  await waitForText("#envelope:not(.outdated)", '"scan_count": 1');
  produceScan("live");
  await waitForText("#envelope:not(.outdated)", '"scan_count": 2');
  sendSignal(owner, "SIGKILL");
});

test("follows the leader after its own coordinator is killed, and dates its figures without one", async () => {
  const leaderUrl = await fetchLeaderUrl();
  const { leader, attempt } = await fetchJson(`${leaderUrl}v1/status`);
  await openDashboard(leaderUrl);
  sendSignal(leader, "SIGKILL");

  await waitForText("#summary:not(.outdated)", new RegExp(`leader (?!${leader})`));
  await waitForText("#coordinators", "UNREACHABLE");
  await waitForText("#recoveries td:first-child", new RegExp(`^${attempt}$`));
  await lookUpKey("1Z001", "location");
  await waitForText("#answer", '"scan_count": 1');

  sendSignal(/leader (\S+)/.exec(await page.textContent("#summary"))[1], "SIGKILL");
  await waitForText("#notices", "Not updated since");
  assert.equal(await page.textContent("#state"), "UNKNOWN");
  assert.equal(await page.locator("#workers.outdated, #summary.outdated").count(), 2);
});
