// One job's releases. Every choice is kept in the address, so a view can be shared.

import { get, getFile } from "../api.js";
import { aside, complaint, field, h, heading, notice, page, redraw, select } from "../dom.js";
import { about, due, retireButton } from "../job.js";
import { chart } from "../results/chart.js";
import { isRate } from "../results/measures.js";
import { byPeriod } from "../results/periods.js";
import { hasClauses, result } from "../results/result.js";
import { TOO_LOW, caveats, chip, describe, markChip, marksOf } from "../results/states.js";
import { breakdown, byRelease, headline } from "../results/tables.js";
import { isSampled, size, total } from "../results/totals.js";
import { load } from "../results/view.js";
import { count, every, number, parsed, percent, question, spaced, span, terms, time, wait } from "../words.js";

/** How often the page asks whether another release is out. */
const POLL_MS = 4000;
/** The owner of the jobs that a front logs for itself. */
const OWN_JOBS = "tally";
/** If more values than this have nothing released, one line stands for them all. */
const MAX_WITHHELD_ROWS = 8;

export async function results({ id, query, signal }) {
  const jobs = await get("jobs");
  if (jobs.length === 0) {
    return notice(
      "h1",
      "No results yet",
      "Results come from jobs, and there are none.",
      h("a", { class: "button primary", href: "#/new" }, "New job"),
    );
  }
  // The address holds a name, which covers every job that has had it, or one job's id.
  id ||= encodeURIComponent((jobs.find((job) => job.releases_charged > 0 && job.owner !== OWN_JOBS) ?? jobs.find((job) => job.owner !== OWN_JOBS) ?? jobs[0]).name);
  const begunSo = /^[0-9a-f]{8,}$/.test(id) ? jobs.filter((job) => job.id.startsWith(id)) : [];
  id = encodeURIComponent(begunSo.length === 1 ? begunSo[0].id : decodeURIComponent(id));
  const [report, fetched] = [await get(`jobs/${id}`), new Map()];
  const [body, trouble] = [h("div", { class: "page" }), h("div")];
  let [latest, isOutOfDate] = [null, false];
  function recover() {
    isOutOfDate = false;
    redraw(trouble);
  }

  async function draw() {
    const mine = (latest = load(id, report, query, fetched));
    const view = await mine;
    if (mine === latest) {
      const answer = view.release.report && headline(measure(view), view);
      redraw(body, controls(view, choose, save), answer, overTime(view, choose), view.periods && byPeriod(measure(view), view), inOneRelease(view, choose));
    }
  }
  async function choose(key, value) {
    query.set(key, value);
    if (!signal.aborted) history.replaceState(null, "", `#/results/${id}?${query}`);
    body.ariaBusy = true;
    await draw().then(recover, (error) => {
      // A refusal would only be repeated.
      isOutOfDate = error.status === 0 || error.status >= 500;
      redraw(trouble, complaint(`${error.message} What follows is out of date.`));
    });
    body.ariaBusy = false;
  }
  const save = (view) => download(id, view).catch((error) => redraw(trouble, complaint(error.message)));

  const releasesMade = (jobs) => d3.sum(jobs, (job) => (job.name === report.job.name ? job.releases_charged : 0));
  let made = releasesMade(jobs);
  async function showNewReleases() {
    if (document.hidden) return;
    const now = releasesMade(await get("jobs"));
    if (now !== made || isOutOfDate) await draw().then(recover);
    made = now;
  }

  await draw();
  // What is on the page stays true if the front does not answer, so a failure here needs no word.
  const polling = setInterval(() => showNewReleases().catch(() => {}), POLL_MS);
  if (signal.aborted) clearInterval(polling);
  signal.addEventListener("abort", () => clearInterval(polling));
  const names = [...new Set(jobs.map(({ name }) => name))];
  const link = (name) =>
    h(
      "li",
      {},
      h("a", { href: `#/results/${encodeURIComponent(name)}`, "aria-current": name === report.job.name && "true" }, name),
    );
  const others = h(
    "details",
    { class: "menu" },
    h("summary", { class: "button" }, "Other jobs"),
    h("ul", {}, names.map(link)),
  );
  document.addEventListener("click", ({ target }) => (others.open &&= others.contains(target)), { signal });
  document.addEventListener("keydown", ({ key }) => (others.open &&= key !== "Escape"), { signal });
  const title = heading(report.job.name, question(report.job), [retireButton(report.summary, trouble), names.length > 1 && others]);
  const retired = report.summary.state === "retired" && h("p", { class: "banner plain" }, "This job is retired. Only what it had collected is released.");
  // A name proves nothing: the operator can log another question under it.
  const asked = h("p", { class: "aside asked" }, `This is job ${report.summary.id}. `, terms(report.job).join(" "));
  return page(title, retired, trouble, body, about(report.summary, report.running_cost), asked);
}

