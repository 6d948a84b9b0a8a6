// What the address asks to see of a job: its choices made whole with defaults, and the releases that they need.

import { get } from "../api.js";
import { HOUR } from "../words.js";
import { releasedValues, releasesOfLength, total, valuesOf } from "./totals.js";

const RELEASES_ON_A_PAGE = 48;
const COLOURS = ["var(--newer)", "var(--older)"];

/** A release never changes, so `reports` keeps those that have been fetched. */
export async function load({ summary, job }, query, reports) {
  const [{ witnessed_time: now }, schedule] = await Promise.all([get("time"), get(`jobs/${summary.id}/releases`)]);
  const lengths = job.releases.map(({ length }) => length);
  const length = lengths.find((length) => String(length) === query.get("every")) ?? lengths[0];
  const begun = releasesOfLength(job, schedule, length).filter(
    ({ slots }, at) => at === 0 || slots.start * HOUR <= now,
  );
  const pages = Math.ceil(begun.length / RELEASES_ON_A_PAGE);
  const back = Math.max(0, Math.min(pages - 1, Number.parseInt(query.get("back")) || 0));
  const end = begun.length - back * RELEASES_ON_A_PAGE;
  const withReport = async (release) => {
    const path = `jobs/${summary.id}/releases/${release.slots.start}/${release.slots.end}`;
    if (release.standing === "released" && !reports.has(path)) reports.set(path, await get(path));
    return { ...release, report: reports.get(path) };
  };
  const releases = await Promise.all(begun.slice(Math.max(0, end - RELEASES_ON_A_PAGE), end).map(withReport));
  return { job, now, length, back, pages, releases, ...choices(job, releases, query) };
}

function choices(job, releases, query) {
  const columns = ["uploads", ...job.counters.map(({ name }) => name)];
  const column = columns.includes(query.get("count"))
    ? columns.indexOf(query.get("count"))
    : Math.min(1, columns.length - 1);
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
    return {
      name,
      version,
      wanted,
      colour: COLOURS[versions.length - 1 - at],
      totals: releases.map((release) => total(job, release, column, wanted)),
    };
  });

  const by = dimensions.find(({ name }) => name === query.get("by")) ?? dimensions[0];
  const release =
    releases.find(({ slots }) => String(slots.start) === query.get("at")) ??
    releases.findLast(({ report }) => report) ??
    releases.at(-1);
  return { columns, column, model, dimensions, filter, series, by, release };
}
