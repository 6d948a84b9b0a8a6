// `tally console` before fronts that lie. The tests play those fronts, with the deployment's own certificate.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { createInterface } from "node:readline";
import { test } from "node:test";

import { PATIENCE_MS, launch, see } from "./browser.js";

const { TALLY, TALLY_DIR } = process.env;
const read = (name) => readFileSync(`${TALLY_DIR}/${name}`, "utf8").trim();
const TLS = { cert: read("machines/front-1/front-p256.pem"), key: read("machines/front-1/front-p256.key") };
const [HOST] = read("public/fronts.txt").split(":");
const FOLDERS_TOKEN = read("admin/engineer.token");

async function serve(t, server, host) {
  await once(server.listen(0, host), "listening");
  t.after(() => server.close().closeAllConnections());
  return `${host}:${server.address().port}`;
}

/** Each of `fronts` gives a request's status, document and headers. `heard` has every request that they got. */
async function stage(t, ...fronts) {
  const [heard, addresses] = [[], []];
  for (const answer of fronts) {
    const handle = (request, response) => {
      heard.push(request);
      const [status, document, headers] = answer(request);
      response.writeHead(status, headers).end(JSON.stringify(document));
    };
    addresses.push(await serve(t, https.createServer(TLS, handle), HOST));
  }
  writeFileSync(`${TALLY_DIR}/public/fronts.txt`, addresses.join("\n"));
  const browser = await launch();
  t.after(() => browser.close());
  const page = await (await browser.newContext({ ignoreHTTPSErrors: true })).newPage();
  page.setDefaultTimeout(PATIENCE_MS);
  return { heard, page, ...(await openDoor(t)) };
}

async function openDoor(t) {
  const door = spawn(TALLY, ["console"], { env: { TALLY_DIR }, stdio: ["ignore", "pipe", "inherit"] });
  t.after(() => door.kill());
  for await (const line of createInterface(door.stdout)) {
    const [origin, secret] = line.trim().split("/#token=");
    if (secret) return { link: line.trim(), origin, secret };
  }
  assert.fail("tally console printed no link");
}

const withToken = (token) => ({ headers: { Authorization: `Bearer ${token}` } });
const noJobs = () => [200, []];

test("a job named .. does not lead the page past the routes that are verified", async (t) => {
  const slots = { start: 525984, end: 526008 };
  const summary = { id: "..", name: "..", owner: "", description: "", state: "ended", releases_charged: 1 };
  const job = {
    ...{ name: "warnings-by-region", question: '{"from":"warnings"}', notes: "", max_cohorts: 1, k: 100, slots },
    dimensions: [{ column: "region", domain: { names: ["BR"] } }],
    counters: [{ name: "warnings", cap: 3 }],
    releases: [{ length: 24, share: "1/1" }],
  };
  const estimate = { value: 666666, low: 666600, high: 666732 };
  const lies = {
    "/api/time": { witnessed_time: (slots.end + 9) * 3600, log_size: 99 },
    "/api/jobs": [summary],
    "/api/": { summary, job, running_cost: null },
    "/api/releases": [{ job: "..", slots, standing: "released" }],
    [`/api/releases/${slots.start}/${slots.end}`]: {
      ...{ slots, hours_missed: 0, threshold: 100, measures: [], withheld: 0, totals: [] },
      columns: ["uploads", "warnings"].map((name) => ({ name, standard_deviation: 33, is_part: false })),
      rows: [{ labels: [{ name: "BR" }], estimates: [estimate, estimate], measures: [] }],
    },
  };
  const { page, link, heard } = await stage(t, ({ url }) => [url in lies ? 200 : 404, lies[url]]);
  await page.goto(link);
  assert.equal(await page.locator("main h1").textContent(), "This page could not be loaded");
  assert.deepEqual(
    heard.map(({ url }) => url),
    ["/api/jobs"],
  );
});

test("only the listed requests are passed on, and a file only if it has its hash", async (t) => {
  const { origin, secret, heard } = await stage(t, noJobs);
  const hash = "ab".repeat(32);
  const status = async (path, method) => (await fetch(origin + path, { method, ...withToken(secret) })).status;
  for (const path of ["/api/", "/api/metrics", `/api/jobs/${hash}/releases/1/2/raw`, "/console/other.js", "/v1/view/0"]) {
    assert.equal(await status(path, "GET"), 404, path);
  }
  for (const path of ["/api/sign-in/token", "/api/files", "/api/models", `/api/jobs/${hash}/other`]) {
    assert.equal(await status(path, "POST"), 404, path);
  }
  assert.equal(await status("/api/jobs/..%2F..%2Fmetrics/held-back/1", "GET"), 400);
  assert.equal(await status("/api/time?private=words", "GET"), 200);
  assert.equal(await status(`/v1/blobs/${hash}`, "GET"), 502);
  assert.deepEqual(
    heard.map(({ url }) => url),
    ["/api/time", `/v1/blobs/${hash}`],
  );
});

