// Every replica, as this front sees it. The page keeps itself up to date.

import { get, keepAsking } from "../api.js";
import { aside, badge, card, h, heading, message, page, redraw, table } from "../dom.js";
import { count, number, short, time } from "../words.js";
import { cosigning } from "./transparency.js";

const TONES = { leader: "good", follower: "good", serving: "good", catching_up: "waiting", cut_off: "bad", down: "bad" };

export async function health({ signal }) {
  const [verdict, details] = [h("p", { role: "status" }), h("div", { class: "page" })];
  const announce = (tone, words) => {
    verdict.className = `banner ${tone}`;
    details.classList.remove("stale");
    if (verdict.textContent !== words) verdict.textContent = words;
  };
  async function look() {
    const health = await get("health");
    const sets = [
      ["The ledger", health.ledger],
      ...health.groups.map(({ id, weight, replicas }) => [`Aggregator group ${id}`, replicas, share(weight, health)]),
    ];
    announce(...judge(health, sets));
    redraw(details, sets.map(replicaSet), witnesses(health));
  }
  function fail(error) {
    announce("bad", `${error.message} What follows is out of date.`);
    details.classList.add("stale");
  }
  await look();
  keepAsking(signal, () => look().catch(fail));
  return page(heading("Health", ["The cluster as this front sees it, refreshed every few seconds. Phones also need the relays and the issuer, which only ", h("code", {}, "tally status"), " checks."]), verdict, details);
}

/** What a group's weight means for it. */
function share(weight, { groups }) {
  const total = groups.reduce((sum, group) => sum + (group.weight ?? 0), 0);
  return weight ? `weight ${weight}, for ${Math.round((100 * weight) / total)}% of uploads` : "not on offer";
}

const isServing = ({ state }) => TONES[state] === "good";

/** The worst that is so. A front knows nothing of the relays and the issuer, so it never says that phones can check in. */
function judge(health, sets) {
  const stopped = sets.find(([, replicas]) => !replicas.some(isServing));
  const ailing = sets.flatMap(([, replicas]) => replicas).filter((replica) => !isServing(replica));
  const isDown = stopped?.[1].filter(({ state }) => state === "down").length > stopped?.[1].length / 2;
  if (isDown) return ["bad", `${stopped[0]} is not serving. Uploads or releases wait until most of its replicas are back.`];
  // Its replicas are up, so the fault may lie with those that they wait for.
  const cause = (replicas) => replicas.find(({ state, note }) => state !== "down" && note)?.note;
  const why = stopped && (cause(health.ledger) ?? cause(stopped[1]));
  if (stopped) return ["bad", `${stopped[0]} is up, but not serving${why ? `: ${why}` : ""}.`];
  if (!health.has_offer)
    return ["waiting", "Phones cannot check in: they have nothing on offer. The ledger’s notes say why."];
  const heldUp = cause(health.ledger.filter(({ state }) => state === "leader"));
  if (heldUp) return ["waiting", `The ledger is held up: ${heldUp}.`];
  if (ailing.length > 0) return ["waiting", `${count(ailing.length, "replica")} ${ailing.length === 1 ? "is" : "are"} not serving.`];
  if (health.groups.flatMap(({ replicas }) => replicas).some(({ state, note }) => state === "serving" && note))
    return ["waiting", "An aggregator is held up. Its note says why."];
  return ["good", "Every replica of the ledger and the aggregators is serving."];
}

function replicaSet([title, replicas, ...facts]) {
  const row = (replica) => [
    h("code", {}, replica.address),
    badge(TONES[replica.state], replica.state.replace("_", " ")),
    replica.log_size === null ? "–" : number(replica.log_size),
    replica.witnessed_time ? time(replica.witnessed_time) : "–",
    [
      replica.measurement && aside("build ", h("code", {}, short(replica.measurement))),
      replica.note && aside(message(replica.note)),
    ],
  ];
  const rows = table(["Replica", "State", "Entries", "Witnessed (UTC)", "Notes"], replicas.map(row));
  rows.className = "replicas";
  const serving = `${replicas.filter(isServing).length} of ${replicas.length} serving`;
  return card(title, aside([serving, ...facts].join("; ")), rows);
}

/** While the ledger waits, a signature on its last checkpoint says nothing of a witness now. */
const witnesses = ({ witnesses, ledger }) =>
  card(
    "Witnesses",
    aside(
      "They belong to other parties, so only their signatures are known. A checkpoint is published without waiting for the slowest.",
    ),
    table(
      ["Witness", "Latest checkpoint"],
      witnesses.map((witness) => [witness.name, cosigning(witness, !ledger.some(({ state, note }) => state === "leader" && !note))]),
    ),
  );
