// The jobs of `ops/cli/tests/commands/console_results.rs`. Each has one release.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFile } from "node:fs/promises";
import { dirname } from "node:path";
import { setTimeout } from "node:timers/promises";

import { PATIENCE_MS, api, browse, inspect, link, origin, see } from "./browser.js";

const { TALLY, TALLY_DIR, PATH } = process.env;
const tally = (...words) => execFileSync(TALLY, words, { encoding: "utf8" });
const label = ({ name, integer }) => String(name ?? integer);
const rowOf = (page, name) => page.getByRole("row").filter({ has: page.getByRole("rowheader", { name }) });

async function open(page, job, choices = {}) {
  if (page.url() === "about:blank") await page.goto(link).then(() => page.locator("main h1").waitFor());
  const before = await page.locator("main h1").elementHandle();
  await page.goto(`${origin}/#/results/${job}?${new URLSearchParams(choices)}`);
  await before.waitForElementState("hidden");
  await page.locator(".chart svg").waitFor();
}

/** Checks that `text` has the value and both ends, to as many decimals as it shows. */
function assertReads(text, { value, low, high }, where) {
  const [first, ...rest] = text.replaceAll("−", "-").replaceAll(",", "").match(/-?[\d.]+/g);
  const scale = text.includes("%") ? 100 : 1;
  const shown = text.includes("±") ? [+first, first - rest[0], +first + +rest[0]] : [first, ...rest].map(Number);
  const rounding = 0.5001 / 10 ** (first.split(".")[1]?.length ?? 0);
  const isRight = [value, low, high].every((it, at) => Math.abs(scale * it - shown[at]) <= (low === high ? 1e-6 : rounding));
  assert.ok(isRight, `${where}: ${text} for ${value} (${low} to ${high})`);
}

/** A row's numbers, by their names. */
const numbersIn = ({ columns, measures }, row) => [
  ...columns.flatMap(({ name, is_part: isPart }, at) => (isPart ? [] : [[name, row.estimates[at]]])),
  ...measures.map(({ name }, at) => [name, row.measures[at]]),
];

for (const job of ["rates", "rollup", "scores", "top"]) {
  browse(`under each filter, the chart and the tables of ${job} have the command's numbers`, async (page) => {
    const { dimensions } = JSON.parse(tally("release", "get", job, "1", "--json"));
    const subsets = dimensions.reduce((all, name) => all.flatMap((it) => [it, [...it, name]]), [[]]);
    for (const kept of subsets) {
      const sum = JSON.parse(tally("release", "sum", job, "--json", "--to", "2030-01-01T01:00:00Z", "--by", ...(kept.length > 0 ? [String(kept)] : [])));
      const row = [...sum.rows, ...(sum.left_out ?? [])].at(-1);
      const filters = kept.map((name, at) => [name === "model_version" ? "model" : `where.${name}`, label(row.labels[at])]);
      const by = kept.find((name) => name !== "model_version");
      for (const [count, number] of numbersIn(sum, row)) {
        await open(page, job, { count, by, model: "", against: "", ...Object.fromEntries(filters) });
        const listed = await page.locator("details tbody td").first().textContent();
        assertReads(listed, number, page.url());
        assert.equal(listed.includes("*"), Boolean(row.lacks?.includes("cohorts")), page.url());
        if ("at_least" in number) assert.equal(listed.includes("at least"), number.at_least, page.url());
        if (by) assert.equal(await page.locator(".breakdown td").textContent(), listed, page.url());
        const charted = await page.locator(".chart svg").evaluate((plot) => plot.scale("y").invert(plot.querySelector(".point circle").getAttribute("cy")));
        assert.ok(Math.abs(charted - number.value) < 1e-6, `${page.url()}: ${charted} is drawn for ${number.value}`);
      }
    }
    const saved = page.waitForEvent("download");
    await page.getByRole("button", { name: "Download CSV" }).click();
    assert.equal(await readFile(await (await saved).path(), "utf8"), tally("release", "export", job));
  });
}

browse("equal models are not shown as different because one has more cohorts, or another mix of them", async (page) => {
  for (const [choices, unit] of [[{}, "%"], [{ count: "percent" }, ""]]) {
    await open(page, "rates", choices);
    await see(rowOf(page, /^android$/), new RegExp(`^[+−]?0${unit} .*over the 2 cohorts that both have, within noise`));
    await see(rowOf(page, /^android$/), `33${unit}*`);
    await see(rowOf(page, /^ios$/).locator("strong"), `+20${unit}`);
  }
  await inspect(page, "rates");
  await open(page, "rates", { count: "hourly" });
  await see(rowOf(page, /^ios$/), "unknown");
  await see(page, "These are worked out from counts");
});

browse("every heading and control says what the numbers below it are", async (page) => {
  await open(page, "rates");
  await page.getByLabel("Show").selectOption({ label: "n per 1,000 check-ins" });
  await see(page.getByRole("heading", { name: /in each release/ }), "n per 1,000 check-ins");
  await see(page, "check-ins of the whole fleet");

  await open(page, "top", { count: "n_per_1000", "where.region": "ID" });
  assert.deepEqual(await page.locator(".breakdown tbody th").allInnerTexts(), ["ID"]);
  await see(page, "whatever is chosen above");

  await open(page, "rollup");
  const opening = await page.getByLabel("Show").inputValue();
  for (const [count, title] of [["n", /^n in each release$/i], [opening, /per 1,000 check-ins$/]]) {
    await page.getByLabel("Show").selectOption(count);
    await page.getByRole("heading", { name: title }).waitFor();
  }
});

browse("a page that is open says that its job is retired, and the job still has its last release to come", async (page) => {
  await open(page, "top");
  await page.getByText("As a table").click();
  await page.getByLabel("Show").focus();
  tally("job", "retire", "top");
  await see(page, "It is retired.");
  assert.equal(await page.locator("details[open] table").count(), 1);
  // The public record is made afresh only now and then.
  const signal = AbortSignal.timeout(PATIENCE_MS);
  while (!(await api("transparency")).jobs.some(({ summary }) => summary.state === "retired")) await setTimeout(200, null, { signal });
  await page.goto(`${origin}/#/jobs`);
  await see(rowOf(page, /^top/), /^in \d|^any moment now/);
});

browse("the command that Transparency gives passes an honest log", async (page) => {
  await page.goto(origin);
  const command = await page.getByText("tally audit --url").innerText();
  execFileSync("sh", ["-c", command], { cwd: `${TALLY_DIR}/public`, env: { PATH: `${dirname(TALLY)}:${PATH}` } });
});
