// Giving a model to some phones, reading its verdict, and promoting it or taking it back.

import { get, keepAsking, post } from "../api.js";
import { aside, badge, card, complaint, field, h, heading, page, redraw, table } from "../dom.js";
import { caller, whyNotTheirs } from "../job.js";
import { figures } from "../results/states.js";
import { HOUR, day, number, parsed, spaced } from "../words.js";

/** @typedef {"undecided" | "better" | "worse" | "unbalanced"} Verdict */
/** @typedef {{ value: number, low: number, high: number }} Interval */
/** @typedef {{ verdict: Verdict, is_share: boolean, arms: Interval[], difference: Interval, headline: string }} Reading */
/** @typedef {{ job: string, name: string, higher_is_better: boolean, reading: ?Reading }} Rate */
/** @typedef {{ slots: { start: number }, verdict: Verdict, check_ins: (?number)[], differences: (?Interval)[] }} Day */
/** @typedef {{ job: string, model: number, percent: number, slots: { start: number, end: number }, is_called_off?: boolean, rates: Rate[], days: Day[] }} Stage */
/** @typedef {{ name: string, state: keyof STATES, verdict: Verdict, summary: string, stages: Stage[] }} Report */

const TONES = { undecided: "waiting", better: "good", worse: "bad", unbalanced: "bad" };
const STATES = {
  scheduled: "It starts at midnight UTC.",
  running: "It is running.",
  ended: "It has ended, and phones have dropped the candidate.",
  rolled_back: "It was rolled back.",
  promoted: "Its model was promoted.",
};
const STEPS = [10, 50];
const GUARDS = [1, 2, 3];
const EXAMPLE = `SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 1)
  COUNTIF(action = 'trusted') / COUNT(*) AS overruled
FROM warnings
`;

/** @param {{ id?: string, signal: AbortSignal }} address */
export async function rollouts({ id, signal }) {
  if (id) return one(encodeURIComponent(decodeURIComponent(id)), signal);
  /** @type {{ jobs: { job: { name: string, question: string } }[] }} */
  const { jobs } = await get("transparency");
  const names = new Set(jobs.filter(({ job }) => parsed(job.question).rollout?.percent).map(({ job }) => job.name));
  const links = [...names].reverse().map((name) => h("li", {}, h("a", { href: addressOf(name) }, name)));
  return page(
    heading("Rollouts", "A rollout gives a new model to some phones, and compares them with the rest."),
    links.length > 0 && card("So far", h("ul", {}, links)),
    starter(names),
  );
}

/** @param {string} name */
const addressOf = (name) => `#/rollouts/${encodeURIComponent(name)}`;

/** @param {Set<string>} names */
function starter(names) {
  const name = h("input", { id: "name", required: true, maxlength: 80, autocomplete: "off" });
  const model = h("input", { id: "model", required: true, type: "number", min: 0, max: 2 ** 32 - 1 });
  const percent = h("input", { id: "percent", required: true, type: "number", min: 1, max: 99, value: 1 });
  const higher = h("input", { id: "higher", autocomplete: "off", placeholder: "none" });
  /** @type {(id: string, text?: string) => HTMLTextAreaElement} */
  const editor = (id, text) => h("textarea", { id, rows: 5, wrap: "off", spellcheck: "false" }, text);
  const [aim, guards, trouble] = [editor("aim", EXAMPLE), GUARDS.map((at) => editor(`guard-${at}`)), h("div")];
  /** @param {Event} event */
  async function submit(event) {
    event.preventDefault();
    const replaces = names.has(name.value.trim()) ? " The earlier rollout of that name will no longer be shown here." : "";
    if (!confirm(`Give model ${model.value} to ${percent.value}% of phones, from midnight UTC?${replaces}`)) return;
    const rollout = {
      name: name.value.trim(),
      sql: aim.value,
      guards: guards.map(({ value }) => value).filter((sql) => sql.trim()),
      model: Number(model.value),
      percent: Number(percent.value),
      higher_is_better: higher.value.split(/[\s,]+/).filter(Boolean),
    };
    await attempt(trouble, async () => {
      await post("rollouts", JSON.stringify(rollout));
      if (trouble.isConnected) location.hash = addressOf(rollout.name);
    });
  }
  return h(
    "form",
    { class: "card", onsubmit: submit },
    h("h2", {}, "Start one"),
    aside("A publisher first logs the model, with ", h("code", {}, "tally model publish --candidate"), "."),
    field("Name", name),
    h("div", { class: "assumptions" }, field("Model version", model), field("Phones, %", percent)),
    field("The rate that it should improve, in SQL", aim),
    h(
      "details",
      {},
      h("summary", {}, "Guards"),
      aside("Up to three more rates, of any table. The rollout stops by itself if any rate is surely worse."),
      guards.map((guard, at) => field(`Guard ${at + 1}`, guard)),
    ),
    field("Rates in which higher is better", higher),
    trouble,
    h("div", { class: "buttons" }, h("button", { class: "primary" }, "Start")),
  );
}

