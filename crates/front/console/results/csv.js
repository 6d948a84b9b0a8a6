// Releases as CSV. What has no number has empty cells and a status that says why.

import { HOUR, label } from "../words.js";
import { matches, size, valuesOf } from "./totals.js";

/** Beyond this many cohorts, one row without labels stands for all that a release withholds. */
const MAX_WITHHELD_ROWS = 300;

export function csv(job, releases, wanted) {
  const numbers = ["uploads", ...job.counters.map(({ name }) => name)].flatMap((name) => [
    name,
    `${name}_low`,
    `${name}_high`,
  ]);
  const heading = ["start", "end", "status", ...job.dimensions.map(({ column }) => column), ...numbers];
  const instant = (slot) => new Date(1000 * HOUR * slot).toISOString().replace(".000", "");
  const rows = releases.flatMap((release) =>
    rowsOf(job, release, wanted).map((row) => [instant(release.slots.start), instant(release.slots.end), ...row]),
  );
  return [heading, ...rows].map((row) => `${heading.map((_, at) => cell(row[at] ?? "")).join(",")}\r\n`).join("");
}

function rowsOf(job, { standing, report }, wanted) {
  if (!report) return [[standing]];
  const released = report.rows
    .map((row) => ({ ...row, labels: row.labels.map(label) }))
    .filter(({ labels }) => matches(labels, wanted));
  const rows = released.map(({ labels, estimates }) => [
    "released",
    ...labels,
    ...estimates.flatMap(({ value, low, high }) => [value, low, high]),
  ]);
  const cohorts = job.dimensions.reduce(
    (product, dimension, at) => product * (wanted[at] === null ? size(dimension) : 1),
    1,
  );
  const values = wanted.map((value, at) => (value === null ? valuesOf(job, at, []) : [value]));
  if (cohorts > MAX_WITHHELD_ROWS || values.some((known) => known.length === 0))
    return cohorts > rows.length ? [...rows, ["withheld"]] : rows;
  const all = values.reduce((heads, last) => heads.flatMap((head) => last.map((value) => [...head, value])), [[]]);
  const withheld = all.filter((cohort) => !released.some(({ labels }) => matches(labels, cohort)));
  return [...rows, ...withheld.map((labels) => ["withheld", ...labels])];
}

function cell(value) {
  // A spreadsheet would run a name that looks like a formula.
  const text = /^[=+\-@\t\r]/.test(value) && Number.isNaN(Number(value)) ? `'${value}` : String(value);
  return /[",\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}
