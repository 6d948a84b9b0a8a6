// One job's releases. Every choice is kept in the address, so a view can be shared.

import { get, getFile, keepAsking, post } from "../api.js";
import { aside, complaint, field, h, heading, menu, notice, page, redraw, select } from "../dom.js";
import { about, caller, whyNotTheirs } from "../job.js";
import { answer } from "../results/answer.js";
import { chart } from "../results/chart.js";
import { byPeriod } from "../results/periods.js";
import { hasClauses, result } from "../results/result.js";
import { caveats, chip, describe, isRate, markChip, marksOf } from "../results/states.js";
import { breakdown, byRelease } from "../results/tables.js";
import { difference, isSampled, size, total } from "../results/totals.js";
import { isProvisional, load } from "../results/view.js";
import { PER_PHONE, count, every, hasMeans, hasSteps, measureName, number, parsed, perThousand, percent, question, spaced, span, terms, time, wait } from "../words.js";

/** The owner of the jobs that a front logs for itself. */
const OWN_JOBS = "tally";
/** If more values than this have nothing released, one line stands for them all. */
const MAX_WITHHELD_ROWS = 8;
/** The caveats that healthy jobs have too. */
const QUIET = ["older_apps", "may_be_outgrown"];

/** A release's marks depend on it, so reports are kept only while it stays the same. Results can be shown without it. */
const presentSchema = () => get("schema").then(JSON.stringify, () => null);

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
  id = encodeURIComponent(decodeURIComponent(id));
  const report = await get(`jobs/${id}`);
  if (id === report.summary.id && report.summary.amended_at === report.job.slots.start) return replaced(report, { query, signal });
  const who = await caller();
  let [schema, fetched] = [await presentSchema(), new Map()];
  const [body, trouble, standing] = [h("div", { class: "page" }), h("div"), h("div")];
  let [latest, drawn, current] = [null, null, report];

  const retire = h("button", { onclick: () => withdraw().catch((error) => redraw(trouble, complaint(error.message))) }, "Retire");
  async function withdraw() {
    const { newest } = current;
    if (!confirm(`Retire “${report.job.name}”? Phones stop answering it, and its share of their budget is freed. This cannot be undone.`)) return;
    await post(`jobs/${id}/retire?${new URLSearchParams(newest && { seen: newest })}`, "null");
    await showWhatIsNew();
  }

  /** Only this ends the dimming, since only here do the controls and the numbers come to agree. */
  function show(view) {
    const isTableOpen = Boolean(body.querySelector("details[open]"));
    redraw(standing, about(current.summary, current.running_cost));
    retire.hidden = !canBeRetired(current.summary) || Boolean(whyNotTheirs(who, current.summary.team));
    const name = nameOf(view.metric, view.perInChart);
    redraw(body, answer(view, name), controls(view, choose, save), overTime(view, choose), view.periods && byPeriod(name, view), inOneRelease(view, choose));
    body.querySelector("details").open = isTableOpen;
    body.ariaBusy = false;
    drawn = view;
  }
  /** Once a later call has begun, neither this one's numbers nor its failure are shown. */
  async function draw() {
    const mine = (latest = load(id, current, new URLSearchParams(query), fetched));
    const view = await mine.catch((error) => mine === latest && Promise.reject(error));
    if (mine !== latest) return;
    show(view);
    redraw(trouble);
  }
  /** The controls go back to what the numbers are of, until the next poll tries again. */
  function fail(error) {
    seen = null;
    show(drawn);
    redraw(trouble, complaint(`${error.message} What follows is out of date.`));
  }
  async function choose(key, value) {
    query.delete({ at: "back", back: "at" }[key]);
    query.set(key, value);
    if (!signal.aborted) history.replaceState(null, "", `#/results/${id}?${query}`);
    body.ariaBusy = true;
    await draw().catch(fail);
  }
  const save = (view, by) => download(id, view, by).catch((error) => redraw(trouble, complaint(error.message)));

  const stateIn = (jobs) => JSON.stringify(jobs.filter(({ name }) => name === report.job.name));
  let seen = stateIn(jobs);
  async function showWhatIsNew() {
    // Drawing again would close a list that someone has open.
    if (CSS.supports("selector(:open)") && body.querySelector("select:open")) return;
    const [state, { witnessed_time: now }, present] = await Promise.all([get("jobs").then(stateIn), get("time"), presentSchema()]);
    if (present !== schema) [schema, fetched, seen] = [present, new Map(), null];
    const isUnderWay = ({ standing, due, report }) => standing === "pending" || (standing === "open" && due <= now) || isProvisional(report);
    const { standing, due } = drawn.release;
    const isWaitStale = standing === "open" && wait(due - now) !== wait(due - drawn.now);
    if (state === seen && !isWaitStale && !drawn.releases.some(isUnderWay)) return;
    current = await get(`jobs/${id}`);
    // Another job has taken the name, so the whole page is out of date.
    if (current.summary.id !== report.summary.id) return signal.aborted || dispatchEvent(new HashChangeEvent("hashchange"));
    await draw();
    seen = state;
  }

  await draw();
  keepAsking(signal, () => showWhatIsNew().catch(fail));
  const names = [...new Set(jobs.map(({ name }) => name))];
  const link = (name) =>
    h(
      "li",
      {},
      h("a", { href: `#/results/${encodeURIComponent(name)}`, "aria-current": name === report.job.name && "true" }, name),
    );
  const others = menu("Other jobs", names.map(link), signal);
  const title = heading(report.job.name, question(report.job), h("div", { class: "buttons" }, retire, names.length > 1 && others));
  // A name proves nothing: the operator can log another question under it.
  const asked = h("p", { class: "aside asked" }, `This is job ${report.summary.id}. `, terms(report.job).join(" "));
  return page(title, standing, trouble, body, asked);
}

