// What the address asks to see of a job: its choices made whole with defaults, and the releases that they need.

import { get } from "../api.js";
import { HOUR } from "../words.js";
import { asDay, isByDay, pathOfDay, withoutDate } from "./days.js";
import { pathOfPeriods } from "./periods.js";
import { withEveryRow } from "./result.js";
import { isComparable, isOfLength, isSampled, metrics, releasedValues, summedBy, total, valuesOf } from "./totals.js";

const RELEASES_ON_A_PAGE = 48;
const MAX_PAGES = 10_000;
const COLOURS = ["var(--newer)", "var(--older)"];

/** `series` is a name or an id, as in a path. Jobs and releases never change, so `fetched` keeps them. */
export async function load(series, { summary, job: logged }, query, fetched) {
  const job = withoutDate(logged);
  const once = async (path) => fetched.get(path) ?? fetched.set(path, await get(path)).get(path);
  const lengths = job.releases.map(({ length }) => length);
  const length = lengths.find((length) => String(length) === query.get("every")) ?? lengths[0];
  const asked = Math.min(MAX_PAGES, Math.max(0, Number.parseInt(query.get("back")) || 0));
  // One more shows whether there is an earlier page.
  const paths = ["time", `jobs/${series}/releases?last=${(asked + 1) * RELEASES_ON_A_PAGE + 1}&hours=${length}`];
  const [{ witnessed_time: now }, schedule] = await Promise.all(paths.map((path) => get(path)));
  const jobs = new Map([[summary.id, logged]]);
  for (const id of new Set(schedule.map((release) => release.job))) {
    if (!jobs.has(id)) jobs.set(id, (await once(`jobs/${id}`)).job);
  }
  const begun = schedule
    .filter((release) => isOfLength(jobs.get(release.job), release, length))
    .filter(({ slots }, at) => at === 0 || slots.start * HOUR <= now)
    .map((release) => (summary.state === "retired" && release.job === summary.id && isUnanswered(release, now) ? { ...release, standing: "retired" } : release))
    .map((release) => (isByDay(job) ? asDay(release) : release));
  const pages = Math.ceil(begun.length / RELEASES_ON_A_PAGE);
  const back = Math.max(0, Math.min(pages - 1, asked));
  const end = begun.length - back * RELEASES_ON_A_PAGE;
  const out = `${schedule[0]?.number}-${schedule.filter(({ standing }) => standing === "released").length}`;
  // A day changes with each later release, and the fragment keeps its versions apart.
  const read = ({ job: id, slots }, by = "") =>
    once(isByDay(job) ? `${pathOfDay(series, job, slots, by)}#${out}` : `jobs/${id}/releases/${slots.start}/${slots.end}${by}`);
  const withReport = async (release) => {
    if (release.standing !== "released") return release;
    if (!isComparable(jobs.get(release.job), logged)) return { ...release, standing: "other_job" };
    const { start, end } = release.slots;
    const report = withEveryRow(await read(release));
    // It has no rows because nobody was asked, and not because too few answered.
    const isEmpty = report.hours_missed >= end - start && report.rows.length + report.totals.length === 0;
    return isEmpty ? { ...release, standing: "not_collected" } : { ...release, report, length };
  };
  const releases = await Promise.all(begun.slice(Math.max(0, end - RELEASES_ON_A_PAGE), end).map(withReport));
  const chosen = choices(job, releases, query);
  const fetchSums = async (release, wanted) => {
    const query = summedBy(job, wanted);
    if (!release.report || !query) return;
    const sum = await read(release, query);
    release.sums = { ...release.sums, [query]: sum };
  };
  // The series differ only in their model, so they are added up by the same dimensions.
  const [{ wanted }] = chosen.series;
  await Promise.all(releases.map((release) => fetchSums(release, wanted)));
  if (chosen.by) await fetchSums(chosen.release, wanted.with(chosen.by.at, ""));
  for (const line of chosen.series) line.totals = releases.map((release) => total(job, release, chosen.metric, line.wanted));
  // Over time a count follows the uploads, so its rate is charted unless the count itself is asked for.
  const rate = !query.has("count") && chosen.metrics.find((it) => it.rate !== undefined && it.column === chosen.metric.column);
  for (const line of chosen.series) line.rates = rate && releases.map((release) => total(job, release, rate, line.wanted));
  // The numbers are worth showing even if this fails, but a front must not hide a warning by making it fail.
  const { job: id, slots, report } = chosen.release;
  const heldBack = report && !isSampled(job) && (await get(`jobs/${id}/held-back/${slots.end}`).catch(({ message }) => ({ whyUnknown: message })));
  const per = ["week", "month"].find((it) => it === query.get("per"));
  const periods = per && (await once(`${pathOfPeriods(series, job, per, length, wanted)}#${out}`));
  return { job, per, periods, now, length, back, pages, releases, heldBack, rate, ...chosen };
}

/** Whether a release is not out, and phones have answered in none of its hours so far. */
const isUnanswered = ({ standing, slots, hours_missed: missed }, now) =>
  ["open", "not_collected"].includes(standing) && missed >= Math.min(slots.end, Math.floor(now / HOUR) + 1) - slots.start;

function choices(job, releases, query) {
  // A rate comes first if the job has one, since a model that runs on more phones has more of every count.
  const offered = metrics(job, releases);
  const metric = offered.find(({ name }) => name === query.get("count")) ?? offered[0];
  const all = job.dimensions.map(({ column: name }, at) => ({ name, at, values: valuesOf(job, at, releases) }));
  const model = all.find(({ name }) => name === "model_version");
  const dimensions = all.filter((dimension) => dimension !== model);
  const asked = ({ values }, key) => values.find((value) => value === query.get(key)) ?? null;
  const filter = all.map((dimension) => (dimension === model ? null : asked(dimension, `where.${dimension.name}`)));

  // Unless others are asked for, the two newest versions that have numbers are compared.
  const newest = model ? releasedValues(model.at, releases).toReversed() : [];
  const version = (key, fallback) => (model && query.has(key) ? asked(model, key) : (fallback ?? null));
  const [subject, baseline] = [
    version("model", newest[0]),
    version(
      "against",
      newest.find((it) => it !== (query.get("model") ?? newest[0])),
    ),
  ];
  const versions = subject !== null && baseline !== null && baseline !== subject ? [baseline, subject] : [subject];
  const series = versions.map((version, at) => {
    const wanted = model ? filter.with(model.at, version) : filter;
    const name = version === null ? "Total" : `Model ${version}`;
    return { name, version, wanted, colour: COLOURS[versions.length - 1 - at] };
  });

  const by = dimensions.find(({ name }) => name === query.get("by")) ?? dimensions[0];
  const release =
    releases.find(({ slots }) => String(slots.start) === query.get("at")) ??
    releases.findLast(({ report }) => report) ??
    releases.at(-1);
  return { metrics: offered, metric, model, dimensions, filter, series, by, release };
}
