// A job that groups by `event_date` is shown as if it had one release for each day of events. The front puts the days together.

import { parsed } from "../words.js";

/** @typedef {{question: string, dimensions: {column: string}[]}} Job */
/** @typedef {{start: number, end: number}} Slots */

/** @type {(job: Job) => boolean} */
export const isByDay = (job) => Boolean(parsed(job.question).whole_days);

/** @type {(job: Job) => Job} */
export function withoutDate(job) {
  const { select = {} } = parsed(job.question);
  const isDate = (/** @type {string} */ name) => (Object.hasOwn(select, name) ? select[name].column : name) === "event_date";
  return isByDay(job) ? { ...job, dimensions: job.dimensions.filter(({ column }) => !isDate(column)) } : job;
}

/**
 * The day whose first instalment a release is.
 * @type {(release: {slots: Slots}) => {slots: Slots}}
 */
export const asDay = (release) => ({ ...release, slots: { start: release.slots.start - 24, end: release.slots.start } });

/**
 * Where to read a day. `by` is the query that adds up its cohorts, or is empty.
 * @type {(series: string, job: Job, slots: Slots, by: string) => string}
 */
export function pathOfDay(series, job, { start, end }, by) {
  const query = by || `?by=${job.dimensions.map(({ column }) => encodeURIComponent(column)).join(",")}`;
  return `jobs/${series}/sum${query}&from=${start}&to=${end}`;
}