/** A job that was amended before it began has no releases but its lead-in's. */
async function replaced({ summary, job }, address) {
  const leadIn = summary.lead_in && (await get("transparency")).jobs.find((it) => it.summary.leads_into === summary.id);
  if (leadIn) return results({ ...address, id: leadIn.summary.id });
  const link = h("a", { class: "button primary", href: `#/results/${encodeURIComponent(job.name)}` }, "See the amendment");
  return notice("h1", job.name, "This job was amended before it began, so it has no results.", link);
}

const canBeRetired = ({ state, renews, owner }) => owner !== OWN_JOBS && state !== "retired" && (state !== "ended" || renews);

/** A rate's name says what it is `per`. */
const nameOf = (metric, per) => (metric.rate === undefined ? measureName(metric.measure ?? metric) : `${spaced(metric.count)} ${perThousand(per)}`);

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
      [
        view.openingRate && ["", `${nameOf(metrics[0])}, charted per 1,000`],
        ...metrics.map((metric) => [metric.name, nameOf(metric, view.perInChart)]),
      ].filter(Boolean),
      view.rate ? "" : view.metric.name,
    ),
    control(
      "Releases",
      "every",
      view.lengths.map((length) => [length, every(length)]),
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
    h(
      "div",
      { class: "buttons" },
      view.summedBy && h("button", { id: "download-totals", onclick: () => save(view, view.summedBy) }, "Download totals"),
      h("button", { id: "download", onclick: () => save(view) }, "Download CSV"),
    ),
  );
}

/** Every release of the chosen length, as `tally release export` gives it. Its cohorts are added up `by` any dimensions. */
async function download(id, { job, length }, by) {
  const sum = by ? `&by=${by.map(encodeURIComponent)}` : "";
  const href = URL.createObjectURL(await getFile(`jobs/${id}/export/csv?hours=${length}${sum}`));
  h("a", { href, download: `${job.name}${by ? "-totals" : ""}.csv` }).click();
  URL.revokeObjectURL(href);
}

function overTime(view, choose) {
  const { releases, series, back, pages, perInChart } = view;
  const title = `${nameOf(view.metric, perInChart)} ${parsed(view.job.question).whole_days ? "on each day" : "in each release"}${view.rate ? `, ${perThousand(perInChart)}` : ""}`;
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
      totals.some(({ lacksCohorts }) => lacksCohorts) &&
        h("li", {}, h("i", { class: "hollow" }), "A hollow point or a * leaves out withheld cohorts, which can differ between models and releases."),
      totals.some(({ isOfFleet }) => isOfFleet) && h("li", {}, OF_FLEET),
      series.length > 1 && (view.rate || view.metric.rate !== undefined) && h("li", {}, OF_ALL_MODELS),
      totals.some(({ isCutShort }) => isCutShort) && h("li", {}, "A point that lacks some of its hours is not joined to the line."),
      [...missing.values()].map((state) => h("li", {}, chip(state), describe(state).meaning)),
      [...marks.values()].map((mark) => h("li", {}, markChip(mark, mark.name), mark.meaning)),
    ),
    h("details", {}, h("summary", { id: "as-a-table" }, "As a table"), byRelease(releases, series)),
  );
}

