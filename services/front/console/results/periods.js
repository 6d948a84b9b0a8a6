// The sums of a job's releases for each week or month. The front adds them up: see `periods.rs`.

import { aside, card, table } from "../dom.js";
import { span } from "../words.js";
import { withEveryRow } from "./result.js";
import { chip, figures, markChip } from "./states.js";
import { keptBy, total } from "./totals.js";

/** @typedef {{ name: string, wanted: (string | null)[] }} Series */
/** @typedef {{ period: { start: number, end: number }, is_whole: boolean, summed?: { start: number, end: number }, sum: any }} PeriodSum */
/** @typedef {{ job: any, per: string, periods: PeriodSum[], series: Series[], metric: object, comparable: string[] }} View */

/**
 * Where to read them, added up over the dimensions in which nothing is `wanted`.
 * @type {(series: string, job: any, per: string, hours: number, wanted: (string | null)[]) => string}
 */
export const pathOfPeriods = (series, job, per, hours, wanted) =>
  `jobs/${series}/sums/${per}?hours=${hours}&by=${keptBy(job, wanted).map(encodeURIComponent)}`;

/** @type {(title: string, view: View) => HTMLElement} */
export function byPeriod(title, view) {
  const { per, periods, series } = view;
  const rows = periods.map(({ period, is_whole: isWhole, summed, sum }) => [
    [span(period), sum && !isWhole && aside(`Not a whole ${per}: ${span(summed ?? sum.slots)}. ${sum.headline}`)],
    ...series.map(({ wanted }) => (sum ? cell(view, sum, wanted) : "No release is out.")),
  ]);
  const names = [`${per} (UTC)`, ...series.map(({ name }) => name)];
  const shown = card(`${title} in each ${per}`, rows.length > 0 ? table(names, rows) : aside("No release is out."));
  shown.classList.add("periods");
  return shown;
}

/** @type {(view: View, sum: any, wanted: (string | null)[]) => unknown[]} */
function cell({ job, metric, comparable }, sum, wanted) {
  if (!comparable.includes(sum.job)) return [chip("other_job")];
  const report = withEveryRow(sum);
  const found = total(job, { report, sums: { [JSON.stringify(keptBy(job, wanted))]: report } }, metric, wanted);
  const marks = found.marks.map((/** @type {{ words: string, meaning: string }} */ mark) => markChip(mark, mark.words));
  return [found.state === "released" ? figures(found).join(" ") : chip(found.state), ...marks];
}
