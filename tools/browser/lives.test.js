// The days of `ops/cli/tests/commands/console_lives.rs`. STEP says which has come.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { setTimeout } from "node:timers/promises";

import { PATIENCE_MS, api, browse, joinedPoints, link, open, origin, see, tally } from "./browser.js";

/** The first slot of 2030. */
const START = 24 * 21_915;
const on = (step, name, steps) => step === process.env.STEP && browse(name, steps);
const rowOf = (page, name) => page.getByRole("row").filter({ has: page.getByRole("rowheader", { name }) });
const title = (page) => page.getByRole("heading", { name: /in each release|on each day/ });
const cost = async (job) => Number((await api(`jobs/${job}`)).running_cost.epsilon.toFixed(2));

const charted = async (page) =>
  page.locator(".chart svg").evaluate((plot) => [...plot.querySelectorAll(".point circle")].map((it) => Math.round(plot.scale("y").invert(it.getAttribute("cy")))));

/** Shows a page of the public record, which is made afresh only now and then, once the record `isReady`. */
async function visit(page, path, isReady = () => true) {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  while (!isReady((await api("transparency")).jobs)) await setTimeout(200, null, { signal });
  if (page.url() === "about:blank") await page.goto(link).then(() => page.waitForURL(`${origin}/#/results`));
  await page.goto(`${origin}/#/${path}`);
  await page.getByRole("heading", { name: new RegExp(path, "i"), level: 1 }).waitFor();
}

