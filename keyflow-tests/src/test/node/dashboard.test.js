// Drives the dashboard of the parcel job in Chromium. The last tests stop a worker and the leader.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  coordinatorUrls, countChartLines, fetchJson, fetchLeaderUrl, lookUpKey, openDashboard, page, readFile, runKeyflow, sendSignal, signIn, token, waitForText,
} from "./dashboard-fixture.js";

const { MARKUP_KEY } = process.env;
const PHONE_VIEWPORT = { width: 390, height: 844 };
const MINUTE_MILLIS = 60_000;

function produceScan(parcelId) {
  const scan = { parcel_id: parcelId, scan_id: 1, event_time: 1, facility: "YYC", status: "ARRIVED", lat: 1, lon: 2 };
  runKeyflow(["produce"], JSON.stringify(scan));
}

const createHotKey = (key, stage = "parcels") => ({ stage, key, truncated: false, worker: "worker-0", records_per_second: 50 });
const LOAD = { records_in_per_second: 900, records_out_per_second: 0, busy_ratio: 0.1, max_busy_ratio: 0.1, backpressure_ratio: 0 };

/** Answers the requests for the history with one sample a minute, and returns that history, which the test may change. */
async function routeHistory(minuteCount) {
  const nowMillis = Date.now();
  const samples = Array.from({ length: minuteCount }, (_, index) => ({
    start_time_ms: nowMillis - (minuteCount - index) * MINUTE_MILLIS,
    end_time_ms: nowMillis - (minuteCount - index - 1) * MINUTE_MILLIS,
    ...{ lag_ms: 100, source_lag_records: 0, records_per_second: 900, queries_per_second: 0, worker_count: 3, bottleneck: null },
    ...{ operators: [{ id: "stage:parcels", ...LOAD }], hot_keys: [] },
  }));
  const history = { now_ms: nowMillis, samples, incidents: [] };
  await page.route(/\/v1\/history/, (route) => {
    const sinceMillis = Number(new URL(route.request().url()).searchParams.get("since_ms"));
    const selectRecent = (items) => items.filter((item) => (item.end_time_ms ?? Infinity) > sinceMillis);
    return route.fulfill({ json: { now_ms: nowMillis, samples: selectRecent(history.samples), incidents: selectRecent(history.incidents) } });
  });
  return history;
}

