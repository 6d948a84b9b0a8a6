// The sums of a job's releases for each week or month. The front adds them up: see `periods.rs`.

import { aside, card, table } from "../dom.js";
import { label, span } from "../words.js";
import { boundOf, chip, figures } from "./states.js";

/** @typedef {{ dimensions: { column: string }[] }} Job */
/** @typedef {{ name: string, wanted: (string | null)[] }} Series */
/** @typedef {{ name: string, column?: number, rate?: number, measure?: object, isRate?: boolean }} Metric */
/** @typedef {{ period: { start: number, end: number }, is_whole: boolean, sum: any }} PeriodSum */

/**
 * Where to read them, added up over the dimensions in which nothing is `wanted`.
 * @type {(series: string, job: Job, per: string, hours: number, wanted: (string | null)[]) => string}
 */
export function pathOfPeriods(series, job, per, hours, wanted) {
  const kept = job.dimensions.filter((_, at) => wanted[at] !== null).map(({ column }) => encodeURIComponent(column));
  return `jobs/${series}/sums/${per}?hours=${hours}&by=${kept.join(",")}`;
}

/** @type {(title: string, view: { per: string, periods: PeriodSum[], series: Series[], metric: Metric }) => HTMLElement} */
export function byPeriod(title, { per, periods, series, metric }) {
  const rows = periods.map(({ period, is_whole: isWhole, sum }) => [
    [span(period), !isWhole && aside(`Not the whole ${per}: ${span(sum.slots)}`, sum.hours_missed > 0 && `, less ${sum.hours_missed} h`)],
    ...series.map(({ wanted }) => cell(sum, metric, wanted)),
  ]);
  const names = [`${per} (UTC)`, ...series.map(({ name }) => name)];
  const shown = card(`${title} in each ${per}`, rows.length > 0 ? table(names, rows) : aside("No release is out."));
  shown.classList.add("periods");
  return shown;
}

/** @type {(sum: any, metric: Metric, wanted: (string | null)[]) => HTMLElement | string} */
function cell(sum, metric, wanted) {
  const kept = JSON.stringify(wanted.filter((value) => value !== null));
  const row = [...sum.rows, ...(sum.left_out ?? [])].find(({ labels }) => JSON.stringify(labels.map(label)) === kept);
  if (!row) return chip("withheld");
  if (metric.measure) {
    const at = sum.measures.findIndex((/** @type {Metric} */ { name }) => name === metric.name);
    return row.measures[at] ? figures({ ...row.measures[at], ...boundOf(row, at), isRate: metric.isRate }).join(" ") : chip("unknown");
  }
  const found = metric.rate === undefined ? row.estimates[metric.column ?? 0] : row.per_1000[metric.rate];
  if (!found) return chip("no_estimate");
  const margin = metric.rate === undefined ? Math.max(found.high - found.value, found.value - found.low) : undefined;
  return figures({ ...found, margin, atLeast: found.at_least }).join(" ");
}
