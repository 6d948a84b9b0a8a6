// What a page must do with no server at all: with full storage, frozen tabs, a silent network and a computer that sleeps.

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { agree, call, freeze, inTime, isStored, newProfile, openTab, origin, silence, until, WARNING, written } from "./tabs.js";

const DOMAIN = "private-example.com";
const HOUR_MS = 3_600_000;
const ACCOUNT = { id: "zoe", credential: "none" };

/** A tab whose user has agreed to all, and has had a warning of `DOMAIN`. */
async function warnedTab(profile) {
  const tab = await agree(await openTab(profile));
  await call(tab, "nameDomains", true);
  await call(tab, "record", "warnings", { ...WARNING, link_domain: `https://${DOMAIN}/` });
  await written(tab);
  assert.ok(await isStored(tab, DOMAIN));
  return tab;
}

/** The same, in which no write finds room any more. Also returns what makes room again. */
async function fullTab(profile) {
  const tools = await profile.newCDPSession(await profile.newPage());
  const setQuota = (quotaSize) => tools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize });
  // Chromium looks at the quota again once it has used what was free at its last look.
  await setQuota(8 << 20);
  const tab = await warnedTab(profile);
  await setQuota(1);
  await tab.evaluate(() => {
    for (let size = 1 << 20, count = 0; size >= 1; ) {
      try {
        localStorage.setItem(`${count++}`, "x".repeat(size));
      } catch {
        size /= 2;
      }
    }
  });
  const write = () => call(tab, "record", "links_scanned", {}).then(() => call(tab, "flush")).then(String, String);
  await until("full storage", write, (it) => /Quota/.test(it));
  return [tab, () => setQuota(1 << 30)];
}

