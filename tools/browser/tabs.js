// What the SDK's tests of tabs share. `ops/cli/tests/commands/sdk_tabs.rs` names the package and the deployment.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { extname, join } from "node:path";
import { after } from "node:test";
import { setTimeout } from "node:timers/promises";

import { launch, PATIENCE_MS } from "./browser.js";

const TYPES = { ".html": "text/html", ".js": "text/javascript", ".wasm": "application/wasm" };
export const PHONE = { model_version: 1, app_version: 6, platform: "android", language: "pt", region: "PT" };
export const WARNING = { link_category: "download", sender: "contact", score: 9 };

const files = readdirSync(process.env.PUBLIC, { withFileTypes: true }).filter((it) => it.isFile());
export const deployment = Object.fromEntries(files.map(({ name }) => [name, readFileSync(join(process.env.PUBLIC, name), "utf8")]));

/** The worker's wall clock is as far ahead as each message says. */
const WORKERS_CLOCK = `{
  const now = Date.now;
  addEventListener("message", ({ data }) => { Date.now = () => now() + data.aheadMs; });
}`;

const server = createServer(async ({ url }, response) => {
  const file = url === "/index.html" ? "<!doctype html>" : await readFile(join(process.env.PACKAGE, url)).catch(() => undefined);
  response.writeHead(file ? 200 : 404, { "Content-Type": TYPES[extname(url)] ?? "text/plain" });
  response.end(url === "/worker.js" ? WORKERS_CLOCK + file : file);
}).listen(0, "127.0.0.1");
await once(server, "listening");
export const origin = `http://127.0.0.1:${server.address().port}`;
const browser = await launch();
after(() => browser.close().then(() => server.close()));

/** A page cannot be given the deployment's own authority. */
export const newProfile = () => browser.newContext({ ignoreHTTPSErrors: true });

/** A new tab, in which Tally is open as `tally`, and `requests` lists what it has asked for. `prepare` runs in it first. */
export async function openTab(profile, { schema = deployment["schema.toml"], aheadMs = 0, prepare = () => {}, files = {} } = {}) {
  const tab = await profile.newPage();
  await tab.goto(`${origin}/index.html`);
  await tab.evaluate((aheadMs) => {
    const [post, send] = [Worker.prototype.postMessage, fetch];
    Worker.prototype.postMessage = function (message) {
      post.call(this, { ...message, aheadMs: window.aheadMs });
    };
    Object.assign(window, { aheadMs, requests: [], network: (...request) => send(...request) });
    window.fetch = (url, options) => {
      window.requests.push(new URL(url).pathname);
      return window.network(url, options);
    };
  }, aheadMs);
  await tab.evaluate(prepare);
  const open = async ([schema, deployment]) => {
    window.tally = await (await import("/index.js")).Tally.open(schema, { deployment });
  };
  await inTime("the opening", tab.evaluate(open, [schema, { ...deployment, ...files }]));
  return tab;
}

/** Calls a method of the tab's Tally. */
export const call = (tab, ...call) => inTime(call[0], tab.evaluate(([name, ...rest]) => window.tally[name](...rest), call));

export function inTime(what, promise) {
  return Promise.race([promise, setTimeout(PATIENCE_MS, 0, { ref: false }).then(() => assert.fail(`${what} did not return`))]);
}

export async function until(what, look, isGood = Boolean) {
  for (const began = Date.now(); ; await setTimeout(200)) {
    const seen = await look();
    if (isGood(seen)) return seen;
    assert.ok(Date.now() - began < 2 * PATIENCE_MS, `never ${what}: ${JSON.stringify(seen)}`);
  }
}

export async function agree(tab) {
  await call(tab, "optIn");
  await call(tab, "describe", PHONE);
  await written(tab);
  return tab;
}

/** Unlike `flush`, this has no limit that a busy machine could pass. */
export const written = (tab) => call(tab, "isOptedOut");

/** From now on, no request of the tab is answered. */
export const silence = (tab) =>
  tab.evaluate(() => {
    window.network = () => new Promise(() => {});
  });

/** Stops all scripts of the tab, now or at a `debugger` statement that `begin` leads to. Returns what thaws it. */
export async function freeze(tab, begin) {
  const tools = await tab.context().newCDPSession(tab);
  await tools.send("Debugger.enable");
  const paused = once(tools, "Debugger.paused");
  if (begin) tab.evaluate(begin).catch(() => {});
  else await tools.send("Debugger.pause");
  if (begin) await inTime("the freeze", paused);
  return () => tools.send("Debugger.disable");
}

/** Whether any stored file holds `text`. */
export const isStored = (tab, text) =>
  tab.evaluate(async (text) => {
    const result = (request) => new Promise((resolve) => request.addEventListener("success", () => resolve(request.result)));
    const database = await result(indexedDB.open("tally"));
    const files = await result(database.transaction("files").objectStore("files").getAll());
    database.close();
    return files.some((it) => typeof it !== "string" && new TextDecoder().decode(it).includes(text));
  }, text);