test("a front can neither send the user to a provider nor have what she pastes", async (t) => {
  const oidc = { provider: { authorization_endpoint: "https://provider.invalid/" }, client_id: "cloud-cli", scope: "admin" };
  const expired = { code: "expired_token", detail: "your sign-in has expired; paste your cloud key" };
  const { page, link, heard } = await stage(t, ({ url }) => (url === "/api/sign-in" ? [200, { oidc }] : [401, expired]));
  await page.goto(link);
  await see(page, "paste your cloud key");
  assert.equal(await page.getByRole("button", { name: "company account" }).count(), 0);
  await page.getByLabel("Token").fill("her-key-for-another-application-altogether");
  await Promise.all([page.waitForResponse("**/api/time"), page.keyboard.press("Enter")]);
  assert.deepEqual(
    heard.map(({ url, headers }) => [url, headers.authorization]),
    [["/api/jobs", `Bearer ${FOLDERS_TOKEN}`]],
  );
});

test("the browser holds no token that a front or another run accepts", async (t) => {
  const { page, link, origin, secret, heard } = await stage(t, noJobs);
  await page.goto(link);
  await see(page, "No results yet");
  assert.equal(heard[0].headers.authorization, `Bearer ${FOLDERS_TOKEN}`);
  assert.ok(!(link + (await page.evaluate(() => JSON.stringify(sessionStorage)))).includes(FOLDERS_TOKEN));
  assert.equal((await fetch(`${origin}/api/jobs`)).status, 401);
  assert.equal((await fetch(`${(await openDoor(t)).origin}/api/jobs`, withToken(secret))).status, 401);
});

test("a front sees and sets no cookie, and sends the browser nowhere", async (t) => {
  const meddling = { "Set-Cookie": "notebook=the-operators; Path=/", "Clear-Site-Data": '"cookies"', Location: "/elsewhere" };
  const { page, link, origin, heard } = await stage(t, ({ url }) => [url === "/api/jobs" ? 200 : 302, [], meddling]);
  await page.context().addCookies([{ name: "notebook", value: "secret", url: "http://127.0.0.1:8888", httpOnly: true }]);
  await page.goto(link);
  await see(page, "No results yet");
  assert.equal(await page.evaluate(async () => (await fetch("/log/checkpoint")).url), `${origin}/log/checkpoint`);
  const names = new Set(heard.flatMap(({ headers }) => Object.keys(headers)));
  assert.deepEqual([...names].sort(), ["authorization", "host"]);
  assert.deepEqual(
    (await page.context().cookies()).map(({ value }) => value),
    ["secret"],
  );
});

test("a front that is unavailable is passed over", async (t) => {
  const { page, link } = await stage(t, () => [503, { code: "starting", detail: "this front is starting" }], noJobs);
  await page.goto(link);
  assert.equal(await page.locator("main h1").textContent(), "No results yet");
});

test("another site cannot sign the user in as somebody else at a front's address", async (t) => {
  const { page, origin } = await stage(t, noJobs);
  // The pages are the same at every front.
  async function pages({ url }, response) {
    if (url === "/api/jobs") return response.end("[]");
    const answer = await fetch(origin + url);
    response.writeHead(answer.status, Object.fromEntries(answer.headers)).end(Buffer.from(await answer.arrayBuffer()));
  }
  const front = `https://${await serve(t, https.createServer(TLS, pages), "127.0.0.1")}`;
  const site = (_, response) => response.setHeader("Content-Type", "text/html").end("Another site");
  await page.goto(`http://${await serve(t, http.createServer(site), HOST)}`);
  const opened = page.context().waitForEvent("page");
  await page.evaluate((url) => void open(url), `${front}/#token=mallorys`);
  const tab = await opened;
  tab.setDefaultTimeout(PATIENCE_MS);
  assert.equal(await tab.locator("main h1").textContent(), "Sign in");
  assert.equal(await tab.evaluate(() => sessionStorage.getItem("token")), null);
  assert.equal(await tab.evaluate(() => opener === null), true);
});
