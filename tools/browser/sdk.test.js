// The example page, with the packed npm file, against a deployment on other origins. `sdk_packages.rs` sets both up.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { extname, join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { launch } from "./browser.js";

const TYPES = { ".html": "text/html", ".js": "text/javascript", ".wasm": "application/wasm" };
const QUESTION = "It counts warnings, by model_version and by region.";
const [first, second] = process.env.CREDENTIALS.split(" ").map((credential, id) => ({ id: `${id}`, credential }));

/** Calls a method of the page's Tally. */
const call = (page, ...call) => page.evaluate(async ([name, ...rest]) => (await import("./app.js")).tally[name](...rest), call);

async function until(what, look, isGood) {
  for (const began = Date.now(); ; await setTimeout(500)) {
    const seen = await look();
    if (isGood(seen)) return seen;
    assert.ok(Date.now() - began < 300_000, `never ${what}: ${JSON.stringify(seen)}`);
  }
}
const says = (code, ...rest) => until(code, () => call(...rest), (it) => it.code === code);

async function click(page, ...buttons) {
  // Once this has answered, the page has set its handlers.
  await call(page, "flush");
  for (const button of buttons) await page.click(`#${button}`);
  await call(page, "flush");
}

test("a page is reloaded before its receipt, shares its phone with another tab, and is evicted", async (t) => {
  const server = createServer(async ({ url }, response) => {
    const file = await readFile(join(process.env.APP, url)).catch(() => undefined);
    response.writeHead(file ? 200 : 404, { "Content-Type": TYPES[extname(url)] ?? "text/plain" }).end(file);
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  const [origin, browser] = [`http://127.0.0.1:${server.address().port}`, await launch()];
  t.after(() => browser.close().then(() => server.close()));

  // A page cannot be given the deployment's own authority.
  const [context, uploads, faults] = [await browser.newContext({ ignoreHTTPSErrors: true }), [], []];
  context.setDefaultTimeout(300_000);
  context.on("weberror", (error) => faults.push(error.error().stack));
  context.on("request", (it) => it.url().startsWith(origin) || !it.headers().referer || faults.push(`a referrer: ${it.url()}`));
  // The first upload that is answered never hears so. Playwright's own interception would answer preflights in the servers' place.
  await context.exposeFunction("isFirstUpload", (bytes) => uploads.push(bytes) === 1);
  await context.addInitScript(() => {
    const send = fetch;
    window.fetch = async (url, options) => {
      const response = await send(url, options);
      const isHeld = url.endsWith("/v1/upload") && response.ok && (await window.isFirstUpload(options.body.join()));
      return isHeld ? new Promise(() => {}) : response;
    };
  });
  const page = await context.newPage();
  await page.goto(`${origin}/index.html`);

  await click(page, "warn");
  assert.equal((await call(page, "checkIn")).code, "opted-out");
  await click(page, "agree");
  // The app's sign-in never answers. A signal must end the wait for it, and so must an opt-out.
  const hang = async (optsOut) => {
    const [{ tally }, stop] = [await import("./app.js"), new AbortController()];
    const credential = () => new Promise(() => (optsOut ? tally.optOut() : stop.abort()));
    return [(await tally.fetchTokens({ id: "0", credential }, stop.signal)).code, await tally.isOptedOut()];
  };
  await until("stopped", () => page.evaluate(hang, false), ([code]) => code === "stopped");
  await until("opted out", () => page.evaluate(hang, true), ([, isOptedOut]) => isOptedOut);
  await click(page, "agree", "warn");
  await call(page, "record", "scam_reports", { link_category: "download", sender: 1.5, warned: "yes" });
  await call(page, "testBackdateInstallation");
  assert.match((await call(page, "recordingErrors")).map((it) => it.message).join("\n"), /^a row of scam_reports was refused.*sender.*$/);
  await says("stocked", page, "fetchTokens", first);

  const stopped = await page.evaluate(async () => (await import("./app.js")).tally.checkIn(AbortSignal.abort()));
  assert.equal(stopped.code, "stopped");
  const ours = (it) => it.jobs.find((job) => job.name === "modest");
  const verified = await call(page, "verification");
  assert.deepEqual([ours(verified).question, ours(verified).epsilon, ours(verified).k], [QUESTION, 0.5, 50]);
  assert.ok(verified.witnesses.length > 0 && verified.builds[0].endorsers.length > 0, JSON.stringify(verified));

  await call(page, "testMakeCheckInDue");
  await page.reload();
  await until("an upload", () => uploads.length, Boolean);
  await page.reload();
  const history = await until("a receipt", () => call(page, "history"), (it) => it[0].delivery === "saved");
  assert.deepEqual(history.map((it) => ours(it).counts), [["model_version 1, region PT: warnings 1"]]);
  assert.match(history[0].text, /its privacy budget needs a meter/);
  assert.ok(uploads.length > 1 && new Set(uploads).size === 1);

  const other = await context.newPage();
  await other.goto(`${origin}/index.html`);
  await says("day-used", other, "checkIn");
  await other.close();

  // The page stays open, so its worker still holds the phone. With another account it can upload again on the same day.
  await (await context.newCDPSession(page)).send("Storage.clearDataForOrigin", { origin, storageTypes: "indexeddb" });
  assert.deepEqual([await call(page, "isOptedOut"), await call(page, "history")], [true, []]);
  await click(page, "agree", "warn");
  // The issuer's 409 must be readable across origins, or this would be "unissued" with an error of the network.
  await until("a refusal", () => call(page, "fetchTokens", first), (it) => it.code === "unissued" && !it.detail.includes("("));
  await says("stocked", page, "fetchTokens", second);
  await says("saved", page, "checkIn");
  const [again] = await call(page, "history");
  assert.deepEqual([ours(again).declined, ours(again).counts], [true, []]);
  assert.match(again.text, /an earlier installation may have used up its privacy budget/);

  await click(page, "refuse");
  await page.reload();
  assert.deepEqual([await call(page, "isOptedOut"), await call(page, "history"), faults], [true, [], []]);
});