/** @type {(id: string, signal: AbortSignal) => Promise<HTMLElement>} */
async function one(id, signal) {
  const [contents, trouble, outage] = [h("div", { class: "page" }), h("div"), h("div")];
  const who = await caller();
  /** @type {string[]} */
  let paths = [id];
  let seen = "";
  // A verdict takes all the releases to work out, so it is asked for only once one of the jobs has changed.
  async function showWhatIsNew() {
    const jobs = await Promise.all(paths.map((path) => get(`jobs/${path}`)));
    const state = JSON.stringify(jobs.map(({ summary, newest }) => [summary, newest]));
    if (state === seen) return;
    /** @type {Report} */
    const report = await get(`rollouts/${id}`);
    paths = [id, ...report.stages[report.stages.length - 1].rates.map(({ job }) => encodeURIComponent(job))];
    seen = state;
    redraw(contents, ...parts(report, whyNotTheirs(who, jobs[0].summary.team) ? null : act, trouble));
  }
  /** @type {Act} */
  async function act(route, body) {
    redraw(trouble);
    await attempt(trouble, () => post(`rollouts/${id}/${route}`, JSON.stringify(body ?? null)));
    seen = "";
    await look();
  }
  const look = () =>
    showWhatIsNew().then(
      () => redraw(outage),
      (error) => redraw(outage, complaint(`${error.message} What follows is out of date.`)),
    );
  await showWhatIsNew();
  keepAsking(signal, look);
  return page(outage, contents);
}

/** @typedef {(route: string, body?: object) => Promise<void>} Act */

/** @type {(report: Report, act: ?Act, trouble: HTMLElement) => unknown[]} */
function parts({ name, state, verdict, summary, stages }, act, trouble) {
  const { job, model, percent } = stages[stages.length - 1];
  // The front refuses a change once the rollout is no longer what this page shows.
  const seen = `seen=${job}&state=${state}`;
  /** @type {(words: string, effect: string, route: string, isAdvised: boolean, body?: object) => ?HTMLElement} */
  const action = (words, effect, route, isAdvised, body) =>
    act && h("button", { id: route.split("?")[0], class: isAdvised && "primary", onclick: () => confirm(`${words}? ${effect}`) && act(route, body) }, words);
  const [isLive, next] = [["scheduled", "running"].includes(state), STEPS.find((step) => step > percent)];
  const isBetter = verdict === "better";
  const promote = isBetter ? "Promote" : "Promote without a better verdict";
  const buttons = [
    isLive && action("Roll back", `Phones drop model ${model}.`, `back?${seen}`, TONES[verdict] === "bad"),
    isLive && next && action(`Widen to ${next}%`, "Counting starts again at midnight.", `stages?${seen}`, false, { percent: next }),
    (isLive || state === "ended") && action(promote, `Every phone takes model ${model}.`, `promote?${seen}&verdict=${verdict}`, isBetter, { force: !isBetter }),
  ];
  return [
    heading(name, STATES[state], badge(TONES[verdict], verdict)),
    card(
      "Verdict",
      h("p", { role: "status" }, summary),
      aside("Read it as often as you like: each difference’s interval allows for that."),
      h("div", { class: "buttons" }, buttons),
      trouble,
    ),
    stages.filter(({ slots }) => slots.start < slots.end).map(ofStage).reverse(),
  ];
}

/** @type {(trouble: HTMLElement, work: () => Promise<void>) => Promise<void>} */
const attempt = (trouble, work) => work().catch((error) => redraw(trouble, complaint(error.message)));

/** @param {Stage} stage */
function ofStage({ model, percent, slots, is_called_off: isCalledOff, rates, days }) {
  if (isCalledOff) return card(`Model ${model} on ${percent}% of phones: called off`, aside("It was taken back before it began."));
  const byDay = ["Day", "Check-ins: control and candidate", ...rates.map(({ name }) => `Difference in ${spaced(name)} so far`), "Verdict"];
  return card(
    `Model ${model} on ${percent}% of phones, from ${day(slots.start * HOUR)}`,
    table(["Rate", "Control", "Candidate", "Difference", "Verdict"], rates.map(ofRate)),
    days.length > 0
      ? h("details", {}, h("summary", {}, "Day by day"), table(byDay, days.map((it) => ofDay(it, rates)).reverse()))
      : aside("None of its days is out."),
  );
}

/** @type {(interval: ?Interval, reading: ?Reading) => string} */
function inWords(interval, reading) {
  const plain = { isCount: false, lacksCohorts: false, atLeast: false, mayBeRounded: false };
  return interval && reading ? figures({ ...interval, ...plain, isRate: reading.is_share }).join(" ") : "unknown";
}

/**
 * A difference of two shares is in points. As a percentage it would pass for a relative change.
 * @type {(interval: ?Interval, reading: ?Reading) => string}
 */
function asDifference(interval, reading) {
  if (!interval || !reading) return "unknown";
  const [times, digits, unit] = reading.is_share ? [100, 2, " points"] : [1, 3, ""];
  const signed = (/** @type {number} */ value) => `${value < 0 ? "−" : "+"}${Math.abs(times * value).toFixed(digits)}`;
  return `${signed(interval.value)}${unit} (${signed(interval.low)} to ${signed(interval.high)})`;
}

/** @type {(rate: Rate, at: number) => unknown[]} */
const ofRate = ({ job, name, higher_is_better: higher, reading }, at) => [
  [
    h("a", { href: `#/results/${encodeURIComponent(job)}` }, spaced(name)),
    aside(`${at === 0 ? "The aim" : "A guard"}. ${higher ? "Higher" : "Lower"} is better. ${reading?.headline ?? ""}`),
  ],
  ...[reading?.arms[0], reading?.arms[1]].map((it) => inWords(it ?? null, reading)),
  asDifference(reading?.difference ?? null, reading),
  reading ? badge(TONES[reading.verdict], reading.verdict) : "",
];

/** @type {(reading: Day, rates: Rate[]) => unknown[]} */
const ofDay = ({ slots, verdict, check_ins: sizes, differences }, rates) => [
  day(slots.start * HOUR),
  sizes.map((size) => (size === null ? "too few" : number(size))).join(" and "),
  ...differences.map((it, at) => asDifference(it, rates[at].reading)),
  badge(TONES[verdict], verdict),
];
