// Browsers that get their tokens on one day, and come back twelve days later, when the next is due, against a real deployment.

import assert from "node:assert/strict";
import { renameSync, writeFileSync } from "node:fs";
import { describe, test } from "node:test";

import { agree, call, deployment, freeze, inTime, newProfile, openTab, silence, until, WARNING, written } from "./tabs.js";

const DAY_SECONDS = 86_400;
const DAYS_AWAY = 12;
const { CLOCK, BANNERS, CREDENTIALS, NEXT_RUN, START } = process.env;
const accounts = CREDENTIALS.split(" ").map((credential, id) => ({ id: `${id}`, credential }));
const aheadBy = (days) => 1000 * (Number(START) + days * DAY_SECONDS) - Date.now();
const told = async (tab, job) => (await call(tab, "history")).flatMap((it) => it.jobs.find(({ name }) => name === job).counts);
const requests = (tab) => tab.evaluate(() => window.requests);

/** The second that was drawn for the fetch of a shared run. */
const fetchMoment = (tab) =>
  tab.evaluate(async () => {
    const result = (request) => new Promise((resolve) => request.addEventListener("success", () => resolve(request.result)));
    const file = await result((await result(indexedDB.open("tally"))).transaction("files").objectStore("files").get("file/fetch-moment"));
    return file ? new DataView(file.buffer).getUint32(0, true) : (Date.now() + window.aheadMs) / 1000;
  });

/** Prepares a tab each of whose steps begins at this Unix time, however slow the machine is. */
const stopClock = (seconds) => `{
  const post = Worker.prototype.postMessage;
  Worker.prototype.postMessage = function (message) {
    window.aheadMs = ${1000 * seconds} - Date.now();
    post.call(this, message);
  };
}`;

/** A browser that has its token for this run of days, and has yet to get that of the next. */
async function newBrowser(doesDailyWork = true) {
  const [profile, account] = [await newProfile(), accounts.pop()];
  const tab = await agree(await openTab(profile, { aheadMs: aheadBy(0) }));
  await call(tab, "testBackdateInstallation");
  await tab.evaluate((withheld) => {
    const send = window.network;
    window.network = async (url, options) => {
      if (url.endsWith(`/v1/tokens/${withheld}`)) throw new Error("withheld");
      const response = await send(url, options);
      window.hasToken ||= url.includes("/v1/tokens/") && response.ok;
      return response;
    };
  }, NEXT_RUN);
  await until("a token", () => call(tab, "fetchTokens", account).then(() => tab.evaluate(() => window.hasToken)));
  if (doesDailyWork) await call(tab, "doDailyWork");
  await tab.close();
  return { account, comeBack: (options) => openTab(profile, { aheadMs: aheadBy(DAYS_AWAY), ...options }) };
}

const [scout, rare, roving, eager, updated, sleepy] = await Promise.all([newBrowser(false), ...Array.from({ length: 5 }, () => newBrowser())]);

const legs = [{ from_real_ms: Date.now(), protocol_s: Number(START) + DAYS_AWAY * DAY_SECONDS, speed: 10 }];
writeFileSync(`${CLOCK}.new`, JSON.stringify({ legs }));
renameSync(`${CLOCK}.new`, CLOCK);
const scoutsTab = await scout.comeBack();
await until("the new day", () => call(scoutsTab, "checkIn"), (it) => it.code === "saved");
await until("the issuer", () => call(scoutsTab, "fetchTokens", scout.account), (it) => it.code === "stocked");

/** Returns once the tab's upload is saved, by later runs if the first met a busy server. */
const untilSaved = (tab) =>
  until("a receipt", () => call(tab, "doDailyWork").then(() => call(tab, "history")), (it) => it[0]?.delivery === "saved");

/** Both tasks were in this run, and each succeeded, unless a request of its own failed: its detail then ends with why. */
function assertShared(work) {
  const ended = (task, code) => task?.code === code || (task?.outcome === "retry" && task.detail.endsWith(")"));
  assert.ok(ended(work.checkIn, "saved") && ended(work.tokens, "stocked"), JSON.stringify(work));
}

describe("a page", { concurrency: true }, () => {
  test("that is seldom visited checks in and gets its next token in one run", async () => {
    const work = await call(await rare.comeBack(), "doDailyWork", { account: rare.account });
    assertShared(work);
  });

  test("goes on with such a run, and its fetch's moment, when the one before it was closed", async () => {
    const first = await roving.comeBack();
    await silence(first);
    await first.evaluate((account) => void window.tally.doDailyWork({ account }), roving.account);
    await until("a request", async () => (await requests(first)).length);
    await first.close();
    const moment = await fetchMoment(await roving.comeBack());
    const work = await call(await roving.comeBack({ prepare: stopClock(moment - 15) }), "doDailyWork", { account: roving.account });
    assertShared(work);
  });

  test("fetches no token that can wait just after its upload, which has the rows that tabs wrote meanwhile", async () => {
    const [tab, other] = [await eager.comeBack(), await eager.comeBack()];
    await tab.evaluate(() => {
      const [send, opened] = [window.network, new Promise((resolve) => Object.assign(window, { letGo: resolve }))];
      window.network = (...request) => opened.then(() => send(...request));
      window.work = window.tally.doDailyWork();
    });
    await until("a request", async () => (await requests(tab)).length);
    for (const writer of [other, tab, other]) await call(writer, "record", "warnings", WARNING).then(() => written(writer));
    const work = await inTime("the run", tab.evaluate(() => window.letGo() ?? window.work));
    assert.ok(work.checkIn, `the rows ended the task: ${JSON.stringify(work)}`);
    await untilSaved(tab);
    assert.deepEqual(await told(other, "warnings"), ["region PT: warnings 3"]);

    await tab.evaluate(() => {
      window.aheadMs += 60_000;
      window.requests.length = 0;
    });
    assert.deepEqual([(await call(tab, "fetchTokens", eager.account)).code, await requests(tab)], ["busy", []]);
  });

  test("from before the site's update counts the rows of the new page", async () => {
    const old = await updated.comeBack();
    const fresh = await updated.comeBack({ schema: deployment["schema.toml"] + BANNERS });
    await call(fresh, "record", "banners", {});
    await written(fresh);
    await fresh.close();
    await call(old, "record", "warnings", WARNING);
    await untilSaved(old);
    assert.deepEqual([await told(old, "banners"), await told(old, "warnings")], [["region PT: banners 1"], ["region PT: warnings 1"]]);
  });

  test("that is frozen as it seals does not upload once the user has opted out in another", async () => {
    const [frozen, other] = [await sleepy.comeBack(), await sleepy.comeBack()];
    const thaw = await freeze(frozen, () => {
      // It is frozen once the upload is stored, and hears of nothing afterwards.
      const [close, put] = [IDBDatabase.prototype.close, IDBObjectStore.prototype.put];
      IDBObjectStore.prototype.put = function (bytes, key) {
        if (key.startsWith("file/history-")) {
          IDBDatabase.prototype.close = function () {
            IDBDatabase.prototype.close = close;
            close.call(this);
            // biome-ignore lint/suspicious/noDebugger: it is how the tab freezes here
            debugger;
          };
        }
        return put.call(this, bytes, key);
      };
      window.checkedIn = window.tally.checkIn();
    });
    await other.evaluate(() => {
      BroadcastChannel.prototype.postMessage = () => {};
    });
    await call(other, "optOut");
    await thaw();
    const { code } = await inTime("the check-in", frozen.evaluate(() => window.checkedIn));
    assert.deepEqual([code, (await requests(frozen)).includes("/v1/upload")], ["opted-out", false]);
  });
});