/** Opens the dashboard on a status with `workerCount` workers, and returns that status, which the test may change. */
async function openWithWorkers(workerCount) {
  const status = await fetchJson(`${await fetchLeaderUrl()}v1/status`);
  const worker = { ...status.workers[0], state: "SERVING", state_bytes: 1000, nanos_per_record: 1000, statistics_age_ms: 0, statistics_current: true };
  status.workers = Array.from({ length: workerCount }, (_, index) => ({ ...worker, name: `worker-${index}` }));
  Object.assign(status, { state: "RUNNING", health: "HEALTHY", wait_reasons: [], incidents: [], source_lag_outdated: false, lag_ms: 0 });
  Object.assign(status, { bottleneck: null, slowest_worker: null, hot_keys: [] });
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await openDashboard(await fetchLeaderUrl());
  return status;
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
  status.hot_keys = [createHotKey(MARKUP_KEY)];
  Object.assign(status.workers[700], { name: MARKUP_KEY, state: "SUSPECTED" });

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
  status.slowest_worker = "worker-170";
  Object.assign(status, { unprotected_key_group_count: 82, held_key_count: 7, handoff: { epoch: 9, phase: "PREPARING", cause: "a drain" } });

  await waitForText("#extremes", /Largest: worker-150, 2 GB.*Slowest: worker-170/);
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
  status.hot_keys = [createHotKey("1Z001", "second")];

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
  await waitForText("#charts", "Input records/sunknown");
  await waitForText("#graph", "Load unknown");
  await waitForText("#hot-keys", "Unknown");
  await waitForText("#extremes", "Largest: unknown");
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

test("reports each wrong token", async () => {
  await page.goto(await fetchLeaderUrl());
  await signIn("first");
  await waitForText("#notices", "The cluster refused the token.");
  await signIn("second");
  await waitForText("#notices", "The cluster refused the token of attempt 2.");
  assert.equal(await page.inputValue("#token"), "");
  assert.equal(await page.isVisible("#sign-out"), false);
});

test("removes the token and the data at sign-out", async () => {
  await page.goto(`${await fetchLeaderUrl()}#key=1Z001`);
  await signIn(token);
  await waitForText("#answer", '"scan_count": 1');

  await page.press("#sign-out", "Enter");
  await waitForText("#notices", "Enter a read or admin token");
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  assert.doesNotMatch(page.url() + (await page.content()), /worker-1|1Z001/);
});

test("signs out while its own coordinator is unreachable (expected failure 239)", async () => {
  await page.goto(await fetchLeaderUrl());
  await signIn(token);
  await waitForText("#workers", "worker-1");
  await page.route((url) => url.pathname === "/", (route) => route.abort());

  await page.press("#sign-out", "Enter");

  const signInForm = page.locator("#sign-in").waitFor({ timeout: 3000 });
  await assert.rejects(signInForm, { name: "TimeoutError" }, "The test of known issue 239 passed. Remove the README's entry.");
});

test("labels the records that sources read apart from the events that stages process", async () => {
  const status = await openWithWorkers(1);
  status.records_per_second = 100;
  Object.assign(status.workers[0], { source_records_per_second: 100, records_per_second: 300 });

  await waitForText("#charts", "Input records/s100");
  const [headings, cells] = await Promise.all(["th", "td"].map((name) => page.locator(`#workers ${name}`).allTextContents()));
  assert.deepEqual(["Input records/s", "Events/s"].map((title) => cells[headings.indexOf(title)]), ["100", "300"]);
  assert.equal(await page.getByText("Records/s", { exact: true }).count(), 0);
});

test("calls only the worker slowest that the leader names", async () => {
  const status = await openWithWorkers(3);
  status.workers[0].nanos_per_record = 1100;
  await waitForText("#workers", "1.1 µs");
  assert.match(await page.textContent("#extremes"), /Slowest: none/);

  status.slowest_worker = "worker-2";
  await waitForText("#extremes", "Slowest: worker-2");
});

test("does not vouch for backups while the job is not running", async () => {
  const status = await openWithWorkers(3);
  Object.assign(status, { unprotected_key_group_count: 0, underprotected_key_group_count: 0, redundancy_gaps: [] });
  await waitForText("#facts", "Every key group has one");

  status.state = "WAITING";
  await waitForText("#facts", "RedundancyUnknownBackupsUnknown");
});

test("finds a hot key that contains a line break", async () => {
  produceScan("first\nsecond");
  const status = await openWithWorkers(3);
  status.hot_keys = [createHotKey("first\nsecond")];

  await page.locator("#hot-keys a").press("Enter");
  await waitForText("#answer", '"scan_count": 1');
});

test("gives no reason for a lookup while one coordinator is unreachable", async () => {
  await openDashboard();
  await page.route(`${coordinatorUrls[0]}v1/locations*`, (route) => route.abort());
  await page.evaluate(() => {
    const outcome = document.getElementById("outcome");
    window.outcomes = [];
    new MutationObserver(() => window.outcomes.push(outcome.textContent)).observe(outcome, { childList: true });
  });

  await lookUpKey("1Z001", "location");
  await waitForText("#outcome", /^Found/);
  assert.doesNotMatch(await page.evaluate(() => window.outcomes.join()), /No current answer/);
});

test("draws each edge of a graph outside its operators, and marks the bottleneck", async () => {
  const status = await openWithWorkers(3);
  const createOperator = (kind, name, ...inputs) => ({ id: name, kind, name, inputs, load: LOAD });
  status.operators = [
    createOperator("SOURCE", "scans"),
    createOperator("STAGE", "parcels", "scans"),
    { ...createOperator("STAGE", MARKUP_KEY, "parcels"), load: { ...LOAD, max_busy_ratio: 0.98, busiest_worker: "worker-2" } },
    createOperator("SINK", "alerts", "scans", MARKUP_KEY),
  ];
  status.bottleneck = { operator: MARKUP_KEY, cause: "SKEW", worker: "worker-2", hot_key: null, message: `Split ${MARKUP_KEY}.` };

  await waitForText("#bottleneck", `Split ${MARKUP_KEY}.`);
  await waitForText("#graph .bottleneck", /900\/s in, 0\/s outBusy10%Busiest task, worker-298%Backpressure0%/);
  assert.equal(await page.textContent("#graph .bottleneck b"), MARKUP_KEY);
  assert.equal(await page.locator("img").count(), 0);
  for (const viewport of [{ width: 1500, height: 900 }, PHONE_VIEWPORT]) {
    await page.setViewportSize(viewport);
    await page.locator(viewport === PHONE_VIEWPORT ? "#graph .vertical" : "#graph .layers:not(.vertical)").waitFor();
    const crossings = await page.locator("#graph .edges path").evaluateAll((paths) =>
      paths.map((path) => {
        const boxes = [...document.querySelectorAll("#graph .operator")].map((operator) => operator.getBoundingClientRect());
        const points = [0.25, 0.5, 0.75].map((fraction) => path.getPointAtLength(fraction * path.getTotalLength()).matrixTransform(path.getScreenCTM()));
        return points.some(({ x, y }) => boxes.some((box) => x > box.left + 1 && x < box.right - 1 && y > box.top + 1 && y < box.bottom - 1));
      }),
    );
    // The edge from scans to alerts has three parts.
    assert.deepEqual(crossings, Array(6).fill(false));
  }
});

test("breaks a chart's line where the history has no sample or no value", async () => {
  const history = await routeHistory(12);
  history.samples[8].records_per_second = null;
  history.samples.splice(3, 2);
  await openDashboard();

  await waitForText("#charts", "Peak 900");
  assert.deepEqual([await countChartLines("Input records/s"), await countChartLines("Lag in time")], [3, 2]);
  await page.locator("#time-slider").fill("60");
  await waitForText("#inspection", "No data at");
});

test("explains an overload of three hours ago, by keyboard", async () => {
  const history = await routeHistory(300);
  const overloaded = history.samples.slice(120, 123);
  overloaded.forEach((sample, index) => {
    Object.assign(sample, { lag_ms: 30_000 * (index + 1), bottleneck: "stage:parcels", hot_keys: [createHotKey(MARKUP_KEY)] });
    sample.operators[0].max_busy_ratio = 0.99;
  });
  const period = { start_time_ms: overloaded[0].start_time_ms, end_time_ms: overloaded[2].end_time_ms - 1 };
  history.incidents.push({ kind: "OVERLOAD", subject: "stage:parcels", ...period, cause: `${MARKUP_KEY} saturates worker-0.` });
  history.incidents.push({ kind: "HANDOFF", subject: null, ...history.samples[200], cause: "A drain." });
  await openDashboard();

  await waitForText("#incidents tbody tr:first-child", "HANDOFF");
  await page.selectOption("#incident-kind", "OVERLOAD");
  await waitForText("#last-overload", `${MARKUP_KEY} saturates worker-0.Hot keys at their peak: ${MARKUP_KEY} (50 events/s in parcels on worker-0)`);
  await waitForText("#charts", "Peak 100 ms");
  await page.waitForRequest(/since_ms/);
  await page.waitForRequest(/since_ms/);
  await page.press("#periods button:text-is('6 h')", "Enter");
  await waitForText("#charts", "Peak 1 min 30 s");
  assert.equal(await countChartLines("Lag in time"), 1);
  await page.press("#incidents td button", "Enter");
  await waitForText("#inspection-facts", "Lag in time1 min 30 s");
  await waitForText("#inspection-graph .bottleneck", /parcels.*99%/);
  assert.equal(await page.locator("img").count(), 0);
  await page.press("#time-slider", "Home");
  await waitForText("#inspection-facts", "Lag in time100 ms");
  assert.equal(await page.locator("#inspection-graph .bottleneck").count(), 0);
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
