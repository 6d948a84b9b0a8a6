// What the address asks to see of a job: its choices made whole with defaults, and the releases that they need.

import { get } from "../api.js";
import { jobOf } from "../job.js";
import { HOUR, hasSteps } from "../words.js";
import { asDay, dateColumn, isByDay, undated, withoutDate } from "./days.js";
import { pathOfPeriods } from "./periods.js";
import { withEveryRow } from "./result.js";
import { isComparable, isSampled, keptBy, metrics, releasedValues, sumFor, total, valuesOf } from "./totals.js";

const RELEASES_ON_A_PAGE = 48;
/** The API gives a job's list in parts of at least so many releases, but for the last. */
const RELEASES_IN_A_PART = 1000;
const MODEL = "model_version";
const COLOURS = ["var(--newer)", "var(--older)"];

/** `series` is a name or an id, as in a path. `fetched` keeps the answers that will not change. */
export async function load(series, current, query, fetched) {
  const [{ summary }, logged] = [current, jobOf(current)];
  const job = withoutDate(logged);
  const [{ witnessed_time: now }, schedule] = await Promise.all([get("time"), listed(series, 0)]);
  const jobs = new Map([[summary.id, logged]]);
  for (const id of new Set(schedule.map((release) => release.job))) {
    if (!jobs.has(id)) jobs.set(id, jobOf(await once(fetched, `jobs/${id}`)));
  }
  const { lengths, usual } = lengthsOf(job, summary, schedule);
  const length = lengths.find((length) => String(length) === query.get("every")) ?? usual;
  const ofLength = schedule.filter((release) => release.lengths.includes(length));
  const { back, pages, shown } = onePage(begun(ofLength, summary, now).map((it) => (isByDay(job) ? asDay(it) : it)), query);
  const read = reader(series, logged, schedule, fetched);
  const withReport = async (release) => {
    if (!isComparable(jobs.get(release.job), logged)) return { ...release, standing: "other_job" };
    if (release.standing !== "released") return release;
    const { start, end } = release.slots;
    const report = await read(release);
    // It has no rows because nobody was asked, and not because too few answered.
    const isEmpty = (release.instalment ? release : report).hours_missed >= end - start && report.rows.length + report.totals.length === 0;
    return isEmpty ? { ...release, standing: "not_collected" } : { ...release, report, isShort: release.short_of.includes(length), sums: {} };
  };
  const releases = await Promise.all(shown.map(withReport));
  const chosen = choices(job, releases, query);
  const fetchSum = async (release, wanted, versions) => {
    const kept = keptBy(job, wanted);
    if (release.report) release.sums[JSON.stringify(kept)] = await read(release, kept, versions);
  };
  // The series differ only in their model, so they are added up by the same dimensions.
  const [{ wanted }] = chosen.series;
  await Promise.all(releases.map((release) => fetchSum(release, wanted)));
  const versions = chosen.series.map(({ version }) => version);
  const inTable = [wanted, ...(chosen.by && wanted[chosen.by.at] === null ? [wanted.with(chosen.by.at, "")] : [])];
  await Promise.all(inTable.map((cohorts) => fetchSum(chosen.release, cohorts, versions)));
  const totals = (line, metric) => releases.map((release) => total(job, release, metric, line.wanted));
  // Over time a count follows the uploads, so its rate is charted unless the count itself is asked for. One of phones does not.
  const [opening] = chosen.metrics;
  const hasPoints = (metric) => chosen.series.some((line) => totals(line, metric).some(({ state }) => state === "released"));
  const openingRate = !hasSteps(job) && chosen.metrics.find((it) => it.rate !== undefined && it.column === opening.column && hasPoints(it));
  const rate = !query.get("count") && openingRate;
  for (const line of chosen.series) [line.totals, line.rates] = [totals(line, chosen.metric), rate && totals(line, rate)];
  // The numbers are worth showing even if this fails, but a front must not hide a warning by making it fail.
  const { job: id, slots, report } = chosen.release;
  const heldBack = report && !isSampled(job) && (await get(`jobs/${id}/held-back/${slots.end}`).catch(({ message }) => ({ whyUnknown: message })));
  const summedBy = wanted.includes(null) && [dateColumn(logged), ...keptBy(job, wanted)].filter(Boolean);
  // What rates are divided by, in the chart and in the table. A sum over regions has the whole fleet's phone-days.
  const per = (release, cohorts) => release?.report && sumFor(job, release, cohorts).per;
  const perInChart = per(releases.findLast(({ report }) => report), wanted);
  const perInTable = per(chosen.release, inTable.at(-1)) ?? perInChart;
  const period = ["week", "month"].find((it) => it === query.get("per"));
  const periods = period && (await get(pathOfPeriods(series, job, period, length, wanted)));
  const comparable = [...jobs.keys()].filter((id) => isComparable(jobs.get(id), logged));
  return { job, per: period, periods, comparable, now, lengths, length, summedBy, perInChart, perInTable, back, pages, releases, heldBack, rate, openingRate, ...chosen };
}