const measure = ({ metric }) => metric.words ?? spaced(metric.name);

function controls(view, choose, save) {
  const { job, metrics, model, series, filter } = view;
  const control = (label, key, options, chosen) =>
    options.length > 1 &&
    field(
      label,
      select(key, options, chosen ?? "", (value) => choose(key, value)),
    );
  const versions = (model?.values ?? []).map((version) => [version, `Model ${version}`]);
  const subject = series.at(-1).version;
  return h(
    "div",
    { class: "controls" },
    control(
      "Show",
      "count",
      metrics.map((metric) => [metric.name, measure({ metric })]),
      view.metric.name,
    ),
    control(
      "Releases",
      "every",
      job.releases.map(({ length }) => [length, every(length)]),
      view.length,
    ),
    control("Add up", "per", [["", "No"], ["week", "Each week"], ["month", "Each month"]], view.per),
    control("Model", "model", [["", "All together"], ...versions], subject),
    subject !== null &&
      control(
        "Beside",
        "against",
        [["", "Nothing"], ...versions.filter(([version]) => version !== subject)],
        series.length > 1 ? series[0].version : null,
      ),
    view.dimensions.map(({ name, at, values }) =>
      control(spaced(name), `where.${name}`, [["", "All"], ...values.map((value) => [value, value])], filter[at]),
    ),
    h("button", { id: "download", onclick: () => save(view) }, "Download CSV"),
  );
}

/** Every release of the chosen length, whatever the filters, as `tally release export` gives it. */
async function download(id, { job, length }) {
  const href = URL.createObjectURL(await getFile(`jobs/${id}/export/csv?hours=${length}`));
  h("a", { href, download: `${job.name}.csv` }).click();
  URL.revokeObjectURL(href);
}

function overTime(view, choose) {
  const { releases, series, back, pages } = view;
  const title = `${measure(view)} ${parsed(view.job.question).whole_days ? "on each day" : "in each release"}${view.rate ? `, per 1,000 ${view.rate.unit}` : ""}`;
  const charted = series.map((line) => ({ ...line, totals: line.rates || line.totals }));
  const totals = charted.flatMap(({ totals }) => totals);
  const missing = new Map(
    totals.filter(({ state }) => state !== "released").map(({ state }) => [describe(state).name, state]),
  );
  const marks = new Map(totals.flatMap(({ marks }) => marks).map((mark) => [mark.name, mark]));
  const turn = (words, to) =>
    h(
      "button",
      { id: words, class: "quiet", "aria-disabled": String(to < 0 || to >= pages), onclick: () => choose("back", to) },
      words,
    );
  const key = ({ name, colour }, at) =>
    h("li", {}, h("i", { class: at < series.length - 1 ? "line dashed" : "line", style: `--colour: ${colour}` }), name);
  return h(
    "section",
    { class: "card" },
    h(
      "div",
      { class: "card-head" },
      h("h2", {}, title),
      h("ul", { class: "key" }, series.map(key), h("li", { class: "aside" }, "UTC")),
      pages > 1 && h("div", {}, turn("Earlier", back + 1), turn("Later", back - 1)),
    ),
    chart(title, releases, charted, (release) => choose("at", release.slots.start)),
    h(
      "ul",
      { class: "legend" },
      totals.some(({ state }) => state === "released") &&
        h("li", {}, h("i", { class: "swatch" }), band(view.job)),
      totals.some(({ withheld }) => withheld > 0) &&
        h("li", {}, h("i", { class: "hollow" }), "A hollow point, a + or a * leaves out withheld cohorts, which can differ between models and releases."),
      [...missing.values()].map((state) => h("li", {}, chip(state), describe(state).meaning)),
      [...marks.values()].map((mark) => h("li", {}, markChip(mark, mark.name), mark.meaning)),
    ),
    h("details", { id: "table" }, h("summary", { id: "as-table" }, "As a table"), byRelease(releases, series)),
  );
}

