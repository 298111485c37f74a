// Drives the dashboard in Chromium. DashboardIT starts the secured cluster and sets the environment variables.
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { after, afterEach, beforeEach, test } from "node:test";
import { chromium } from "playwright-core";

const { COORDINATOR_URLS, TOKEN_FILE, MARKUP_KEY, CHROMIUM } = process.env;
const token = readFileSync(TOKEN_FILE, "utf8").trim();
const coordinatorUrls = COORDINATOR_URLS.split(",");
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
    if (new URL(request.url()).hostname !== "127.0.0.1") problems.push(`Outside request: ${request.url()}`);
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

/** Opens the dashboard as a user who has signed in to every coordinator. */
async function openDashboard(url = coordinatorUrls[0]) {
  await page.addInitScript((value) => sessionStorage.setItem("keyflow-token", value), token);
  await page.goto(url, { waitUntil: "commit" });
  await waitForText("#state", "RUNNING");
}

async function lookUpKey(key, view) {
  await page.selectOption("#view", view);
  await page.fill("#key", key);
  await page.press("#key", "Enter");
}

test("shows no data until a valid token is entered", async () => {
  await page.goto(await fetchLeaderUrl());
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
  await lookUpKey("1Z001", "history");
  await waitForText("#answer", '"value": [');
  await lookUpKey("absent", "location");
  await waitForText("#answer", '"value": null');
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
  await openDashboard();
  await waitForText("#rejected td", "scans-");
});

test("moves from a follower to the leader and keeps the linked key", async () => {
  const leaderUrl = await fetchLeaderUrl();
  await openDashboard(`${coordinatorUrls.find((url) => url !== leaderUrl)}#key=1Z001`);
  await waitForText("#answer", '"scan_count": 1');
  assert.equal(`${new URL(page.url()).origin}/`, await fetchLeaderUrl());
});

test("lists the unhealthy one of 1,000 workers first and finds any other", async () => {
  const status = await fetchJson(`${await fetchLeaderUrl()}v1/status`);
  status.workers = Array.from({ length: 1000 }, (_, index) => ({
    ...status.workers[0],
    name: index === 700 ? MARKUP_KEY : `worker-${index}`,
    state: index === 700 ? "SUSPECTED" : "SERVING",
    hot_keys: [{ stage: "parcels", key: MARKUP_KEY, record_fraction: 0.5 }],
  }));
  await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, state: "RUNNING" } }));
  await openDashboard(await fetchLeaderUrl());

  await waitForText("#workers caption", "100 of 1000");
  assert.equal(await page.locator("#workers td").first().textContent(), MARKUP_KEY);
  assert.equal(await page.locator("img").count(), 0);
  await page.fill("#worker-filter", "worker-999");
  assert.deepEqual(await page.locator("#workers td:first-child").allTextContents(), ["worker-999"]);
  await page.locator("#hot-keys a").first().click();
  await waitForText("#answer", '"scan_count": 1');
});
