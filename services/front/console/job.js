// How a job stands, as several pages show it.

import { get, post } from "./api.js";
import { aside, badge, complaint, h, redraw } from "./dom.js";
import { HOUR, percent, small } from "./words.js";

/** An upload may arrive this long after its hour has ended. */
const GRACE = HOUR;
const TONES = { running: "good", scheduled: "waiting" };

export const stateBadge = ({ state }) => badge(TONES[state] ?? "plain", state);

/** When the numbers for these slots should come out, in Unix seconds. */
export const due = (slots) => slots.end * HOUR + GRACE;

/** When the next release falls due after `now`, if any does. */
export function nextRelease({ summary, job: { slots, releases } }, now) {
  const window = releases[0].length;
  const closed = Math.max(0, Math.floor(((now - GRACE) / HOUR - slots.start) / window));
  const end = slots.start + (closed + 1) * window;
  return end <= slots.end && summary.state !== "retired" ? due({ end }) : null;
}

export function budget({ spending, state }) {
  if (!spending) return badge("bad", "no noise");
  const { epsilon_spent: spent, epsilon_left: left, budget: whole } = spending;
  return h(
    "div",
    { class: "budget" },
    h("div", { class: "meter" }, h("i", { style: `width: ${(100 * spent) / whole.epsilon}%` })),
    h("span", { class: "aside" }, `ε ${small(spent)} spent`, state in TONES ? `, ${small(left)} left` : ` of ${small(whole.epsilon)}`),
  );
}

/** What all jobs leave of a phone's budget. A page is still of use without it. */
export async function room() {
  /** @type {?{ free: { privacy: number }, teams: { largest_epsilon: number }[] }} */
  const report = await get("budget").catch(() => null);
  const fits = report?.teams.length === 1 && `Another job can have ε ${report.teams[0].largest_epsilon}. `;
  const link = h("a", { href: "#/budget" }, "See who holds the rest.");
  return report && h("p", {}, `${percent(report.free.privacy)} of a phone’s budget for all jobs is free. `, fits, link);
}

/** Whose a job is, what it is for, and what its name has cost, as far as any of that is known. */
export function about({ owner, team, description, renews }, runningCost) {
  const sentences = [
    description && description + (/[.?!]$/.test(description) ? "" : "."),
    owner && `Owner: ${owner}.`,
    team && `Team: ${team}.`,
    renews && "It renews itself.",
    runningCost?.epsilon > 0 && `So far it has cost a phone at most ε ${small(runningCost.epsilon)}.`,
  ].filter(Boolean);
  return sentences.length > 0 && aside(sentences.join(" "));
}

/**
 * A button that retires a job which has not ended. A refusal goes into `trouble`.
 * @param {{id: string, name: string, state: string}} summary
 * @param {HTMLElement} trouble
 */
export function retireButton({ id, name, state }, trouble) {
  const button = h("button", { "aria-label": `Retire ${name}`, onclick: retire }, "Retire");
  async function retire() {
    if (!confirm(`Retire “${name}”? Phones stop answering it, for good. What was collected is still released.`)) return;
    const address = location.hash;
    button.disabled = true;
    try {
      await post(`jobs/${id}/retire`, "null");
      if (location.hash === address) location.hash = `#/jobs?retired=${id}`;
    } catch (error) {
      redraw(trouble, complaint(error.message));
      trouble.scrollIntoView({ block: "nearest" });
      button.disabled = false;
    }
  }
  return state in TONES && button;
}