/** Whether the job measures what its caps cut off. */
const isPaired = (job) => parsed(job.notes).pairs?.length > 0;

const band = (job) =>
  isPaired(job)
    ? "A band holds the true value 95 times in 100."
    : "A band holds the value that phones sent 95 times in 100. That leaves out what the job’s bounds cut off, and what phones held back.";

function canAnswer({ can_answer: share }) {
  if (!share) return "The share of phones that can answer this job is unknown.";
  if (share.low === 1) return "100.0% of phones can answer this job.";
  const [value, low, high] = [share.value, share.low, share.high].map((it) => `${(100 * it).toFixed(1)}%`);
  return `${value} of phones (${low} to ${high}) can answer this job.`;
}

/**
 * What a release is from.
 * @param {{question: string}} job
 * @param {{coverage?: {check_ins: number, check_ins_before: number, phone_days: ?{value: number}}}} report
 * @returns {string}
 */
function covered(job, { coverage }) {
  if (parsed(job.question).whole_days) return "A day’s count is a lower bound for a week, while late phones still send it.";
  if (!coverage) return "";
  const { check_ins: now, check_ins_before: before, phone_days: days } = coverage;
  const gap = Math.abs(now - before);
  const change = before > 0 ? ` (${number(gap)} or ${percent(gap / before)} ${now < before ? "fewer" : "more"} than in the same hours before)` : "";
  return `It is from ${count(now, "check-in")}${change}${days ? `, which cover ${count(Math.round(days.value), "phone-day")}` : ""}.`;
}

function inOneRelease(view, choose) {
  const { releases, release, dimensions, by } = view;
  const option = ({ slots, standing }) => [
    slots.start,
    span(slots) + (standing === "released" ? "" : ` (${describe(standing).name})`),
  ];
  return h(
    "section",
    { class: "card" },
    h(
      "div",
      { class: "card-head" },
      h("h2", {}, by ? `${measure(view)} by ${spaced(by.name)}` : `${measure(view)} in one release`),
      dimensions.length > 1 &&
        field(
          "By",
          select(
            "by",
            dimensions.map(({ name }) => [name, spaced(name)]),
            by.name,
            (name) => choose("by", name),
          ),
        ),
      field(
        "Release",
        select("at", releases.map(option), release.slots.start, (start) => choose("at", start)),
      ),
    ),
    release.report && marksOf(release).map((mark) => h("p", {}, markChip(mark, mark.words), ` ${mark.meaning}`)),
    Object.entries(TOO_LOW)
      .filter(([kind]) => release.report && caveats(release, kind).length > 0)
      .map(([, meaning]) => h("p", {}, markChip({ meaning }, "may be too low"), ` ${meaning}`)),
    release.report ? cohorts(view) : whyNot(view),
    view.heldBack && heldBack(view.job, view.heldBack),
  );
}

function heldBack(job, { share, margin, measured_in: measured, is_large: isLarge, whyUnknown }) {
  if (whyUnknown !== undefined) {
    const unknown = `These counts may be too low. How many answers phones held back is not known. ${whyUnknown}`;
    return parsed(job.question).from !== "check_ins" && aside(unknown);
  }
  const estimate = measured
    ? `Phones held back about ${(100 * share).toFixed(1)}% ± ${(100 * margin).toFixed(1)} of their answers in ${span(measured)}. That includes any that are missing because the app was newly installed, or because their cohorts were withheld.`
    : `The plan expects phones to hold back ${percent(share)} of their answers. That is not measured here, and in a wave it can be far more.`;
  if (isLarge) return complaint(`These counts are too low, probably because phones have run out of privacy budget. ${estimate}`);
  // A job on check-ins is never held back. Any other can be in a wave, even if the plan expects none of that.
  return (share > 0 || parsed(job.question).from !== "check_ins") && aside(estimate);
}

