// The browser and the helpers of the dashboard's tests. DashboardIT starts a secured cluster and sets the environment variables.
import assert from "node:assert/strict";
import { execFileSync, execSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { after, afterEach, beforeEach } from "node:test";
import { chromium } from "playwright-core";

const { CLUSTER_DIRECTORY, KEYFLOW, CHROMIUM } = process.env;
export const readFile = (name) => readFileSync(`${CLUSTER_DIRECTORY}/${name}`, "utf8").trim();
export const token = readFile("security/read.token");
export const { nodes } = JSON.parse(readFile("cluster.json"));
export const coordinatorUrls = nodes.filter((node) => node.role === "coordinator").map((node) => `https://${node.http_address}/`);
export const sendSignal = (name, signal) => process.kill(nodes.find((node) => node.name === name).pid, signal);
const browser = await chromium.launch({ executablePath: CHROMIUM ?? execSync("command -v chromium").toString().trim() });
export let page;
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

export const waitForText = (selector, text) => page.locator(selector, { hasText: text }).first().waitFor();

export async function fetchJson(url) {
  const response = await page.request.get(url, { headers: { Authorization: `Bearer ${token}` }, failOnStatusCode: true });
  return response.json();
}

export const fetchLeaderUrl = async () => `https://${(await fetchJson(`${coordinatorUrls[0]}v1/leader`)).http_address}/`;

/** Opens the dashboard as a user who has signed in. */
export async function openDashboard(url = coordinatorUrls[0], userToken = token) {
  await page.addInitScript((value) => sessionStorage.setItem("keyflow-token", value), userToken);
  await page.goto(url, { waitUntil: "commit" });
  await waitForText("#state", "RUNNING");
}

export const runKeyflow = (args, input) => execFileSync(KEYFLOW, [...args, "--dir", CLUSTER_DIRECTORY], { input, stdio: "pipe" });

export async function lookUpKey(key, view) {
  await page.selectOption("#view", view);
  await page.fill("#key", key);
  await page.press("#key", "Enter");
}

export async function signIn(userToken) {
  await page.fill("#token", userToken);
  await page.press("#token", "Enter");
}

/** Returns the number of separate lines in the chart with `title`. */
export async function countChartLines(title) {
  const path = await page.locator(".chart", { hasText: title }).locator(".line").getAttribute("d");
  return path.split("M").length - 1;
}
