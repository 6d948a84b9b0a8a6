// A release as its job's SQL asks for it. The front has done the arithmetic, `HAVING`, `ORDER BY` and `LIMIT`: see `clauses.rs`.

import { aside, h, table } from "../dom.js";
import { count, label, measureName, parsed, spaced, weighted } from "../words.js";
import { chip, figures, look, markChip, marksOfRow } from "./states.js";

/** @typedef {{ value: number, low: number, high: number, at_least?: boolean }} Interval */
/** @typedef {{ labels: any[], estimates: Interval[], measures: (Interval | null)[], measures_at_least?: number[], beyond_bounds?: number }} Row */
/**
 * @typedef {object} Report
 * @property {string[]} dimensions
 * @property {{ name: string, is_part: boolean }[]} columns
 * @property {any[]} measures
 * @property {Row[]} rows
 * @property {Row[]} totals
 * @property {Row[]} [left_out]
 * @property {Row[]} [result]
 * @property {Interval | null} answered
 * @property {boolean} [per_phone]
 */

const MAX_ROWS = 100;

/** Whether the job does anything with its released numbers. @param {{ notes: string }} job */
export const hasClauses = (job) => ["derived", "having", "order", "limit"].some((key) => key in parsed(job.notes));

/**
 * `report`, with its rows as `result`. Charts and sums need every cohort, so those that were left out are put back.
 * @param {Report} report
 * @returns {Report}
 */
export function withEveryRow(report) {
  const { rows, totals, dimensions, left_out: leftOut = [] } = report;
  return {
    ...report,
    result: [...rows, ...totals],
    rows: [...rows, ...leftOut.filter(({ labels }) => labels.length === dimensions.length)],
    totals: [...totals, ...leftOut.filter(({ labels }) => labels.length < dimensions.length)],
  };
}

/** @param {Report} report */
export function result(report) {
  const { dimensions, columns, measures, result: rows = [], left_out: leftOut = [] } = report;
  /** @param {any} total */
  const cell = (total) => {
    const [figure, interval] = figures(total);
    return [h("strong", {}, figure), " ", h("span", { class: "aside" }, interval)];
  };
  /** @param {Row} row */
  const cells = ({ labels, estimates, measures: found, measures_at_least: low = [], ...rest }) => [
    [
      dimensions.map((_, at) => (at < labels.length ? label(labels[at]) : "all")).join(" · ") || "All phones",
      marksOfRow(report, rest).map((mark) => [" ", markChip(mark, mark.words)]),
    ],
    ...estimates
      .filter((_, at) => !columns[at].is_part)
      .map((it) => cell({ ...it, isCount: true, atLeast: it.at_least })),
    ...found.map((it, at) => (it ? cell({ ...it, ...look(measures[at]), atLeast: low.includes(at) }) : chip("unknown"))),
  ];
  const names = [...columns.filter((column) => !column.is_part), ...weighted(measures, report.per_phone)].map(measureName);
  const shown = table([dimensions.map(spaced).join(" · ") || "Cohort", ...names], rows.slice(0, MAX_ROWS).map(cells));
  shown.className = "result";
  return [
    h("h3", {}, "The job’s own result, whatever is chosen above"),
    rows.length > 0 && shown,
    rows.length > MAX_ROWS && aside(`These are the first ${MAX_ROWS} of ${count(rows.length, "row")}. The CSV has them all.`),
    leftOut.length > 0 &&
      aside(`The job’s HAVING or LIMIT leaves out ${count(leftOut.length, "more row")}. Charts and sums include them.`),
  ];
}