const OF_FLEET = "These rates are divided by the whole fleet, and not by the chosen phones alone.";
const OF_ALL_MODELS = "Both models are divided by the same phones, so one that runs on fewer looks quieter. To compare them, select a quotient in the job’s SQL.";

/** Whether the job measures what its caps cut off, or they cut nothing. */
const isPaired = (job) => parsed(job.notes).pairs?.length > 0 || hasMeans(job) || Boolean(parsed(job.question).sample?.cut);

const band = (job) =>
  isPaired(job)
    ? "A band holds the true value 95 times in 100."
    : `A band holds the value that phones sent 95 times in 100.${hasSteps(job) ? "" : " That leaves out what the job’s bounds cut off, and what phones held back."}`;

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
  const measure = nameOf(view.metric, view.perInTable);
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
      h("h2", {}, by ? `${measure} by ${spaced(by.name)}` : `${measure} in one release`),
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
    release.report && h("p", { class: "headline" }, release.report.headline),
    release.report && marksOf(release).map((mark) => h("p", {}, markChip(mark, mark.words), ` ${mark.meaning}`)),
    release.report && warnings(release),
    release.report ? cohorts(view) : whyNot(view),
    view.heldBack && heldBack(view.job, view.heldBack),
  );
}

/** The caveats that no mark of the release gives already. They hold for weeks on end, so the chart has no stripes for them. */
const warnings = (release) =>
  caveats(release)
    .filter(({ kind, meaning }) => !QUIET.includes(kind) && !marksOf(release).some((mark) => mark.meaning === meaning))
    .map(({ meaning }) => h("p", {}, markChip({ meaning }, "caveat"), ` ${meaning}`));

function heldBack(job, { share, margin, measured_in: measured, is_large: isLarge, whyUnknown }) {
  if (whyUnknown !== undefined) {
    const unknown = `These counts may be too low. How many answers phones held back is not known. ${whyUnknown}`;
    return parsed(job.question).from !== "check_ins" && aside(unknown);
  }
  const estimate = measured
    ? `Phones held back about ${(100 * share).toFixed(1)}% ± ${(100 * margin).toFixed(1)} of their answers in ${span(measured)}. That includes any that are missing because the app was newly installed, or because their cohorts were withheld.`
    : `The plan expects phones to hold back ${percent(share)} of their answers. That is not measured here, and in a wave it can be far more.`;
  if (isLarge) return complaint(`These counts are too low, probably because phones have run out of privacy budget. ${estimate}`);
  // A job on check-ins or with steps is never held back. Any other can be in a wave, even if the plan expects none of that.
  return (share > 0 || (parsed(job.question).from !== "check_ins" && !hasSteps(job))) && aside(estimate);
}

