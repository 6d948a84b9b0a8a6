// The jobs of `ops/cli/tests/commands/console_results.rs` that JOBS names. Each has two releases, or two days, with numbers.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";

import { browse, open, tally } from "./browser.js";

const [MODEL, DATE] = ["model_version", "event_date"];
const label = ({ name, integer }) => String(name ?? integer);
const iso = (slot) => new Date(3_600_000 * slot).toISOString();
const everyRow = (report) => [...report.rows, ...report.totals, ...(report.left_out ?? [])];

/** The value and both ends that `text` gives, and how far its decimals may have moved them. */
function read(text) {
  const [first, ...rest] = text.replaceAll("−", "-").replaceAll(",", "").match(/-?[\d.]+/g);
  const scale = text.includes("%") ? 100 : 1;
  const [value, low, high] = (text.includes("±") ? [first, first - rest[0], +first + +rest[0]] : [first, ...rest]).map((it) => it / scale);
  return { value, low, high, rounding: 0.5001 / 10 ** (first.split(".")[1]?.length ?? 0) / scale };
}

/** Counts, and intervals of no width, must be the very same. */
function assertReads(text, number, where) {
  const shown = read(text);
  const slack = number.low === number.high || number.isCount ? 1e-6 : shown.rounding + (number.rounding ?? 0);
  assert.ok(["value", "low", "high"].every((it) => Math.abs(number[it] - shown[it]) <= slack), `${where}: ${text} for ${JSON.stringify(number)}`);
}

/** A row's numbers, by their names. */
function numbersIn({ columns, measures }, row) {
  const counts = columns.flatMap(({ name, is_part: isPart }, at) => (isPart ? [] : [[name, { ...row.estimates[at], isCount: true }]]));
  const unused = (name) => (measures.some((it) => it.name === name) ? `${name}_` : name);
  const marked = (it, at) => it && { ...it, at_least: Boolean(row.measures_at_least?.includes(at)) };
  return new Map([
    ...counts,
    ...measures.map(({ name }, at) => [name, marked(row.measures[at], at)]),
    ...counts.slice(1).map(([name], at) => [unused(`${name}_per_1000`), row.rates[at]]),
  ]);
}

/** What `tally release` says of the release `number` of `job`, or of the day whose first instalment that is. */
function commandFor(job, number, { slots }) {
  const { dimensions } = JSON.parse(tally("release", "get", job, String(number), "--json"));
  const back = dimensions.includes(DATE) ? 24 : 0;
  const [start, answers] = [slots.start - back, new Map()];
  /** `wanted` has a value for each dimension that is kept. */
  const run = (wanted, ...options) => {
    const kept = dimensions.filter((name) => name === DATE || name in wanted);
    const sum = ["sum", job, "--from", iso(start), "--to", iso(slots.end - back), "--by", ...(kept.length > 0 ? [String(kept)] : [])];
    const words = [...(kept.length < dimensions.length || back ? sum : ["get", job, String(number)]), ...options];
    if (!answers.has(String(words))) answers.set(String(words), tally("release", ...words));
    return answers.get(String(words));
  };
  const isWanted = (wanted, names, values) => names.every((name, at) => name === DATE || values[at] === wanted[name]);
  return {
    start,
    dimensions: dimensions.filter((name) => name !== DATE),
    whole: JSON.parse(run(Object.fromEntries(dimensions.map((name) => [name, ""])), "--json")),
    find(wanted, count) {
      const report = JSON.parse(run(wanted, "--json"));
      const row = everyRow(report).find(({ labels }) => isWanted(wanted, report.dimensions, labels.map(label)));
      return { row, number: row && numbersIn(report, row).get(count) };
    },
    /** As the table of `--compare` prints it, which has no counts for each 1,000. */
    difference(wanted, count) {
      const table = run({ ...wanted, [MODEL]: "" }, "--compare", `${MODEL}=3,4`).split("3:\n\n")[1].split("\n\n")[0];
      const [names, ...lines] = table.split("\n").map((line) => line.trim().split(/ {2,}/));
      const keys = names.filter((name) => dimensions.includes(name));
      return lines.find((cells) => isWanted(wanted, keys, cells))[names.indexOf(count)];
    },
  };
}

function assertCell(text, { row, number }, where) {
  if (!row) return assert.equal(text, "withheld", where);
  if (!number) return assert.match(text, /^(unknown|no estimate)$/, where);
  assertReads(text, number, where);
  assert.deepEqual([text.includes("*"), text.includes("at least")], [Boolean(row.lacks?.includes("cohorts")), number.at_least], `${where}: ${text}`);
}

const cellsOf = (page, table) => page.locator(`${table} tbody tr`).evaluateAll((rows) => rows.map((row) => [...row.cells].map((it) => it.textContent)));

