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

/** Has the API answer with the made-up `job`, and with its `report` for each release. */
async function serve(page, job, report) {
  const summary = { id: "large", name: "large" };
  await page.route("**/api/jobs", (route) => route.fulfill({ json: [summary] }));
  await page.route("**/api/jobs/large", (route) => route.fulfill({ json: { summary, job } }));
  await page.route("**/api/jobs/large/releases?*", (route) => route.fulfill({ json: releases }));
  const earlier = { ...job, slots: { start: START, end: START + 6 * 80 } };
  await page.route("**/api/jobs/earlier", (route) => route.fulfill({ json: { job: earlier } }));
  await page.route("**/api/jobs/*/releases/*/*", (route) =>
    route.fulfill({ json: report(route.request().url().split("/").at(-2)) }),
  );
}

browse("a month of releases, with a million sites", async (page) => {
  await serve(page, job, report);
  await page.goto(link);
  await see(page, "Counts warnings where action is not none");
  await see(page, "These are the largest 30 of 400");
  await see(page, "999,600 other values");
  await see(page, "at most 3 to this count");
  await see(page, "That leaves out what the job’s bounds cut off");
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

browse("the share held back is shown beside a release, and is a warning when it is large", async (page) => {
  await serve(page, job, report);
  // By the end of each of the last three releases that came out.
  const day = { start: START + 24, end: START + 48 };
  const estimates = {
    [START + 6 * 109]: { share: 0.02, measured_in: null, is_large: false },
    [START + 6 * 110]: { share: 0.03, margin: 0.012, measured_in: day, is_large: false },
    [START + 6 * 111]: { share: 0.25, margin: 0.04, measured_in: day, is_large: true },
  };
  await page.route("**/api/jobs/large/held-back/*", (route) =>
    route.fulfill({ json: estimates[route.request().url().split("/").at(-1)] }),
  );
  await page.goto(link);
  await see(page.getByRole("alert"), /These counts are too low.* Phones held back about 25\.0% ± 4\.0 of their answers in/);
  for (const [release, words] of [
    [109, "Phones held back about 3.0% ± 1.2 of their answers in"],
    [108, "The plan expects phones to hold back 2% of their answers."],
  ]) {
    await page.getByLabel("Release", { exact: true }).selectOption(String(START + 6 * release));
    await see(page, words);
    assert.equal(await page.getByText("These counts are too low").count(), 0);
  }
});

browse("an hourly estimate is added up over cohorts, and averaged over hours", async (page) => {
  const measures = [{ name: "warnings_per_hour", hourly: { column: 1, hours_ago: [1, 2], dimension: 1 } }];
  const dimensions = [job.dimensions[2], { column: "hours_ago", domain: { range: { first: 1, count: 2 } } }];
  const row = (name, integer, value) => ({
    labels: [{ name }, { integer }],
    estimates: [{ value: 500 }, { value: 600 }],
    measures: [{ value, low: value - 40 - value / 19, high: value + 40 + value / 19 }],
  });
  const rows = [row("android", 1, 3000), row("android", 2, 1000), row("ios", 1, 700), row("ios", 2, 300)];
  const hourly = { ...job, dimensions, notes: JSON.stringify({ measures }) };
  await serve(page, hourly, (start) => ({ ...report(start), measures: [{ ...measures[0], name: "warnings_per_hour_per_1000" }], rows, withheld: 0 }));
  await page.goto(link);
  await see(page, "what 1,000 phones saw in an hour");
  await see(page.getByRole("row", { name: /android/ }), /2000 \(1866\sto\s2134\)/);
  await page.getByLabel("By", { exact: true }).selectOption("hours_ago");
  await see(page.getByRole("row", { name: /^1 / }), /3700 \(3449\sto\s3951\)/);
});

browse("an outage shows as missing check-ins, and counts are charted for each 1,000", async (page) => {
  const covered = (start) => {
    const [check_ins, plain] = [Number(start) >= START + 6 * 109 ? 400_000 : 1_000_000, report(start)];
    const rows = plain.rows.map((row) => ({ ...row, base: { value: check_ins } }));
    return { ...plain, rows, coverage: { check_ins, check_ins_before: 1_000_000, phone_days: null, denominator: "check_ins" } };
  };
  await serve(page, job, covered);
  await page.goto(link);
  await see(page, "It is from 400,000 check-ins (600,000 or 60% fewer");
  await see(page.getByRole("heading", { name: /in each release/ }), "per 1,000 check-ins");
  await inspect(page, "outage");
});

browse("a partial release is marked, and one that missed every hour was not collected", async (page) => {
  const missed = { [START + 6 * 109]: { hours_missed: 4 }, [START + 6 * 110]: { hours_missed: 6, rows: [] } };
  await serve(page, job, (start) => ({ ...report(start), ...missed[start] }));
  await page.goto(link);
  await see(page, "partial, 4 h");
  assert.equal(await page.getByLabel("Release", { exact: true }).inputValue(), String(START + 6 * 109));
  await page.locator(".chart svg").waitFor();
  assert.equal(await page.locator(".chart .marked rect").count(), 1);
  await page.getByText("As a table").click();
  assert.equal(await page.locator("details .chip.marked").count(), 1);
  await page.getByLabel("Release", { exact: true }).selectOption(String(START + 6 * 110));
  await see(page, "This release is not collected");
});

browse("a sum of cohorts is marked once the schema has values that the job lacks", async (page) => {
  const isMarked = async (caveats, address = "") => {
    await serve(page, job, (start) => ({ ...report(start), caveats }));
    await page.goto("about:blank");
    await page.goto(link);
    await page.locator(".chart svg").waitFor();
    if (address) await page.getByLabel("platform", { exact: true }).selectOption(address);
    await page.locator("[aria-busy=true]").waitFor({ state: "detached" });
    const [legend, table] = await Promise.all([".legend", ".breakdown"].map((it) => page.locator(it).textContent()));
    assert.equal(table.includes("at least"), legend.includes("outgrown"));
    return legend.includes("outgrown");
  };
  const unlisted = [{ kind: "unlisted", column: "platform" }];
  assert.equal(await isMarked([]), false);
  assert.equal(await isMarked(unlisted, "ios"), false);
  assert.equal(await isMarked(unlisted), true);
  await inspect(page, "outgrown");
});

browse("each of a release's caveats is shown", async (page) => {
  await serve(page, job, (start) => ({ ...report(start), caveats: [{ kind: "may_hold_back" }, { kind: "shared_limit" }, { kind: "older_apps" }, { kind: "may_be_outgrown" }, { kind: "outgrown", column: "score", from: 5, to: 9 }] }));
  await page.goto(link);
  await page.locator(".chart svg").waitFor();
  await see(page.locator(".legend"), "score outgrown");
  await see(page, "made when score ran from 5 to 9");
  await see(page, "phones whose app lacks them are left out");
  await see(page, "cuts the newer values");
  await see(page, "may be too low This job asked for less noise");
  await see(page, "may be too low Other jobs");
  await inspect(page, "widened");
});

browse("a sum of cohorts says what it may lack, whatever schema the front serves", async (page) => {
  await serve(page, { ...job, question: JSON.stringify({ from: "warnings" }) }, report);
  await page.goto(link);
  await see(page, "A sum of cohorts has only the values that this job lists");
});

browse("a term's last week is marked if it is short", async (page) => {
  const weekly = { ...job, slots: { start: START, end: START + 8 * 24 }, releases: [{ length: 168 }] };
  await serve(page, weekly, report);
  const week = (start, end) => ({ job: "large", slots: { start, end }, standing: "released" });
  const json = [week(START, START + 168), week(START + 168, START + 192)];
  await page.route("**/api/jobs/large/releases?*", (route) => route.fulfill({ json }));
  await page.goto(link);
  await see(page, "short, 24 h");
  await page.locator(".chart svg").waitFor();
  assert.deepEqual(await page.locator(".chart .mark text").allTextContents(), ["short"]);
  await inspect(page, "short");
});

browse("equal models are not shown as different because one has more cohorts, or another mix of them", async (page) => {
  const measures = [{ name: "overruled", ratio: { numerator: 2, denominator: 1, most_per_row: 1, offset: 0 } }];
  const dimensions = [job.dimensions[0], job.dimensions[2], { column: "region", domain: { names: ["IN", "BR", "ID"] } }];
  const counters = ["warnings", "trusted"].map((name) => ({ name, cap: 1 }));
  const row = (integer, platform, name, warnings, share) => ({
    labels: [{ integer }, { name: platform }, { name }],
    estimates: [warnings, warnings, warnings * share].map((value) => ({ value })),
  });
  // On Android the models are alike in each region. On iOS the newer one is overruled 5 points more often in each.
  const rows = Object.entries({ android: 0, ios: 0.05 }).flatMap(([platform, more]) => [
    row(3, platform, "IN", 80_000, 0.1),
    row(3, platform, "BR", 20_000, 0.4),
    row(3, platform, "ID", 50_000, 0.8),
    row(4, platform, "IN", 4000, 0.1 + more),
    row(4, platform, "BR", 8000, 0.4 + more),
  ]);
  const columns = Array(3).fill({ standard_deviation: 10 });
  const rated = { ...job, dimensions, counters, max_cohorts: 1, notes: JSON.stringify({ measures }) };
  await serve(page, rated, (start) => ({ ...report(start), columns, measures, rows }));
  await page.goto(link);
  const [android, ios] = [/android/, /ios/].map((name) => page.getByRole("row", { name }));
  await see(android, /^[+−]?0\.0\spoints .*over the 2 cohorts that both have, within noise/);
  await see(android, "30.0%*");
  await see(ios.locator("strong"), "+5.0 points");
  await see(page.locator(".answer"), "+2.5 points");
  await inspect(page, "rates");
});

browse("an earlier job's numbers are not shown under a later job's question", async (page) => {
  await serve(page, job, report);
  const earlier = { ...job, question: '{"from":"warnings"}', slots: { start: START, end: START + 6 * 80 } };
  await page.route("**/api/jobs/earlier", (route) => route.fulfill({ json: { job: earlier } }));
  await page.goto(link);
  await page.locator(".chart svg").waitFor();
  assert.equal(await page.locator(".chart .point circle").count(), 2 * (112 - 80 - 3));
  await page.getByLabel("Release", { exact: true }).selectOption(String(START + 6 * 79));
  await see(page, "This release is another job’s");
  assert.equal(await page.getByRole("link", { name: "See that job" }).getAttribute("href"), "#/results/earlier");
  await inspect(page, "another-job");
});

browse("a difference of counts that are only lower bounds says so", async (page) => {
  const row = (integer, value, atLeast) => ({
    labels: [{ integer }, { name: "ios" }],
    estimates: [{ value: 500 }, { value, at_least: atLeast }],
  });
  const rows = [row(3, 9000, false), row(4, 5000, true)];
  const dimensions = [job.dimensions[0], job.dimensions[2]];
  await serve(page, { ...job, dimensions }, (start) => ({ ...report(start), rows }));
  await page.goto(link);
  await see(page.getByRole("row", { name: /ios/ }), /4,000 ± \d+, of lower bounds/);
});

browse("arithmetic on a lower bound says so", async (page) => {
  const arithmetic = { apply: ["divide", [{ count: 1 }, { number: 10 }]] };
  const row = (integer, value, low) => ({
    labels: [{ integer }, { name: "ios" }],
    estimates: [500, 10 * value].map((it) => ({ value: it, low: it - 100, high: it + 100 })),
    measures: [{ value, low: value - 10, high: value + 10 }],
    measures_at_least: low,
  });
  const [rows, measures] = [[row(3, 900, undefined), row(4, 700, [0])], [{ name: "tenth", arithmetic }]];
  const [dimensions, notes] = [[job.dimensions[0], job.dimensions[2]], JSON.stringify({ derived: [["tenth", arithmetic]] })];
  const names = dimensions.map(({ column }) => column);
  const columns = ["uploads", "warnings"].map((name) => ({ name, standard_deviation: 50 }));
  await serve(page, { ...job, dimensions, notes }, (start) => ({ ...report(start), dimensions: names, columns, rows, measures }));
  await page.goto(link);
  await see(page.locator(".result"), "at least 700");
  await page.getByText("As a table").click();
  await see(page.locator("details"), "at least 700");
  assert.equal(await page.getByText("at least 900").count(), 0);
});

browse("labels in a chart do not overlap, and a long name does not widen the page", async (page) => {
  await serve(page, { ...job, name: "w".repeat(100) }, report);
  const absent = releases.slice(0, 8).map((release) => ({ ...release, standing: "not_collected" }));
  await page.route("**/api/jobs/large/releases?*", (route) => route.fulfill({ json: absent }));
  await page.goto(link);
  await page.locator(".chart .state text").first().waitFor();
  for (let width = 500; width <= 1200; width += 50) {
    await page.setViewportSize({ width, height: 800 });
    await page.evaluate(() => new Promise((done) => requestAnimationFrame(() => requestAnimationFrame(done))));
    const boxes = await page.evaluate(() => [...document.querySelectorAll(".chart .state text")].map((it) => it.getBoundingClientRect().toJSON()));
    assert.ok(boxes.every(({ left }, at) => at === 0 || boxes[at - 1].right <= left), `at ${width} px`);
  }
  await inspect(page, "long-name");
});