function cohorts({ job, release, metric, series, filter, by }) {
  const row = (name, value) => {
    const sides = series.map(({ wanted }) => (by ? wanted.with(by.at, value) : wanted));
    const totals = sides.map((wanted) => total(job, release, metric, wanted));
    return { name, totals, difference: sides.length === 2 && difference(job, release, metric, ...sides) };
  };
  const whole = by && filter[by.at] === null && row("All", null);
  const values = !by ? ["All phones"] : filter[by.at] === null ? by.values : [filter[by.at]];
  const all = values.map((value) => row(value, value));
  const someReleased = all.filter(({ totals }) => totals.some(({ state }) => state !== "withheld"));
  const rows = all.length - someReleased.length > MAX_WITHHELD_ROWS ? someReleased : all;
  const unnamed = by && filter[by.at] === null ? size(job, by.at) - rows.length : 0;
  const { withheld, threshold } = release.report;
  // The job's own result has a row for each cohort, so another table adds something only if it sums, compares, picks or divides them.
  const addsNothing = hasClauses(job) && job.dimensions.length <= 1 && series[0].wanted.every((it) => it === null) && metric.rate === undefined && (by || job.dimensions.length === 0);
  const isOfCounts = !metric.measure || /"count":/.test(JSON.stringify(metric.measure.arithmetic ?? ""));
  return [
    !addsNothing && [
      breakdown(by ? spaced(by.name) : "Cohort", series, rows, whole),
      whole && aside(howRowsMakeTheWhole(job, metric)),
      unnamed > 0 && aside(chip("withheld"), ` ${unnamed === Infinity ? "every other domain" : count(unnamed, "other value")}`),
      rows.some(({ totals }) => totals.some(({ isOfFleet }) => isOfFleet)) && aside(OF_FLEET),
    ],
    hasClauses(job) && result(release.report),
    !isPaired(job) && aside(whatIsCounted(job, metric)),
    release.report.per_phone && aside(PER_PHONE),
    release.report.limits?.map(({ explanation }) => aside(explanation)),
    caveats(release).map(({ kind, meaning }) => QUIET.includes(kind) && aside(meaning)),
    job.dimensions.length > 0 &&
      (!(release.report.coverage?.has_schema?.value >= 0.99) || caveats(release).some(({ kind }) => kind === "older_apps")) &&
      aside("A sum of cohorts has only the values that this job lists. It leaves out any that the schema has gained since, and phones whose app lacks a column that the job groups by."),
    aside(
      `${covered(job, release.report)} The numbers are of the phones that answered. `,
      withheld !== 0 &&
        `A cohort with under about ${number(threshold)} uploads${release.report.has_classes ? " in each class of its percentiles’ values" : ""} is withheld: its count is unknown, not zero. `,
      metric.column === 0 && "A phone counts as one upload on each day, in each cohort that it adds to. ",
      metric.measure?.hourly &&
        "This estimates a cohort’s count in an hour, for each 1,000 phones of the whole fleet. ",
      isOfCounts
        ? series.length > 1 && `These are ${metric.measure ? "worked out from counts" : "counts, not rates for each model"}: a model that runs on more phones has more of everything.`
        : "An interval covers both the noise and the chance of which phones had anything to report.",
    ),
  ];
}

function howRowsMakeTheWhole(job, { measure }) {
  const chart = "“All” is of the chart’s cohorts together.";
  if (measure) return `${chart} It is worked out from their counts, and not from the rows above.`;
  if (parsed(job.question).rollup) return `${chart} The rows need not add up to it: a subtotal has its own noise, and includes withheld cohorts.`;
  return isPaired(job)
    ? `${chart} The rows need not add up to it: each is an estimate, and “All” is estimated afresh from their noisy totals. Use it in place of their sum.`
    : chart;
}

/** Which truth the intervals are about. */
function whatIsCounted(job, metric) {
  if (hasSteps(job)) return "A phone takes each step once in a release, or again if the app is reinstalled. A sequence that spans two releases is not seen.";
  const choice = isSampled(job)
    ? "A phone draws its cohort at random, and weights its counts."
    : "A phone keeps the cohorts in which most rows add to any of the job’s numbers.";
  return `${bounds(job, metric)} ${choice} Phones that installed the app after the job began may be left out. So are phones that cannot reach the service.`;
}

function bounds(job, { column, measure }) {
  const { from, select, rollup, sample } = parsed(job.question);
  const counter = job.counters[(column ?? measure.ratio?.numerator ?? measure.hourly?.column ?? measure.percentile?.buckets[0]) - 1];
  const cohorts = count(Math.floor((job.max_cohorts ?? 1) / (rollup ? 1 + job.dimensions.length : 1)), "cohort");
  const opening = `Each day a phone adds to at most ${cohorts}`;
  if (!counter) return `${opening}.`;
  if (!measure || measure.hourly) return `${opening}, and at most ${counter.cap * (sample?.unit?.[counter.name] ?? 1)} to this count. What it saw beyond that is left out.`;
  const rows = select?.[counter.name]?.first?.[0] ?? counter.cap;
  const { ratio, percentile } = measure;
  const [least, most] = percentile ? [percentile.edges[0], percentile.edges.at(-1) - 1] : [ratio.offset, ratio.offset + ratio.most_per_row];
  const ends = (percentile || ratio.most_per_row) && !isRate(measure) ? ` It is for values from ${number(least)} to ${number(most)}, and cuts any that lie beyond.` : "";
  return (from === "check_ins" || isSampled(job) ? `${opening}.` : `${opening}. This is of its first ${count(rows, "row")} in each.`) + ends;
}

function whyNot({ release: { job, standing, due }, now }) {
  const { name, meaning } = describe(standing);
  const when = standing === "open" ? ` Expect it ${wait(due - now)}, at ${time(due)} UTC.` : "";
  const other = standing === "other_job" && h("a", { class: "button", href: `#/results/${job}` }, "See that job");
  return notice("h3", `This release is ${name}`, meaning + when, other);
}