/** Checks every number of one view against `commands`, one for each release. Gives how many differences it checked. */
async function assertView(page, job, commands, { filter, models, count, by, chosen }) {
  const filters = Object.entries(filter).map(([name, value]) => [`where.${name}`, value]);
  await open(page, job, { count, by, at: chosen.start, model: models.at(-1), against: models.at(-2) ?? "", ...Object.fromEntries(filters) });
  const [where, series] = [page.url(), models.map((model) => ({ ...filter, ...(model && { [MODEL]: model }) }))];

  const listed = await cellsOf(page, "details");
  const drawn = await page.locator(".chart svg").evaluate((plot) => [...plot.querySelectorAll(".point circle")].map((it) => plot.scale("y").invert(it.getAttribute("cy"))));
  const found = series.map((wanted) => commands.map((command) => command.find(wanted, count)));
  found.forEach((line, at) => {
    for (const [release, it] of line.entries()) assertCell(listed[release][1 + at], it, where);
  });
  const values = found.flat().flatMap(({ number }) => (number ? [number.value] : []));
  assert.ok(drawn.length === values.length && values.every((it, at) => Math.abs(it - drawn[at]) < 1e-6), `${where}: ${drawn} is drawn for ${values}`);

  const rows = await cellsOf(page, ".breakdown");
  const totals = await page.locator(".breakdown tfoot td").allTextContents();
  assert.equal(totals.length > 0, rows.length > 0 && !(by in filter), where);
  for (const [at, wanted] of series.entries()) if (totals.length > 0) assertCell(totals[at], chosen.find(wanted, count), `${where}, all`);
  assert.equal(await page.locator(".headline").innerText(), chosen.whole.headline, where);
  const at = chosen.whole.dimensions.indexOf(by);
  const released = everyRow(chosen.whole).flatMap(({ labels }) => (at < labels.length ? [label(labels[at])] : []));
  for (const value of new Set(by in filter ? [filter[by]] : released)) {
    const isOut = series.some((wanted) => chosen.find({ ...wanted, [by]: value }, count).row);
    assert.ok(!isOut || rows.some(([name]) => name === value), `${where} has no row for ${value}`);
  }
  let differences = 0;
  for (const [value, ...cells] of rows) {
    const sides = series.map((wanted) => chosen.find({ ...wanted, [by]: value }, count));
    for (const [at, side] of sides.entries()) assertCell(cells[at], side, `${where}, ${value}`);
    if (sides.length < 2) continue;
    if (sides.some(({ row, number }) => !number || row.lacks?.includes("cohorts"))) {
      assert.match(cells[2], /^unknown$|that both have|of lower bounds/, `${where}, ${value}`);
      continue;
    }
    const printed = chosen.difference({ ...filter, [by]: value }, count);
    const expected = printed ? { ...read(printed), isCount: sides[0].number.isCount } : null;
    if (expected) assertReads(cells[2], expected, `${where}, ${value}`);
    else assert.ok(Math.abs(read(cells[2]).value - sides[1].number.value + sides[0].number.value) <= read(cells[2]).rounding, `${where}: ${cells}`);
    differences += 1;
  }
  return differences;
}

/** The rows of `report`, and no others, are the `lines` of an export. */
function assertExported(names, lines, report) {
  assert.equal(lines.length, report.rows.length + report.totals.length, `${names}\n${lines.join("\n")}`);
  for (const row of [...report.rows, ...report.totals]) {
    const values = row.labels.map(label);
    const line = lines.find((cells) => report.dimensions.every((name, at) => cells[names.indexOf(name)] === (values[at] ?? "")));
    for (const [name, number] of numbersIn(report, row)) {
      const named = names.indexOf(name.replace(/_per_1000_?$/, `_per_1000_${report.per}`));
      const cells = line.slice(named < 0 || report.measures.some((it) => it.name === name) ? names.indexOf(name) : named);
      const isSame = (it, at) => (number ? Math.abs(cells[at] - number[it]) <= 1e-6 : cells[at] === "");
      assert.ok(["value", "low", "high"].every(isSame), `${name} is not ${JSON.stringify(number)} in\n${names}\n${line}`);
    }
  }
}

for (const job of process.env.JOBS.split(" ")) {
  browse(`under each filter, the chart, the tables and the CSV of ${job} have the command's numbers`, async (page) => {
    const commands = JSON.parse(tally("release", "list", job, "--json")).slice(0, 2).map((it, at) => commandFor(job, 1 + at, it));
    const [{ dimensions, whole }] = commands;
    const others = dimensions.filter((name) => name !== MODEL);
    const valuesOf = (name) => new Set(commands.flatMap(({ whole }) => everyRow(whole).map(({ labels }) => labels[whole.dimensions.indexOf(name)])).filter(Boolean).map(label));
    const filters = others.reduce((all, name) => all.flatMap((it) => [it, ...[...valuesOf(name)].map((value) => ({ ...it, [name]: value }))]), [{}]);
    const counts = [...numbersIn(whole, whole.rows[0]).keys()];
    const hasModels = dimensions.includes(MODEL);
    let [turn, differences] = [0, 0];
    for (const [at, filter] of filters.entries()) {
      for (const models of hasModels ? [["3", "4"], [["", "3", "4"][at % 3]]] : [[""]]) {
        // With no filter every number is shown, and the others take turns.
        for (const count of at === 0 ? counts : [counts[at % counts.length]]) {
          turn += 1;
          const [by, chosen] = [others[Math.floor(turn / 2) % others.length], commands[(turn + at) % 2]];
          differences += await assertView(page, job, commands, { filter, models, count, by, chosen });
        }
      }
    }
    assert.equal(differences > 0, hasModels);

    const saved = page.waitForEvent("download");
    await page.getByRole("button", { name: "Download CSV" }).click();
    const csv = await readFile(await (await saved).path(), "utf8");
    assert.equal(csv, tally("release", "export", job));
    // Only the headline, which is last, has commas of its own.
    const [names, ...lines] = csv.trim().split(/\r?\n/).map((line) => line.split(","));
    const [column, when] = names.includes(DATE) ? [DATE, 10] : ["release_start", 13];
    for (const { start, whole } of commands) {
      assertExported(names, lines.filter((cells) => cells[names.indexOf(column)].startsWith(iso(start).slice(0, when))), whole);
    }
  });
}