function cohorts({ job, release, metric, series, filter, by }) {
  const totals = (value) =>
    series.map(({ wanted }) => total(job, release, metric, by ? wanted.with(by.at, value) : wanted));
  const values = !by ? ["All phones"] : filter[by.at] === null ? by.values : [filter[by.at]];
  const all = values.map((name) => ({ name, totals: totals(name) }));
  const someReleased = all.filter(({ totals }) => totals.some(({ state }) => state !== "withheld"));
  const rows = all.length - someReleased.length > MAX_WITHHELD_ROWS ? someReleased : all;
  const unnamed = by && filter[by.at] === null ? size(job, by.at) - rows.length : 0;
  const { withheld, threshold } = release.report;
  return [
    hasClauses(job) && result(release.report),
    // The result has a row for each cohort, so this adds something only if it sums or compares them.
    (!hasClauses(job) || job.dimensions.length > 1 || series.length > 1) && breakdown(by ? spaced(by.name) : "Cohort", series, rows),
    unnamed > 0 && aside(chip("withheld"), ` ${unnamed === Infinity ? "every other domain" : count(unnamed, "other value")}`),
    !isPaired(job) && aside(whatIsCounted(job, metric)),
    caveats(release, "older_apps").length > 0 &&
      aside("If the schema gained tables, columns or values that this job reads, phones whose app lacks them are left out, or count as having none of the new values, until it is updated."),
    caveats(release, "may_be_outgrown").length > 0 &&
      aside("If the schema has widened a column that this job sums, averages or takes a percentile of, the job cuts the newer values."),
    job.dimensions.length > 0 &&
      !(release.report.coverage?.has_schema?.value >= 0.99) &&
      aside("A sum of cohorts has only the values that this job lists. It leaves out any that the schema has gained since, and phones whose app lacks a column that the job groups by."),
    aside(
      `${covered(job, release.report)} ${canAnswer(release.report)} `,
      withheld !== 0 &&
        `A cohort with under about ${number(threshold)} uploads is withheld: its count is unknown, not zero. `,
      metric.column === 0 && "A phone counts as one upload on each day, in each cohort that it adds to. ",
      metric.measure?.hourly &&
        "This estimates what 1,000 phones saw in an hour, from those that had uploaded. ",
      metric.measure
        ? "An interval covers both the noise and the chance of which phones had anything to report."
        : series.length > 1 && "These are counts, not rates for each model: one that runs on more phones has more of everything.",
    ),
  ];
}

/** Which truth the intervals are about. */
function whatIsCounted(job, metric) {
  const choice = isSampled(job)
    ? "A phone draws its cohort at random, and weights its counts."
    : "A phone keeps the cohorts in which most rows add to any of the job’s numbers.";
  return `${bounds(job, metric)} ${choice} Phones that installed the app after the job began may be left out. So are phones that cannot reach the service.`;
}

function bounds(job, { column, measure }) {
  const { from, select, rollup } = parsed(job.question);
  const counter = job.counters[(column ?? measure.ratio?.numerator ?? measure.hourly?.column ?? measure.percentile?.buckets[0]) - 1];
  const cohorts = count(Math.floor((job.max_cohorts ?? 1) / (rollup ? 1 + job.dimensions.length : 1)), "cohort");
  const opening = `Each day a phone adds to at most ${cohorts}`;
  if (!counter) return `${opening}.`;
  if (!measure || measure.hourly) return `${opening}, and at most ${counter.cap} to this count. What it saw beyond that is left out.`;
  const rows = select?.[counter.name]?.first?.[0] ?? counter.cap;
  const { ratio, percentile } = measure;
  const [least, most] = percentile ? [percentile.edges[0], percentile.edges.at(-1) - 1] : [ratio.offset, ratio.offset + ratio.most_per_row];
  const ends = (percentile || ratio.most_per_row) && !isRate(measure) ? ` It is for values from ${number(least)} to ${number(most)}, and cuts any that lie beyond.` : "";
  return (from === "check_ins" || isSampled(job) ? `${opening}.` : `${opening}. This is of its first ${count(rows, "row")} in each.`) + ends;
}

function whyNot({ release: { job, standing, slots }, now }) {
  const { name, meaning } = describe(standing);
  const when = standing === "open" ? ` Expect it ${wait(due(slots) - now)}, at ${time(due(slots))} UTC.` : "";
  const other = standing === "other_job" && h("a", { class: "button", href: `#/results/${job}` }, "See that job");
  return notice("h3", `This release is ${name}`, meaning + when, other);
}
