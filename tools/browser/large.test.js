// A job far larger and older than a test's cluster could have. Its releases are made up here.

import assert from "node:assert/strict";

import { browse, inspect, link, origin, see } from "./browser.js";

const [START, HOURS] = [24 * 20_000, 28 * 24];
const job = {
  name: "large",
  question: JSON.stringify({ from: "warnings", where: { not: { in: [{ column: "action" }, [{ name: "none" }]] } } }),
  notes: "",
  dimensions: [
    { column: "model_version", domain: { range: { first: 1, count: 16 } } },
    { column: "site", domain: { listed: { count: 1_000_000 } } },
    { column: "platform", domain: { names: ["android", "ios"] } },
  ],
  counters: [{ name: "warnings", cap: 3 }],
  slots: { start: START, end: START + HOURS },
  releases: [{ length: 6 }],
};
const releases = Array.from({ length: HOURS / 6 }, (_, n) => ({
  // Two terms of one name share the chart.
  job: n < 80 ? "earlier" : "large",
  slots: { start: START + 6 * n, end: START + 6 * n + 6 },
  standing: { 90: "lost", 100: "not_collected", 111: "pending" }[n] ?? "released",
}));

/** Site 0 counts zero, and the noise has taken site 1 below that. */
function report(start) {
  const row = (version, site) => ({
    labels: [{ integer: version }, { name: `${site}.example` }, { name: "ios" }],
    estimates: [
      { value: 500 },
      { value: [0, -40][site] ?? Math.round(100 * site * version * (2 + Math.sin(start / 4))) },
    ],
  });
  const rows = [9, 10].flatMap((version) => Array.from({ length: 400 }, (_, site) => row(version, site)));
  return {
    columns: [{ standard_deviation: 20 }, { standard_deviation: 50 }],
    threshold: 250,
    withheld: 31_999_200,
    rows,
    totals: [],
  };
}

browse("a month of releases, with a million sites", async (page) => {
  const summary = { id: "large", name: "large" };
  await page.route("**/api/jobs", (route) => route.fulfill({ json: [summary] }));
  await page.route("**/api/jobs/large", (route) => route.fulfill({ json: { summary, job } }));
  await page.route("**/api/jobs/large/releases", (route) => route.fulfill({ json: releases }));
  const earlier = { ...job, slots: { start: START, end: START + 6 * 80 } };
  await page.route("**/api/jobs/earlier", (route) => route.fulfill({ json: { job: earlier } }));
  await page.route("**/api/jobs/*/releases/*/*", (route) =>
    route.fulfill({ json: report(route.request().url().split("/").at(-2)) }),
  );
  await page.goto(link);
  await see(page, "Counts warnings where action is not none");
  await see(page, "These are the largest 30 of 400");
  await see(page, "999,600 other values");
  await page.locator(".chart svg").waitFor();
  assert.deepEqual(await page.locator(".key li").allInnerTexts(), ["Model 9", "Model 10", "UTC"]);
  assert.equal(await page.locator(".chart .point circle").count(), 2 * (48 - 3));
  await inspect(page, "large");

  await page.getByRole("button", { name: "Earlier" }).click();
  await page.locator(".legend .chip.lost").waitFor({ state: "detached" });
  await page.getByLabel("By", { exact: true }).selectOption("platform");
  await see(page.getByRole("row", { name: /android/ }), "withheld");

  for (const [site, number] of [
    ["0.example", "0 ± 98"],
    ["1.example", "−40 ± 98"],
  ]) {
    await page.goto(`${origin}/#/results/large?where.site=${site}&where.platform=ios`);
    await see(page.getByRole("row", { name: site }), number);
  }
});