/** The lengths of a job's releases, with a lead-in's. That is the `usual` one until the job has its own shortest out. */
function lengthsOf(job, { lead_in: leadIn }, schedule) {
  const own = job.releases.map(({ length }) => length);
  const has = (length) => (release) => release.lengths.includes(length);
  if (own.includes(1) || !schedule.some(has(1))) return { lengths: own, usual: own[0] };
  const isOut = schedule.filter(has(own[0])).some(({ standing }) => standing === "released");
  return { lengths: [1, ...own], usual: leadIn && !isOut ? 1 : own[0] };
}

/** The releases of `series` that start in the slot `from` or later. */
async function listed(series, from) {
  const part = (await get(`jobs/${series}/releases?from=${from}`)).filter(({ slots }) => slots.start >= from);
  return part.length < RELEASES_IN_A_PART ? part : part.concat(await listed(series, part.at(-1).slots.start + 1));
}

/** Whether a report will read otherwise in a moment. */
export const isProvisional = (report) => Boolean(report?.caveats?.some(({ kind }) => kind === "coverage_pending"));

async function once(fetched, path) {
  const answer = fetched.get(path) ?? (await get(path));
  if (!isProvisional(answer)) fetched.set(path, answer);
  return answer;
}

/** What reads a release of the `logged` job, with its cohorts added up by the dimensions that are `kept`, and two `versions` compared. */
function reader(series, logged, schedule, fetched) {
  const date = dateColumn(logged);
  const out = schedule.filter(({ standing }) => standing === "released").length;
  return async ({ job: id, slots: { start, end } }, kept, versions = []) => {
    const by = kept && [date, ...kept].filter(Boolean);
    const parameters = [
      by && by.length < logged.dimensions.length && `by=${by.map(encodeURIComponent)}`,
      versions.length === 2 && `compare=${MODEL}=${versions.map(encodeURIComponent)}`,
      date && `from=${start}&to=${end}`,
    ].filter(Boolean);
    const query = parameters.length > 0 ? `?${parameters.join("&")}` : "";
    if (!date) return withEveryRow(await once(fetched, `jobs/${id}/releases/${start}/${end}${query}`));
    // A day changes with each later release, and the fragment keeps its versions apart.
    const day = (whose) => once(fetched, `jobs/${whose}/sum${query}#${out}`);
    // Its later instalments may be the next term's. If that asks another question, only its own job has any.
    const report = await day(series).catch((error) => (error.status === 400 ? day(id) : Promise.reject(error)));
    return withEveryRow(undated(report, date, MODEL));
  };
}

/** Those that have begun, and at least the job's own first. A retired job's end with the last for which phones were asked. */
function begun(releases, { id, state }, now) {
  const hoursBegun = ({ slots }) => Math.min(Math.floor(now / HOUR) + 1, slots.end) - slots.start;
  const last = releases.findLastIndex((it) => hoursBegun(it) > (state === "retired" ? it.hours_missed : 0));
  if (last < 0 && state === "retired") return [{ ...releases[0], standing: "not_collected" }];
  const first = state === "retired" ? 0 : releases.findIndex(({ job }) => job === id);
  return releases.slice(0, 1 + Math.max(0, first, last));
}

/** The page that has the chosen release, or else the one that is asked for. */
function onePage(releases, query) {
  const pages = Math.ceil(releases.length / RELEASES_ON_A_PAGE);
  const later = releases.toReversed().findIndex(({ slots }) => String(slots.start) === query.get("at"));
  const asked = later < 0 ? Number.parseInt(query.get("back")) || 0 : Math.floor(later / RELEASES_ON_A_PAGE);
  const back = Math.max(0, Math.min(pages - 1, asked));
  const end = releases.length - back * RELEASES_ON_A_PAGE;
  return { back, pages, shown: releases.slice(Math.max(0, end - RELEASES_ON_A_PAGE), end) };
}

function choices(job, releases, query) {
  const newestOut = releases.findLast(({ report }) => report);
  const release = releases.find(({ slots }) => String(slots.start) === query.get("at")) ?? newestOut ?? releases.at(-1);
  // A rate comes first if the job has one, since a model that runs on more phones has more of every count.
  const offered = metrics(job, Boolean(newestOut?.report.per));
  const metric = offered.find(({ name }) => name === query.get("count")) ?? offered[0];
  const all = job.dimensions.map(({ column: name }, at) => ({ name, at, values: valuesOf(job, at, releases) }));
  const model = all.find(({ name }) => name === MODEL);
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
  return { metrics: offered, metric, model, dimensions, filter, series, by, release };
}
