// A release as its job's SQL asks for it. The front has done the arithmetic, `HAVING`, `ORDER BY` and `LIMIT`: see `clauses.rs`.

import { aside, h, table } from "../dom.js";
import { count, label, parsed, spaced } from "../words.js";
import { beyondBounds, boundOf, chip, figures, markChip } from "./states.js";
import { isRate } from "./measures.js";

/** @typedef {{ value: number, low: number, high: number, at_least?: boolean }} Interval */
/** @typedef {{ labels: any[], grouped_by?: number[], rest_of?: number[], estimates: Interval[], measures: (Interval | null)[], measures_at_least?: number[], beyond_bounds?: number }} Row */
/**
 * @typedef {object} Report
 * @property {string[]} dimensions
 * @property {{ name: string, is_part: boolean }[]} columns
 * @property {any[]} measures
 * @property {boolean} [is_ordered]
 * @property {Row[]} rows
 * @property {Row[]} totals
 * @property {Row[]} [rest]
 * @property {Row[]} [left_out]
 * @property {Row[]} [result]
 */

const MAX_ROWS = 100;

/** Whether the job has subtotals, or does anything with its released numbers. @param {{ question: string, notes: string }} job */
export const hasClauses = (job) => Boolean(parsed(job.question).rollup) || ["derived", "having", "order", "limit"].some((key) => key in parsed(job.notes));

/**
 * `report`, with its rows as `result`. Charts and sums need every cohort, so those that were left out are put back.
 * @param {Report} report
 * @returns {Report}
 */
export function withEveryRow(report) {
  const { rows, totals, dimensions, rest = [], left_out: leftOut = [] } = report;
  return {
    ...report,
    result: [...rows, ...totals, ...rest],
    rows: [...rows, ...leftOut.filter(({ labels }) => labels.length === dimensions.length)],
    totals: [...totals, ...leftOut].filter((row) => row.labels.length < dimensions.length && !row.grouped_by),
  };
}

/** @type {(dimensions: string[], row: { labels: any[], grouped_by?: number[], rest_of?: number[] }) => string} */
export function nameOf(dimensions, { labels, grouped_by: places, rest_of: rest }) {
  const values = dimensions.map((_, at) => labels[places ? places.indexOf(at) : at]);
  return values.map((value, at) => (value ? label(value) : rest?.includes(at) ? "(rest)" : "(all)")).join(" · ") || "All phones";
}

/** @param {Report} report */
export function result({ dimensions, columns, measures, result: all = [], is_ordered: isOrdered, left_out: leftOut = [] }) {
  // Totals come first, so that a long result does not lose them.
  const depth = (/** @type {Row} */ row) => row.labels.length + (row.rest_of ? 0.5 : 0);
  const rows = isOrdered ? all : [...all].sort((a, b) => depth(a) - depth(b));
  /** @param {any} total */
  const cell = (total) => {
    const [figure, interval] = figures(total);
    return [h("strong", {}, figure), " ", h("span", { class: "aside" }, interval)];
  };
  /** @param {Row} row */
  const cells = ({ estimates, measures: found, beyond_bounds: beyond, ...row }) => [
    [
      nameOf(dimensions, row),
      beyond && [" ", markChip(beyondBounds(beyond), beyondBounds(beyond).words)],
    ],
    ...estimates
      .filter((_, at) => !columns[at].is_part)
      .map(({ value, low, high, at_least: atLeast }) => cell({ value, low, high, margin: Math.max(high - value, value - low), atLeast })),
    ...found.map((it, at) => (it ? cell({ ...it, isRate: isRate(measures[at]), ...boundOf(row, at) }) : chip("unknown"))),
  ];
  const names = [...columns.filter((column) => !column.is_part), ...measures].map(({ name }) => spaced(name));
  const shown = table([dimensions.map(spaced).join(" · ") || "Cohort", ...names], rows.slice(0, MAX_ROWS).map(cells));
  shown.className = "result";
  return [
    rows.length > 0 && shown,
    rows.length > MAX_ROWS && aside(`These are the first ${MAX_ROWS} of ${count(rows.length, "row")}. The CSV has them all.`),
    rows.some((row) => row.rest_of) && aside("(rest) is a total less the rows under it: withheld cohorts, unlisted values and noise."),
    leftOut.length > 0 &&
      aside(`The job’s SQL leaves out ${count(leftOut.length, "more row")}. Charts and sums include them.`),
  ];
}
