// A job that groups by `event_date` is shown as if it had one release for each day of events. The front puts the days together.

import { parsed } from "../words.js";

/** @typedef {{question: string, dimensions: {column: string}[]}} Job */
/** @typedef {{start: number, end: number}} Slots */

/** @type {(job: Job) => boolean} */
export const isByDay = (job) => Boolean(parsed(job.question).whole_days);

/** @type {(job: Job) => string | undefined} */
export function dateColumn(job) {
  const { select = {} } = parsed(job.question);
  const isDate = (/** @type {string} */ name) => (Object.hasOwn(select, name) ? select[name].column : name) === "event_date";
  return job.dimensions.map(({ column }) => column).find((name) => isByDay(job) && isDate(name));
}

/** @type {(job: Job) => Job} */
export const withoutDate = (job) => ({ ...job, dimensions: job.dimensions.filter(({ column }) => column !== dateColumn(job)) });

/**
 * The day whose first instalment a release is.
 * @type {(release: {slots: Slots}) => {slots: Slots, instalment: Slots}}
 */
export const asDay = (release) => ({ ...release, instalment: release.slots, slots: { start: release.slots.start - 24, end: release.slots.start } });

/**
 * The report of one day, without the dimension `date`. Its differences already lack the dimension that is `compared`.
 * @type {(report: Record<string, any>, date: string, compared?: string) => Record<string, any>}
 */
export function undated(report, date, compared) {
  /** @type {(list: string, dimensions: string[]) => object[] | undefined} */
  const rows = (list, dimensions) =>
    report[list]?.map((/** @type {{labels: object[]}} */ row) => ({ ...row, labels: row.labels.filter((_, at) => dimensions[at] !== date) }));
  /** @type {string[]} */
  const dimensions = report.dimensions;
  return {
    ...report,
    dimensions: dimensions.filter((name) => name !== date),
    rows: rows("rows", dimensions),
    left_out: rows("left_out", dimensions),
    differences: rows("differences", dimensions.filter((name) => name !== compared)),
  };
}
