// The last week's alerts, for each job that is watched.

import { get } from "../api.js";
import { aside, badge, card, h, heading, notice, page, table } from "../dom.js";
import { HOUR, label, time } from "../words.js";

/**
 * @typedef {object} Alert
 * @property {string} job
 * @property {{ of: string }} watch
 * @property {string[]} dimensions
 * @property {any[]} labels
 * @property {{ start: number, end: number }} slots
 * @property {?number} ended
 * @property {string} text
 */
/** @typedef {{ job: string, until: ?number, has_baseline: boolean, unwatched?: string[], refused?: string[], alerts: Alert[] }} Watched */

export async function alerts() {
  /** @type {Watched[]} */
  const watched = await get("alerts");
  const create = h("a", { class: "button primary", href: "#/new" }, "New job");
  return page(
    heading("Alerts", "The last week’s. Fake accounts can raise one, so have a person look before acting."),
    watched.length === 0 && notice("h2", "No job is watched", "Give one the option `alert = TRUE`.", create),
    watched.map(ofJob),
  );
}

/** @param {Watched} watched */
function ofJob({ job, until, has_baseline: hasBaseline, unwatched = [], refused = [], alerts }) {
  const gaps = [...unwatched.map((why) => `Not watched: ${why}`), ...refused.map((why) => `Refused: ${why}`)];
  let state = "A rise or a new domain cannot be told until there are four days of releases to compare with.";
  if (until === null) state = "No release has been read.";
  else if (hasBaseline) state = `${gaps.length > 0 ? "Released" : "Watched"} until ${time(until * HOUR)} UTC.`;
  return card(
    job,
    aside(state),
    gaps.map((gap) => h("p", {}, gap)),
    alerts.length > 0 ? table(["Cohort", "State", "What was found"], alerts.map(row)) : h("p", {}, "No alerts."),
  );
}

/** @param {Alert} alert */
function row({ job, watch, dimensions, labels, slots, ended, text }) {
  const choices = labels.map((value, at) => [dimensions[at] === "model_version" ? "model" : `where.${dimensions[at]}`, label(value)]);
  // The page would otherwise choose a number, a length of release and two models of its own.
  const shown = { count: watch.of, every: String(slots.end - slots.start), at: String(slots.start), model: "", against: "" };
  const href = `#/results/${encodeURIComponent(job)}?${new URLSearchParams({ ...shown, ...Object.fromEntries(choices) })}`;
  return [
    h("a", { href }, labels.map(label).join(" · ") || "All phones"),
    ended === null ? badge("bad", "firing") : [badge("plain", "over"), aside(time(ended * HOUR))],
    text.slice(job.length + 2),
  ];
}
