// Giving a model to some phones, reading its verdict, and promoting it or taking it back.

import { get, post } from "../api.js";
import { aside, badge, card, complaint, field, h, heading, page, redraw, select, table } from "../dom.js";
import { HOUR, day, number, parsed } from "../words.js";

/** @typedef {"undecided" | "better" | "worse" | "unbalanced"} Verdict */
/**
 * @typedef {object} Day
 * @property {{ start: number }} slots
 * @property {Verdict} verdict
 * @property {(number | null)[]} check_ins
 * @property {?number[]} rates
 * @property {?{ low: number, high: number }} difference
 */
/** @typedef {{ model: number, percent: number, rate: string, slots: { start: number }, days: Day[] }} Stage */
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
const EXAMPLE = `SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 1)
  COUNTIF(action = 'trusted') / COUNT(*) AS overruled
FROM warnings
`;

/** @param {{ id?: string }} address */
export async function rollouts({ id }) {
  const contents = page();
  if (id) {
    await show(decodeURIComponent(id), contents);
    return contents;
  }
  /** @type {{ jobs: { job: { name: string, question: string } }[] }} */
  const { jobs } = await get("transparency");
  const names = new Set(jobs.filter(({ job }) => parsed(job.question).rollout).map(({ job }) => job.name));
  const links = [...names].reverse().map((name) => h("li", {}, h("a", { href: addressOf(name) }, name)));
  return page(
    heading("Rollouts", "A rollout gives a new model to some phones, and compares them with the rest."),
    links.length > 0 && card("So far", h("ul", {}, links)),
    starter(),
  );
}

/** @param {string} name */
const addressOf = (name) => `#/rollouts/${encodeURIComponent(name)}`;

function starter() {
  const name = h("input", { id: "name", required: true, maxlength: 100, autocomplete: "off" });
  const model = h("input", { id: "model", required: true, type: "number", min: 0, max: 2 ** 32 - 1 });
  const percent = h("input", { id: "percent", required: true, type: "number", min: 1, max: 99, value: 1 });
  const sql = h("textarea", { id: "sql", rows: 5, wrap: "off", spellcheck: "false" }, EXAMPLE);
  const aims = ["Lower", "Higher"].map((word) => [word, word]);
  const [aim, trouble] = [select("aim", aims, "Lower", () => {}), h("div")];
  /** @param {Event} event */
  async function submit(event) {
    event.preventDefault();
    if (!confirm(`Give model ${model.value} to ${percent.value}% of phones, from midnight UTC?`)) return;
    const numbers = { model: Number(model.value), percent: Number(percent.value) };
    const rollout = { name: name.value.trim(), sql: sql.value, higher_is_better: aim.value === "Higher", ...numbers };
    await attempt(trouble, async () => {
      await post("rollouts", JSON.stringify(rollout));
      if (trouble.isConnected) location.hash = addressOf(rollout.name);
    });
  }
  return h(
    "form",
    { class: "card", onsubmit: submit },
    h("h2", {}, "Start one"),
    aside("First log the model, with ", h("code", {}, "tally model publish --candidate"), ". Both need a publisher."),
    field("Name", name),
    h("div", { class: "assumptions" }, field("Model version", model), field("Phones, %", percent), field("Better is", aim)),
    field("The rate that judges it, in SQL", sql),
    trouble,
    h("div", { class: "buttons" }, h("button", { class: "primary" }, "Start")),
  );
}

/**
 * @param {string} name
 * @param {HTMLElement} contents
 */
async function show(name, contents) {
  const [path, trouble] = [encodeURIComponent(name), h("div")];
  /** @type {Report} */
  const { state, verdict, summary, stages } = await get(`rollouts/${path}`);
  const { model, percent } = stages[stages.length - 1];
  /** @type {(words: string, effect: string, route: string, isAdvised: boolean, body?: object) => HTMLElement} */
  const action = (words, effect, route, isAdvised, body) => {
    const act = async () => {
      await post(route, JSON.stringify(body ?? null));
      await show(name, contents);
    };
    const onclick = () => confirm(`${words}? ${effect}`) && attempt(trouble, act);
    return h("button", { class: isAdvised && "primary", onclick }, words);
  };
  const [isLive, next] = [["scheduled", "running"].includes(state), STEPS.find((step) => step > percent)];
  const buttons = [
    isLive && action("Roll back", `Phones drop model ${model}.`, `rollouts/${path}/back`, TONES[verdict] === "bad"),
    isLive &&
      next &&
      action(`Widen to ${next}%`, "Counting starts again at midnight.", `rollouts/${path}/stages`, false, { percent: next }),
    (isLive || state === "ended") &&
      action("Promote", `Every phone takes model ${model}.`, `rollouts/${path}/promote`, verdict === "better"),
  ];
  redraw(
    contents,
    heading(name, STATES[state], badge(TONES[verdict], verdict)),
    card(
      "Verdict",
      h("p", { role: "status" }, summary),
      aside("Read it as often as you like: its interval allows for that."),
      h("div", { class: "buttons" }, buttons),
      trouble,
    ),
    stages.map(ofStage).reverse(),
  );
}

/**
 * @param {HTMLElement} trouble
 * @param {() => Promise<void>} work
 */
const attempt = (trouble, work) => work().catch((error) => redraw(trouble, complaint(error.message)));

/** @param {Stage} stage */
function ofStage({ model, percent, slots, days }) {
  const columns = ["Day", "Check-ins", "Control so far", "Candidate so far", "Difference, points", "Verdict"];
  return card(
    `Model ${model} on ${percent}% of phones, from ${day(slots.start * HOUR)}`,
    days.length > 0 ? table(columns, days.map(row).reverse()) : aside("None of its days is out."),
  );
}

/** @param {Day} reading */
function row({ slots, verdict, check_ins: sizes, rates, difference }) {
  /** @param {number} share */
  const points = (share) => (100 * share).toFixed(2).replace("-", "−");
  return [
    day(slots.start * HOUR),
    sizes.map((size) => (size === null ? "too few" : number(size))).join(" and "),
    ...[0, 1].map((arm) => (rates ? `${points(rates[arm])}%` : "unknown")),
    difference ? `${points(difference.low)} to ${points(difference.high)}` : "unknown",
    badge(TONES[verdict], verdict),
  ];
}