describe("a page", { concurrency: 3 }, () => {
  test("opts out with full storage, and wipes its rows", async () => {
    const profile = await newProfile();
    const [tab] = await fullTab(profile);
    await call(tab, "optOut");
    assert.deepEqual([await call(tab, "isOptedOut"), await isStored(tab, DOMAIN)], [true, false]);
    await tab.close();
    assert.equal(await call(await openTab(profile), "isOptedOut"), true);
  });

  test("turns domains off with full storage, opens so on the next day, and wipes them once there is room", async () => {
    const profile = await newProfile();
    const [tab, makeRoom] = await fullTab(profile);
    await assert.rejects(call(tab, "nameDomains", false), /Quota/);
    await tab.close();
    const next = await openTab(profile, { aheadMs: 24 * HOUR_MS });
    await makeRoom();
    await call(next, "record", "warnings", { ...WARNING, link_domain: `https://${DOMAIN}/` });
    await until("room", () => call(next, "flush").then(() => true, () => false));
    assert.deepEqual([await call(next, "isOptedOut"), await isStored(next, DOMAIN)], [false, false]);
  });

  test("opts out while another tab is frozen in its turn", async () => {
    const profile = await newProfile();
    const [frozen, other] = [await warnedTab(profile), await openTab(profile)];
    const thaw = await freeze(frozen, () => {
      const post = Worker.prototype.postMessage;
      Worker.prototype.postMessage = function (message) {
        Worker.prototype.postMessage = post;
        // biome-ignore lint/suspicious/noDebugger: it is how the tab freezes here
        debugger;
        post.call(this, message);
      };
      window.tally.record("links_scanned", {});
    });
    await call(other, "optOut");
    assert.equal(await call(await openTab(profile), "isOptedOut"), true);
    await thaw();
    assert.deepEqual([await call(frozen, "isOptedOut"), await isStored(frozen, DOMAIN)], [true, false]);
  });

  test("opts out while another tab is frozen within a transaction, and is closed at once", async () => {
    const profile = await newProfile();
    const [frozen, other] = [await warnedTab(profile), await openTab(profile)];
    const thaw = await freeze(frozen, () => {
      const put = IDBObjectStore.prototype.put;
      IDBObjectStore.prototype.put = function (...entry) {
        IDBObjectStore.prototype.put = put;
        // biome-ignore lint/suspicious/noDebugger: it is how the tab freezes here
        debugger;
        return put.apply(this, entry);
      };
      window.tally.record("links_scanned", {});
    });
    await other.evaluate(() => void window.tally.optOut());
    await other.close();
    await thaw();
    assert.equal(await call(await openTab(profile), "isOptedOut"), true);
    assert.deepEqual([await call(frozen, "isOptedOut"), await isStored(frozen, DOMAIN)], [true, false]);
  });

  test("keeps an opt-in when an earlier opt-out's tab thaws, or a crash brings its note back", async () => {
    const profile = await newProfile();
    const [frozen, other] = [await agree(await openTab(profile)), await openTab(profile)];
    const thaw = await freeze(frozen, () => {
      window.tally.optOut();
      // biome-ignore lint/suspicious/noDebugger: it is how the tab freezes here
      debugger;
    });
    const notes = await until("the note", () => other.evaluate(() => Object.entries(localStorage)), (it) => it.length > 0);
    assert.equal(await call(other, "isOptedOut"), true);
    await agree(other);
    await thaw();
    assert.equal(await call(frozen, "isOptedOut"), false, "after the thaw");
    await other.evaluate(([[key, value]]) => localStorage.setItem(key, value), notes);
    assert.equal(await call(other, "isOptedOut"), false, "with the note");
  });

  test("takes over a profile of format 1 with full storage, and shuts that format's tabs out", async () => {
    const profile = await newProfile();
    const tools = await profile.newCDPSession(await profile.newPage());
    const setQuota = (quotaSize) => tools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize });
    await setQuota(8 << 20);
    const old = await warnedTab(profile);
    await old.evaluate(async () => {
      const result = (request) => new Promise((resolve, reject) => Object.assign(request, { onsuccess: () => resolve(request.result), onerror: () => reject(request.error) }));
      window.put = async (entries) => {
        const opening = indexedDB.open("tally", 1);
        opening.onupgradeneeded = () => opening.result.createObjectStore("files");
        const database = await result(opening);
        const transaction = database.transaction("files", "readwrite");
        for (const [key, value] of entries) transaction.objectStore("files").put(value, key);
        await new Promise((resolve) => Object.assign(transaction, { oncomplete: resolve, onabort: resolve }));
        database.close();
        return transaction.error?.name;
      };
      const database = await result(indexedDB.open("tally"));
      const store = database.transaction("files").objectStore("files");
      const [keys, values] = await Promise.all([result(store.getAllKeys()), result(store.getAll())]);
      database.close();
      await result(indexedDB.deleteDatabase("tally"));
      window.files = keys.map((key, place) => [key, values[place]]);
      await window.put(window.files);
    });
    await setQuota(1);
    const write = () => old.evaluate(() => window.put(window.files).catch((error) => error.name));
    await until("full storage", write, (it) => it === "QuotaExceededError");
    const fresh = await openTab(profile);
    assert.deepEqual([await call(fresh, "isOptedOut"), await isStored(fresh, DOMAIN), await write()], [false, true, "VersionError"]);
    await old.evaluate(() => new BroadcastChannel("tally").postMessage(null));
    await until("the old tab's withdrawal", () => call(fresh, "isOptedOut"));
  });

  test("keeps the last of the choices that it makes without waiting", async () => {
    const tab = await openTab(await newProfile());
    for (const choices of [["optIn", "optOut"], ["optOut", "optIn"], ["optIn", "optOut", "optIn", "optOut"], ["optOut", "optIn", "optOut", "optIn"]]) {
      await inTime("the choices", tab.evaluate((all) => Promise.all(all.map((it) => window.tally[it]())), choices));
      assert.equal(await call(tab, "isOptedOut"), choices.at(-1) === "optOut", `${choices}`);
    }
  });

  test("writes rows in every tab while a server is silent", async () => {
    const profile = await newProfile();
    const [working, other] = [await agree(await openTab(profile)), await openTab(profile)];
    await call(working, "nameDomains", true);
    await silence(working);
    await working.evaluate(() => void window.tally.checkIn());
    await until("a request", () => working.evaluate(() => window.requests.length));
    for (const [tab, domain] of [[working, "own-example.com"], [other, "other-example.com"]]) {
      await call(tab, "record", "warnings", { ...WARNING, link_domain: `https://${domain}/` });
      await written(tab);
      assert.ok(await isStored(tab, domain), domain);
    }
  });

  test("says how many rows a full store has dropped", async () => {
    const tab = await agree(await openTab(await newProfile()));
    await tab.evaluate((warning) => {
      for (let n = 0; n < 1200; n++) window.tally.record("warnings", { ...warning, confidence: 500 + (n % 400), score: 5 + Math.floor(n / 400) });
    }, WARNING);
    await written(tab);
    assert.deepEqual((await call(tab, "recordingErrors")).map(({ kind, count }) => [kind, count]), [["STORE_FULL", 200]]);
  });

  test("does its daily work soon after a sleep that its timers did not count", async () => {
    const profile = await newProfile();
    await profile.clock.install();
    const tab = await openTab(profile);
    await tab.evaluate(() => {
      window.runs = 0;
      window.tally.keepWorking({ onDailyWork: () => window.runs++ });
    });
    await until("a run", () => tab.evaluate(() => window.runs));
    await profile.clock.setSystemTime(Date.now() + 56 * HOUR_MS);
    await profile.clock.runFor(61_000);
    await until("a run after waking", () => tab.evaluate(() => window.runs), (it) => it > 1);
  });

  test("spends none of the day's tries for a token while it is offline", async () => {
    const profile = await newProfile();
    // At a noon, so that all tries fall on one day.
    const tab = await agree(await openTab(profile, { aheadMs: 36 * HOUR_MS - (Date.now() % (24 * HOUR_MS)) }));
    await profile.setOffline(true);
    for (let run = 1; run <= 9; run++) {
      const work = await call(tab, "doDailyWork", { account: ACCOUNT });
      assert.equal(work.tokens?.code, "unreachable", `run ${run}: ${JSON.stringify(work)}`);
    }
  });

  test("waits for a slow relay when the other is down, and needs no AbortSignal.any", async () => {
    const prepare = () => {
      delete AbortSignal.any;
      window.network = (url, { signal }) =>
        new Promise((resolve, reject) => {
          if (url.includes(":2/")) reject(new Error("the other is down"));
          signal.addEventListener("abort", () => reject(signal.reason));
          setTimeout(() => resolve(new Response("no view")), 9000);
        });
      // The slow one is tried first.
      Math.random = () => 0;
    };
    const tab = await agree(await openTab(await newProfile(), { prepare, files: { "relays.txt": "127.0.0.1:1\n127.0.0.1:2\n" } }));
    assert.equal((await call(tab, "checkIn")).code, "malformed");
  });
});
