// A job far larger and older than a test's cluster could have. Its releases are made up here.

import assert from "node:assert/strict";

import { browse, inspect, joinedPoints, link, origin, see } from "./browser.js";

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

const around = (value, margin) => ({ value, low: value - margin, high: value + margin });

/** Site 0 counts zero, and the noise has taken site 1 below that. */
function report(start) {
  const row = (version, site) => ({
    labels: [{ integer: version }, { name: `${site}.example` }, { name: "ios" }],
    estimates: [
      around(500, 40),
      around([0, -40][site] ?? Math.round(100 * site * version * (2 + Math.sin(start / 4))), 98),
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

/** What a front adds to a report. In place of a sum it has the first of its cohorts, and every difference is the same. */
function presented(job, report, query) {
  const all = job.dimensions.map(({ column }) => column);
  const dimensions = all.filter((name) => query.get("by")?.split(",").includes(name) ?? true);
  const by = (names) => {
    const rows = report.rows.map((row) => ({ rates: [], ...row, labels: row.labels.filter((_, at) => names.includes(all[at])) }));
    return [...new Map(rows.toReversed().map((row) => [JSON.stringify(row.labels), row])).values()].toReversed();
  };
  const difference = ({ labels }) => ({ labels, estimates: [around(0, 57), around(-4000, 139)], measures: [], rates: [], lacks: [], ...report.difference });
  const differences = query.has("compare") ? by(dimensions.filter((name) => name !== "model_version")).map(difference) : undefined;
  return { caveats: [], ...report, dimensions, rows: by(dimensions), differences };
}

/** As a front lists these releases, which are of `length` hours unless they are cut short. */
const listed = (all, length = 6) =>
  all.map((it) => ({ due: 3600 * (it.slots.end + 1), lengths: [length], short_of: it.slots.end - it.slots.start < length ? [length] : [], ...it }));

/** Has the API answer with the made-up `job`, and with its `report` for each release. */
async function serve(page, job, report, summary = { id: "large", name: "large" }) {
  const { measures } = report(START);
  await page.route("**/api/jobs", (route) => route.fulfill({ json: [summary] }));
  await page.route("**/api/jobs/large", (route) => route.fulfill({ json: { summary, job, measures, running_cost: summary.cost } }));
  await page.route("**/api/jobs/large/releases?*", (route) => route.fulfill({ json: listed(releases) }));
  const earlier = { ...job, slots: { start: START, end: START + 6 * 80 } };
  await page.route("**/api/jobs/earlier", (route) => route.fulfill({ json: { job: earlier, measures } }));
  await page.route("**/api/jobs/*/releases/*/*", (route) => {
    const { pathname, searchParams } = new URL(route.request().url());
    return route.fulfill({ json: presented(job, report(pathname.split("/").at(-2)), searchParams) });
  });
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

browse("an hourly estimate is the front's", async (page) => {
  const measures = [{ name: "warnings_per_hour", hourly: { column: 1, hours_ago: [1, 2], dimension: 0 } }];
  const dimensions = [{ column: "hours_ago", domain: { range: { first: 1, count: 2 } } }];
  const row = (integer, value) => ({ labels: [{ integer }], estimates: [around(500, 9), around(600, 9)], measures: [around(value, 134)] });
  const hourly = { ...job, dimensions, notes: JSON.stringify({ measures }) };
  const name = "warnings_per_hour_per_1000";
  await serve(page, hourly, (start) => ({ ...report(start), measures: [{ ...measures[0], name }], rows: [row(1, 3000), row(2, 1000)], withheld: 0 }));
  await page.goto(link);
  await see(page, "warnings per hour per 1000 fleet phones");
  await see(page, "divided by the whole fleet");
  await see(page.getByRole("row", { name: /^1 / }), /3000 \(2866\sto\s3134\)/);
});

browse("an outage shows as missing check-ins, and counts are charted for each 1,000", async (page) => {
  const covered = (start) => {
    const [check_ins, plain] = [Number(start) >= START + 6 * 109 ? 400_000 : 1_000_000, report(start)];
    const rows = plain.rows.map((row) => ({ ...row, rates: [around(1000.375, 250.125)] }));
    return { ...plain, rows, per: "check_ins", coverage: { check_ins, check_ins_before: 1_000_000, phone_days: null } };
  };
  await serve(page, job, covered);
  await page.goto(link);
  await see(page, "It is from 400,000 check-ins (600,000 or 60% fewer");
  await see(page.getByRole("heading", { name: /in each release/ }), "per 1,000 check-ins");
  // Its interval decides how it is rounded, even if the division happens to come out even.
  assert.match(await page.locator("details table").textContent(), /, or 1000 \(750\sto\s1251\) per 1,000/);
  await inspect(page, "outage");
});

browse("a release that missed hours is marked and not joined to the line, and one that missed every hour was not collected", async (page) => {
  const missed = { [START + 6 * 109]: { hours_missed: 4 }, [START + 6 * 110]: { hours_missed: 6, rows: [] } };
  await serve(page, job, (start) => ({ ...report(start), ...missed[start] }));
  await page.goto(link);
  await see(page, "missed, 4 h");
  assert.equal(await page.getByLabel("Release", { exact: true }).inputValue(), String(START + 6 * 109));
  await page.locator(".chart svg").waitFor();
  assert.equal(await page.locator(".chart .marked rect").count(), 1);
  const [points, joined] = await joinedPoints(page);
  assert.deepEqual(joined, points.filter((it) => it !== Math.max(...points)));
  await page.getByText("As a table").click();
  assert.equal(await page.locator("details .chip.marked").count(), 1);
  await page.getByLabel("Release", { exact: true }).selectOption(String(START + 6 * 110));
  await see(page, "This release is not collected");
});

browse("what the front says that a row lacks is marked, on whichever model it is", async (page) => {
  const lacking = (row) => (row.labels[0].integer === 10 ? { ...row, lacks: ["values", "events"], beyond_bounds: 77 } : row);
  await serve(page, job, (start) => ({ ...report(start), rows: report(start).rows.map(lacking) }));
  await page.goto(link);
  await page.getByText("As a table").click();
  for (const mark of ["outgrown", "beyond bounds"]) await see(page.locator("details table"), mark);
  await page.locator(".chart svg").waitFor();
  assert.equal(await page.locator(".chart .marked rect").count(), 48 - 3);
  await inspect(page, "outgrown");
});

browse("a release has its headline and its limits, and a partial row has the share that answered", async (page) => {
  const [headline, explanation] = ["50.0% of 2000 check-ins answered.", "Limit: scan_ms runs from 0 to 5000."];
  const marked = (row) => ({ ...row, partial: row.labels[1].name === "399.example" });
  const answered = around(0.5, 0.01);
  await serve(page, job, (start) => ({ ...report(start), headline, answered, limits: [{ explanation }], rows: report(start).rows.map(marked) }));
  await page.goto(link);
  for (const words of [headline, explanation]) await see(page, words);
  await see(page.getByRole("row", { name: /^399\.example/ }), "50.0% answered");
  assert.equal(await page.locator(".breakdown .chip.marked").count(), 2);
});

browse("no number is broken across lines, or runs out of its cell", async (page) => {
  const wide = (row) => ({ ...row, estimates: [row.estimates[0], { value: 28_714_000, low: 25_010_000, high: 32_419_000, at_least: true }] });
  await serve(page, job, (start) => ({ ...report(start), rows: report(start).rows.map(wide) }));
  await page.goto(link);
  await page.locator(".breakdown").waitFor();
  for (const width of [700, 1024, 1440]) {
    await page.setViewportSize({ width, height: 800 });
    const broken = await page.locator(".breakdown td").evaluateAll((cells) =>
      cells.flatMap((cell) =>
        [...cell.querySelectorAll("strong, .aside")].flatMap(({ firstChild: text }) =>
          [...text.data.matchAll(/[\d,]*\d/g)].flatMap(({ 0: digits, index }) => {
            const range = new Range();
            range.setStart(text, index);
            range.setEnd(text, index + digits.length);
            const [first, ...more] = range.getClientRects();
            return more.length > 0 || first.right > cell.getBoundingClientRect().right ? [digits] : [];
          }),
        ),
      ),
    );
    assert.deepEqual(broken, [], `at ${width} pixels`);
  }
});

browse("each of a release's caveats is shown, in the front's words", async (page) => {
  const caveats = [...["may_hold_back", "shared_limit", "older_apps", "may_be_outgrown", "of_a_later_version"].map((kind) => ({ kind })), { kind: "outgrown", column: "score" }];
  const explanations = caveats.map(({ kind }) => `This explains ${kind}.`);
  await serve(page, job, (start) => ({ ...report(start), caveats, explanations }));
  await page.goto(link);
  await page.locator(".chart svg").waitFor();
  await see(page.locator(".legend"), "score outgrown");
  for (const words of explanations) await see(page, words);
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
  const json = listed([week(START, START + 168), week(START + 168, START + 192)], 168);
  await page.route("**/api/jobs/large/releases?*", (route) => route.fulfill({ json }));
  await page.goto(link);
  await see(page, "short, 24 h");
  await page.locator(".chart svg").waitFor();
  assert.deepEqual(await page.locator(".chart .mark text").allTextContents(), ["short"]);
  const [points, joined] = await joinedPoints(page);
  assert.deepEqual(joined, [points[0], points[0]]);
  await inspect(page, "short");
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

browse("a job that replaces another is expected when its own first release is due", async (page) => {
  await serve(page, job, report);
  await page.route("**/api/jobs/earlier", (route) => route.fulfill({ json: { job: { ...job, question: '{"from":"warnings"}' } } }));
  const json = listed(["earlier", "large", "large"].map((id, at) => ({ ...releases[at], job: id, standing: "open" })));
  await page.route("**/api/jobs/large/releases?*", (route) => route.fulfill({ json }));
  await page.route("**/api/time", (route) => route.fulfill({ json: { witnessed_time: 3600 * (START + 1) } }));
  await page.goto(link);
  await see(page, "Expect it in 12 hours");
  assert.deepEqual((await page.locator("#at option").allInnerTexts()).map((it) => it.match(/\((.*)\)/)[1]), ["another job’s", "pending"]);
});

browse("a difference of counts that are only lower bounds says so", async (page) => {
  const row = (integer, value, atLeast) => ({
    labels: [{ integer }, { name: "ios" }],
    estimates: [around(500, 40), { ...around(value, 98), at_least: atLeast }],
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

browse("a rounded number keeps its decimals, though its interval has no width", async (page) => {
  const arithmetic = { apply: ["round", [{ count: 1 }, { number: 1 }]] };
  const row = (integer, value) => ({
    labels: [{ integer }],
    estimates: [500, 900].map((it) => ({ value: it, low: it - 100, high: it + 100 })),
    measures: [{ value, low: value, high: value }],
  });
  const [rows, measures] = [[row(3, 0.6), row(4, 0.9)], [{ name: "rounded", arithmetic }]];
  const columns = ["uploads", "warnings"].map((name) => ({ name, standard_deviation: 50 }));
  const rounded = { ...job, dimensions: [job.dimensions[0]], notes: JSON.stringify({ derived: [["rounded", arithmetic]] }) };
  await serve(page, rounded, (start) => ({ ...report(start), columns, rows, measures, difference: { measures: [around(0.9 - 0.6, 0)] } }));
  await page.goto(link);
  await page.getByText("As a table").click();
  for (const table of [".result", ".breakdown", "details table"]) {
    assert.match(await page.locator(table).innerText(), /0\.6 \(0\.6\sto\s0\.6\).*0\.9 \(0\.9\sto\s0\.9\)/s);
  }
  assert.match(await page.locator(".breakdown").innerText(), /\+0\.3 \(0\.3\sto\s0\.3\)/);
});

browse("a release whose phone-days are not measured has no rate, whichever release is chosen", async (page) => {
  const covered = (start) => {
    const [plain, rates] = [report(start), Number(start) >= START + 6 * 109 ? [] : [around(1000, 10)]];
    return { ...plain, per: "fleet_phone_days", rows: plain.rows.map((row) => ({ ...row, rates, per_1000: [around(100, 10)] })) };
  };
  await serve(page, job, covered);
  await page.goto(link);
  for (const release of [110, 108]) {
    await page.getByLabel("Release", { exact: true }).selectOption(String(START + 6 * release));
    await page.locator('[aria-busy="false"] .chart svg').waitFor();
    await see(page.getByRole("heading", { name: /in each release/ }), "per 1,000 fleet phone-days");
    await see(page.locator(".legend"), "no estimate");
    assert.equal(await page.locator(".chart .point circle").count(), 2 * (48 - 3 - 2));
  }
});

browse("a lopsided interval is given by its two ends, and so is a difference of two", async (page) => {
  const row = (integer, value, low, high) => ({ labels: [{ integer }], estimates: [around(500, 40), { value, low, high }] });
  const [rows, difference] = [[row(3, 220, 123, 317), row(4, 582, 400, 1911)], { estimates: [null, { value: 362, low: 155.8, high: 1694.5 }] }];
  await serve(page, { ...job, dimensions: [job.dimensions[0]] }, (start) => ({ ...report(start), rows, difference }));
  await page.goto(link);
  assert.match(await page.locator(".breakdown").innerText(), /220 ± 97\s+582 \(400\sto\s1,911\)\s+\+362 \(156\sto\s1,695\)\s*$/);
});

browse("a link keeps its release, however many have come since", async (page) => {
  await serve(page, job, report);
  await page.goto(link);
  await page.waitForURL(`${origin}/#/results`);
  await page.goto(`${origin}/#/results/large?at=${START + 6}`);
  await page.reload();
  assert.equal(await page.getByLabel("Release", { exact: true }).inputValue(), String(START + 6));
});

browse("an open page follows the job's cost, and says when it cannot", async (page) => {
  const summary = { id: "large", name: "large", cost: { epsilon: 0.004 } };
  await serve(page, job, report, summary);
  await page.goto(link);
  await see(page, "at most ε 0.004.");
  summary.cost = { epsilon: 6.26 };
  await see(page, "at most ε 6.26.");

  const refuse = (route) => route.fulfill({ status: 401, json: { detail: "that token was revoked" } });
  await page.route("**/api/**", refuse);
  await see(page.getByRole("alert"), "That token was revoked. What follows is out of date.");
  const platform = page.getByLabel("platform", { exact: true });
  await platform.selectOption("android");
  await page.locator('[aria-busy="false"]').waitFor();
  assert.equal(await platform.inputValue(), "", "the filter is that of the numbers below it");
  await page.unroute("**/api/**", refuse);
  await page.getByRole("alert").waitFor({ state: "detached" });
  assert.equal(await platform.inputValue(), "android");
});

browse("a retired job's releases end with the last that it collected for", async (page) => {
  await serve(page, job, report, { id: "large", name: "large", state: "retired" });
  const json = listed(releases).slice(80, 84).map((it, at) => ({ ...it, ...(at < 2 ? { hours_missed: 0 } : { hours_missed: 6, standing: "open" }) }));
  await page.route("**/api/jobs/large/releases?*", (route) => route.fulfill({ json }));
  await page.goto(link);
  await page.locator(".chart svg").waitFor();
  assert.equal(await page.locator("#at option").count(), 2);
});

browse("an open page sees that a release which was due is lost, though its job stands as it did", async (page) => {
  await serve(page, job, report);
  const [last] = listed(releases.slice(80, 81));
  await page.route("**/api/jobs/large/releases?*", (route) => route.fulfill({ json: [last] }));
  last.standing = "open";
  await page.goto(link);
  await see(page, "This release is pending");
  last.standing = "lost";
  await see(page, "This release is lost");
});

browse("a long job has its years, and one that renews itself has the cost of all its terms", async (page) => {
  const long = { ...job, name: "W".repeat(100), k: 100, max_cohorts: 1, slots: { start: START, end: START + 399 * 24 } };
  const jobs = [{ summary: { id: "large", name: "large", state: "running", renews: true }, job: long, running_cost: { epsilon: 0.39 } }];
  await page.route("**/api/transparency", async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), jobs } }));
  await page.goto(link);
  await page.waitForURL(`${origin}/#/results`);
  for (const name of ["Jobs", "Transparency"]) {
    await page.getByRole("link", { name, exact: true }).click();
    await page.getByRole("heading", { name, level: 1 }).waitFor();
    for (const words of ["4 Oct 2024 to 6 Nov 2025", "renews itself", "at most ε 0.39"]) await see(page, words);
    await inspect(page, `long-name-${name}`);
  }
});

browse("a job by event_date keeps its clauses, its due time, and its counts where it has no rates", async (page) => {
  const dimensions = [job.dimensions[2], { column: "event_date", domain: { range: { first: 1, count: 7 } } }];
  const question = JSON.stringify({ from: "warnings", whole_days: true });
  const byDay = { ...job, question, dimensions, releases: [{ length: 24 }], notes: '{"limit":1}' };
  await serve(page, byDay, report);
  const json = ["released", "open"].map((standing, at) => ({ job: "large", slots: { start: START + 24 * at, end: START + 24 * at + 24 }, standing }));
  await page.route("**/api/jobs/large/releases?*", (route) => route.fulfill({ json: listed(json, 24).map((it) => ({ ...it, job: "earlier" })) }));
  await page.route("**/api/jobs/large/sum?*", (route) => route.fulfill({ status: 400, json: { detail: "jobs of this name asked different questions" } }));
  await page.route("**/api/jobs/earlier/sum?*", (route) => {
    const query = new URL(route.request().url()).searchParams;
    const rows = ["android", "ios"].map((name) => ({ labels: [{ name }, { name: "2024-10-03" }], estimates: [around(500, 40), around(900, 98)], measures: [] }));
    const columns = ["uploads", "warnings"].map((name) => ({ name }));
    const day = presented(byDay, { ...report(0), rows, columns, measures: [], hours_missed: 24, per: "fleet_phone_days" }, query);
    // A sum over any dimension has no clauses.
    return route.fulfill({ json: day.dimensions.length === 2 ? { ...day, rows: [day.rows[0]], left_out: [day.rows[1]] } : day });
  });
  await page.goto(link);
  await see(page, "leaves out 1 more row");
  assert.deepEqual(await page.locator(".result tbody th").allInnerTexts(), ["android"]);
  await page.locator(".chart .point circle").waitFor();
  assert.equal(await page.getByText(/missed, \d+/).count(), 0);
  await page.getByLabel("Release", { exact: true }).selectOption(String(START));
  await see(page, "at 6 Oct, 01:00 UTC");
});

browse("a trial does not call the cohorts that its clauses keep the largest", async (page) => {
  const rows = [{ labels: [{ name: "group" }], numbers: [{ released: around(0.1, 0), true: 0.1 }] }];
  const json = { dimensions: ["sender"], columns: [{ heading: "rounded", kind: "measure" }], rows, notes: [], cohorts_released: 4, cohorts_withheld: 0, cohorts_left_out: 3 };
  await page.route("**/api/sql/try", (route) => route.fulfill({ json }));
  await page.goto(link);
  await page.waitForURL(`${origin}/#/results`);
  await page.goto(`${origin}/#/new`);
  await page.getByRole("button", { name: "Try it" }).click();
  await see(page.locator(".trial"), /0\.1 \(0\.1\sto\s0\.1\)/);
  assert.equal(await page.locator(".trial").getByText("largest").count(), 0);
});

browse("a job that is logged after its author has left the editor does not take them from where they are", async (page) => {
  const asked = new Promise((hold) => page.route("**/api/sql/jobs", hold));
  await page.goto(link);
  await page.waitForURL(`${origin}/#/results`);
  await page.goto(`${origin}/#/new`);
  page.once("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Create job" }).click();
  const route = await asked;
  await page.goto(`${origin}/#/health`);
  await Promise.all([page.waitForEvent("requestfinished", (it) => it === route.request()), route.fulfill({ json: { summary: { id: "late" } } })]);
  await page.waitForRequest(/api\/(health|transparency)/);
  assert.equal(page.url(), `${origin}/#/health`);
});