on("first day", "a job opens on its rate, a rounded number keeps its decimals, and each choice has its own numbers", async (page) => {
  await open(page, "shares");
  await see(title(page), /^share in/i);
  await open(page, "shares", { count: "rounded" });
  assert.match(await page.locator(".breakdown").innerText(), /0\.60 \(.*0\.80 \(.*\+0\.20 \(/s);
  await open(page, "shares", { count: "hourly" });
  await see(page, "These are worked out from counts");
  for (const [label, expected] of [["warned per 1000", [1200, 1500]], ["warned per 1,000 check-ins", [200, 500]]]) {
    await page.getByLabel("Show").selectOption({ label });
    await page.getByRole("heading", { name: new RegExp(`^${label} in each`, "i") }).waitFor();
    await page.locator('[aria-busy="false"]').waitFor();
    await page.locator(".chart svg").waitFor();
    assert.deepEqual(await charted(page), expected, label);
  }
});

on("first day", "a difference has the command's interval, and is stressed only if that leaves zero out", async (page) => {
  await open(page, "platforms", { count: "n" });
  const line = tally("release", "get", "platforms", "1", "--compare", "model_version=3,4").split("\n").find((it) => it.startsWith("android"));
  const numbers = (text) => {
    const [value, ...rest] = text.replaceAll("−", "-").match(/-?\d+/g).map(Number);
    return text.includes("±") ? [value, value - rest[0], value + rest[0]] : [value, ...rest];
  };
  const cell = rowOf(page, /^android$/).getByRole("cell").last();
  const [text, printed] = [await cell.innerText(), numbers(line.split(/ {2,}/)[2])];
  assert.deepEqual(numbers(text), printed, `${text} and ${line}`);
  assert.deepEqual([await cell.locator("strong").count(), text.includes("within noise")], printed[1] > 0 ? [1, false] : [0, true]);
});

on("first day", "a rate says so if its phone-days are the whole fleet's", async (page) => {
  for (const [job, choices, whose] of [["platforms", { "where.platform": "ios" }, "fleet"], ["regions", {}, "fleet"], ["regions", { "where.region": "BR" }, "region"]]) {
    await open(page, job, choices);
    await see(title(page), `per 1,000 ${whose} phone-days`);
    assert.equal((await page.locator(".legend").innerText()).includes("divided by the whole fleet"), whose === "fleet", job);
  }
});

on("first day", "a release says who answered, and a region's row has its own phone-days", async (page) => {
  const { headline, rows } = await api(`jobs/regions/releases/${START}/${START + 24}`);
  assert.match(headline, /^100\.0% of 30 check-ins answered\./);
  await open(page, "regions", { count: "n_per_1000" });
  await see(page, headline);
  await see(page, "n per 1,000 region phone-days by region");
  for (const { labels, phone_days: days } of rows) {
    assert.equal(await rowOf(page, labels[0].name).getByRole("cell").last().innerText(), `${Math.round(days.value)} ± 0`);
  }
});

on("first day", "a job by event_date keeps its clauses, and its next day is due with that day's first instalment", async (page) => {
  await open(page, "dated");
  await see(page, "leaves out 1 more row");
  assert.deepEqual(await page.locator(".result tbody th").allInnerTexts(), ["android"]);
  await page.getByLabel("Release", { exact: true }).selectOption(String(START));
  await see(page, /Expect it in 2\d hours, at 3 Jan, 01:00 UTC/);
});

on("first day", "a long job has its years, and a small epsilon has its digits", async (page) => {
  for (const path of ["jobs", "transparency"]) {
    await visit(page, path, (jobs) => jobs.some(({ job, summary }) => job.name === "slight" && summary.releases_charged > 0));
    for (const words of ["1 Jan 2030 to 3 Feb 2031", /ε 0\.004 spent/]) await see(page, words);
  }
});

on("first day", "a trial has the decimals of a rounded number, and does not call the cohorts that its clauses keep the largest", async (page) => {
  await visit(page, "jobs");
  await page.goto(`${origin}/#/new`);
  const numbers = "platform, COUNT(*) AS n, ROUND(COUNTIF(action = 'reported') / n, 1) AS rounded";
  await page.getByLabel("SQL").fill(`SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) ${numbers} FROM warnings GROUP BY 1 HAVING n < 600000`);
  const trial = page.locator(".trial");
  // A front gives a trial up if the machine is too busy for it.
  do {
    await page.getByRole("button", { name: "Try it" }).click();
    await page.locator('.trial[aria-busy="false"]').waitFor();
  } while (await trial.getByText("too little time").count());
  assert.deepEqual(await trial.locator("tbody th").allInnerTexts(), ["ios"]);
  assert.match(await trial.locator("tbody").innerText(), /0\.1 \(0\.1\sto\s0\.1\)\s+0\.1/);
  assert.doesNotMatch(await trial.innerText(), /largest(?! cohort would)/);
});

on("first day", "a filter that could not be fetched does not stand above other numbers, and is tried again", async (page) => {
  await open(page, "regions", { count: "n" });
  const [region, names] = [page.getByLabel("region", { exact: true }), page.locator(".breakdown tbody th")];
  await page.context().setOffline(true);
  await region.selectOption("BR");
  await see(page.getByRole("alert"), "What follows is out of date");
  await page.locator('[aria-busy="false"]').waitFor();
  assert.deepEqual([await region.inputValue(), await names.allInnerTexts()], ["", ["IN", "BR"]]);
  await page.context().setOffline(false);
  await page.getByRole("alert").waitFor({ state: "detached" });
  assert.deepEqual([await region.inputValue(), await names.allInnerTexts()], ["BR", ["BR"]]);
});

on("second day", "open pages follow a job's cost, though a list has the focus", async (page) => {
  const [jobs, record] = [await page.context().browser().newPage(), await page.context().browser().newPage()];
  for (const [other, path] of [[jobs, "jobs"], [record, "transparency"]]) {
    other.setDefaultTimeout(PATIENCE_MS);
    await visit(other, path);
  }
  await record.getByText("The signed text").click();
  await open(page, "weekly");
  const before = await cost("weekly");
  await see(page, `at most ε ${before}.`);
  await page.getByLabel("Release", { exact: true }).focus();
  await writeFile(process.env.OPENED, "");
  const signal = AbortSignal.timeout(2 * PATIENCE_MS);
  while ((await api("jobs/weekly")).summary.releases_charged < 3) await setTimeout(200, null, { signal });
  assert.ok((await cost("weekly")) > before);
  const entry = record.getByRole("listitem").filter({ has: record.getByRole("heading", { name: /^weekly/ }) });
  for (const place of [page, rowOf(jobs, /^weekly/), entry]) await see(place, `at most ε ${await cost("weekly")}.`);
  await see(jobs, "3 of 21 charged");
  assert.ok(await record.getByText("The signed text").evaluate((it) => it === document.activeElement && it.parentElement.open));
});

on("noon", "an open page counts down to its release, though its job stands as it did", async (page) => {
  await open(page, "weekly", { at: START + 48 });
  await see(page, "Expect it in 13 hours");
  await writeFile(process.env.OPENED, "");
  await see(page, "Expect it in 12 hours");
});

on("retired", "an open list of jobs shows a retirement, and a next release for as long as one is to come", async (page) => {
  await visit(page, "jobs");
  await see(rowOf(page, /^weekly/), /^running$/);
  tally("job", "retire", "weekly");
  await see(rowOf(page, /^weekly/), /^retired$/);
  await see(rowOf(page, /^weekly/), /^in 1\d hours/);
  await page.context().setOffline(true);
  await see(page.getByRole("alert"), "What follows is out of date");
});

on("last day", "then it has none, and its results end with the last release that it collected for", async (page) => {
  await visit(page, "jobs", (jobs) => jobs.some(({ job, summary }) => job.name === "regions" && summary.releases_charged === 5));
  await see(rowOf(page, /^weekly/), /^none/);
  await see(rowOf(page, /^weekly/), `at most ε ${await cost("weekly")}.`);
  await open(page, "weekly");
  await see(page, "It is retired.");
  const options = await page.locator("#at option").allInnerTexts();
  assert.ok(options.length === 3 && !String(options).includes("pending"), String(options));
});

on("last day", "a name that has asked two questions links each of its jobs to that job's own results", async (page) => {
  await visit(page, "jobs");
  await rowOf(page, /^dated.*by event date and region/).getByRole("link").click();
  await see(page.locator(".lead"), "by event date and region");
  await see(page.locator(".breakdown"), /^BR$/);
});

on("last day", "a job that renews itself says so, with the cost of all its terms", async (page) => {
  const all = await cost("renewing");
  assert.ok(all > 0.2 && tally("job", "show", "renewing").includes(String(all)), String(all));
  for (const path of ["jobs", "transparency"]) {
    await visit(page, path, (jobs) => jobs.some(({ running_cost: it }) => Number(it?.epsilon.toFixed(2)) === all));
    await see(page, new RegExp(`renews itself.*cost a phone at most ε ${all}\\.`));
  }
});

on("last day", "once coverage is retired, a rate by the phone-day has no point, and none by the check-in takes its place", async (page) => {
  for (const day of [1, 4]) {
    await open(page, "regions", { "where.region": "BR", at: START + 24 * day });
    await see(title(page), "per 1,000 region phone-days");
    await see(page.locator(".legend"), "no estimate");
    const points = await charted(page);
    assert.deepEqual(points, Array(4).fill(points[0]));
  }
});

on("last day", "a job by event_date keeps the days before it was retired, beside those of another question", async (page) => {
  await open(page, "dated", { at: START - 24 });
  await see(title(page), "per 1,000 fleet phone-days");
  assert.deepEqual((await charted(page)).slice(0, 2), [700, 700]);
  await see(page.locator(".legend"), "another job’s");
  await page.getByText("As a table").click();
  assert.doesNotMatch(await page.locator("main").innerText(), /missed, \d|could not be loaded/);
});

on("last day", "the day on which it was retired is not joined to the line", async (page) => {
  await open(page, "dated", { at: START - 24, count: "n" });
  await see(page.locator(".legend"), "not joined to the line");
  const [points, joined] = await joinedPoints(page);
  assert.deepEqual(joined.slice(0, 2), points.slice(0, 2));
  assert.ok(points.length > 2 && !joined.includes(points[2]), `${joined} of ${points}`);
});

on("last day", "a link keeps its release, though over 48 have come since", async (page) => {
  await open(page, "hourly", { at: START + 12, count: "n" });
  assert.equal(await page.getByLabel("Release", { exact: true }).inputValue(), String(START + 12));
  await see(page.locator(".breakdown"), /^30$/);
});

on("new schema", "an open page marks its numbers once the schema has outgrown their job", async (page) => {
  await open(page, "models", { count: "n" });
  assert.doesNotMatch(await page.locator("main").innerText(), /made when model_version ran/);
  const file = `${process.env.TALLY_DIR}/../grown.toml`;
  await writeFile(file, tally("schema", "show").replace("to = 16\n", "to = 17\n"));
  tally("schema", "apply", file);
  await see(page, "made when model_version ran from 1 to 16");
});
