// The jobs of `ops/cli/tests/commands/console_results.rs` that JOBS names. Each has one release.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";

import { browse, open, tally } from "./browser.js";

const label = ({ name, integer }) => String(name ?? integer);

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
function numbersIn({ columns, measures }, row) {
  const counts = columns.flatMap(({ name, is_part: isPart }, at) => (isPart ? [] : [[name, row.estimates[at]]]));
  const unused = (name) => (measures.some((it) => it.name === name) ? `${name}_` : name);
  return [
    ...counts,
    ...measures.map(({ name }, at) => [name, row.measures[at]]),
    ...counts.slice(1).map(([name], at) => [unused(`${name}_per_1000`), row.per_1000[at]]),
  ];
}

/** With the filters that choose `row` of `sum`, the chart and both tables have its `number`, which is called `count`. */
async function assertShown(page, job, sum, row, [count, number]) {
  const kept = sum.dimensions.map((name, at) => [name, label(row.labels[at])]).filter(([name]) => name !== "event_date");
  const filters = kept.map(([name, value]) => [name === "model_version" ? "model" : `where.${name}`, value]);
  const by = kept.find(([name]) => name !== "model_version")?.[0];
  await open(page, job, { count, by, model: "", against: "", ...Object.fromEntries(filters) });
  assert.ok(number, `${page.url()} has no number`);
  const listed = await page.locator("details tbody td").filter({ hasText: /±|\sto\s/ }).first().textContent();
  assertReads(listed, number, page.url());
  assert.equal(listed.includes("*"), Boolean(row.lacks?.includes("cohorts")), page.url());
  if ("at_least" in number) assert.equal(listed.includes("at least"), number.at_least, page.url());
  if (by) assert.equal(await page.locator(".breakdown td").textContent(), listed, page.url());
  const charted = await page.locator(".chart svg").evaluate((plot) => plot.scale("y").invert(plot.querySelector(".point circle").getAttribute("cy")));
  assert.ok(Math.abs(charted - number.value) < 1e-6, `${page.url()}: ${charted} is drawn for ${number.value}`);
}

/** Each row of `report` is a line of `csv`, and there are no others. */
function assertExported(csv, report) {
  const [names, ...lines] = csv.trim().split(/\r?\n/).map((line) => line.split(","));
  assert.equal(lines.length, report.rows.length + report.totals.length);
  for (const row of report.rows) {
    const line = lines.find((cells) => report.dimensions.every((name, at) => cells[names.indexOf(name)] === label(row.labels[at])));
    for (const [name, { value, low, high }] of numbersIn(report, row)) {
      const cells = line.slice(names.indexOf(name));
      assert.ok([value, low, high].every((it, at) => Math.abs(cells[at] - it) <= 1e-6), `${name} is not ${value} in\n${names}\n${line}`);
    }
  }
}

for (const job of process.env.JOBS.split(" ")) {
  browse(`under each filter, the chart, the tables and the CSV of ${job} have the command's numbers`, async (page) => {
    const release = JSON.parse(tally("release", "get", job, "1", "--json"));
    const [dates, others] = [true, false].map((isDate) => release.dimensions.filter((name) => (name === "event_date") === isDate));
    const summed = (...by) => JSON.parse(tally("release", "sum", job, "--json", "--to", `2030-01-01T0${1 - dates.length}:00:00Z`, ...by));
    for (const kept of others.reduce((all, name) => all.flatMap((it) => [it, [...it, name]]), [dates])) {
      const sum = summed("--by", ...(kept.length > 0 ? [String(kept)] : []));
      // One row shows every number, and the others take turns.
      for (const [turn, row] of [...sum.rows, ...(sum.left_out ?? [])].toReversed().entries()) {
        const numbers = numbersIn(sum, row).filter((_, at, all) => turn === 0 || at === turn % all.length);
        for (const number of numbers) await assertShown(page, job, sum, row, number);
      }
    }
    const saved = page.waitForEvent("download");
    await page.getByRole("button", { name: "Download CSV" }).click();
    const csv = await readFile(await (await saved).path(), "utf8");
    assert.equal(csv, tally("release", "export", job));
    assertExported(csv, dates.length > 0 ? summed() : release);
  });
}
