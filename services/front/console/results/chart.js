// The time series: a line and a 95% band for each series, broken wherever there is no number, or one that lacks some hours.

import { h } from "../dom.js";
import { HOUR, clock, day, span } from "../words.js";
import { describe, inWords, marksAt } from "./states.js";

const HEIGHT = 300;
const TICK_SPACING = 84;
/** Marks for withheld totals lie in rows above the plot, where no height suggests a number. */
const LANE = 16;
const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** Each of `series` has a `name`, a `colour`, and one total for each of `releases`. */
export function chart(title, releases, series, choose) {
  const frame = h("div", { class: "chart" });
  let drawnAt = 0;
  new ResizeObserver(
    ([
      {
        contentRect: { width },
      },
    ]) => {
      if (width === drawnAt || width === 0) return;
      drawnAt = width;
      const plot = draw(title, releases, series, width);
      plot.addEventListener("click", () => plot.value && choose(plot.value.release));
      frame.replaceChildren(plot);
    },
  ).observe(frame);
  return frame;
}

function draw(title, releases, series, width) {
  const middle = ({ slots }) => (slots.start + slots.end) / 2;
  const points = series.map(({ name, totals }) =>
    totals.map((total, at) => ({ ...total, name, release: releases[at], x: middle(releases[at]) })),
  );
  const [first, last] = [releases[0].slots.start, releases.at(-1).slots.end];
  const known = points.flat().filter(({ state }) => state === "released");
  const isRate = known.some(({ isRate }) => isRate);
  const [least, most] = d3.extent([0, isRate ? 0.01 : 1, ...known.flatMap(({ low, high }) => [low, high])]);
  const missing = releases.filter(({ standing }) => standing !== "released");
  const marks = (release) => marksAt(series, releases.indexOf(release));
  const marked = releases.filter((release) => marks(release).length > 0);
  const isWide = ({ slots }) => ((slots.end - slots.start) / (last - first)) * width > 70;
  const summary = (release) =>
    [
      span(release.slots),
      ...series.map(({ name, totals }) => `${name}: ${inWords(totals[releases.indexOf(release)])}`),
    ].join("\n");
  const plot = Plot.plot({
    width,
    height: HEIGHT,
    marginTop: 12 + (points.flat().some(({ state }) => describe(state).look === "withheld") ? LANE * series.length : 0),
    marginLeft: 44,
    marginRight: 22,
    x: {
      domain: [first, last],
      label: null,
      ticks: ticks(first, last, width),
      tickSize: 0,
      tickPadding: 10,
      tickFormat: hourOrDay,
    },
    y: {
      domain: [least, most],
      nice: true,
      label: null,
      axis: known.length > 0 ? "left" : null,
      ticks: 5,
      tickSize: 0,
      tickFormat: (value) => (isRate ? `${COMPACT.format(100 * value)}%` : COMPACT.format(value)),
      grid: known.length > 0,
    },
    marks: [
      hatching,
      Plot.rect(missing, {
        x1: ({ slots }) => slots.start,
        x2: ({ slots }) => slots.end,
        fill: ({ standing }) => `url(#${describe(standing).look})`,
        inset: 1,
      }),
      Plot.text(missing.filter(isWide), { x: middle, text: ({ standing }) => describe(standing).name, className: "state" }),
      Plot.rect(marked, {
        x1: ({ slots }) => slots.start,
        x2: ({ slots }) => slots.end,
        fill: "url(#marked)",
        inset: 1,
        className: "marked",
      }),
      Plot.text(marked.filter(isWide), {
        x: middle,
        text: (release) => [...new Set(marks(release).map(({ name }) => name))].join("\n"),
        frameAnchor: "bottom",
        dy: -8,
        className: "mark",
      }),
      Plot.ruleY([0], { strokeOpacity: 0.4 }),
      series.map(({ colour }, at) => marksOf(points[at], colour, at, series.length, width / releases.length)),
      Plot.tip(
        releases.map((release) => ({ release })),
        Plot.pointerX({
          x: ({ release }) => middle(release),
          title: ({ release }) => summary(release),
          frameAnchor: "top",
          anchor: "top",
          maxRadius: width,
          lineHeight: 1.3,
        }),
      ),
    ],
  });
  // The table of releases says the same in words.
  plot.querySelectorAll("[aria-label]").forEach((mark) => mark.removeAttribute("aria-label"));
  Object.assign(plot, { role: "img", ariaLabel: `${title}. The table of releases below has these numbers.` });
  return plot;
}

function marksOf(points, colour, lane, lanes, room) {
  // Where it cannot be taken for a lag, two series stand a little apart, so that one interval does not hide the other.
  const shared = { x: "x", dx: room > TICK_SPACING ? 8 * (lane - (lanes - 1) / 2) : 0 };
  const [low, high] = [({ low }) => low, ({ high }) => high];
  const withheld = points.filter(({ state }) => describe(state).look === "withheld");
  const above = { x: "x", frameAnchor: "top", dy: -LANE * (lane + 1) };
  // A line down to a point that covers less time would look like a fall.
  const joined = points.map((point) => (point.isCutShort ? { x: point.x } : point));
  return [
    Plot.areaY(joined, { ...shared, y1: low, y2: high, fill: colour, fillOpacity: 0.14, className: "band" }),
    Plot.ruleX(points, {
      ...shared,
      y1: low,
      y2: high,
      stroke: colour,
      strokeOpacity: 0.6,
      marker: room > TICK_SPACING / 4 && "tick",
    }),
    Plot.line(joined, {
      ...shared,
      className: "joined",
      y: "value",
      stroke: colour,
      strokeWidth: 2,
      strokeDasharray: lane < lanes - 1 ? "5 4" : null,
    }),
    Plot.dot(points, {
      ...shared,
      y: "value",
      r: Math.min(3.5, room / 4),
      stroke: colour,
      fill: ({ lacksCohorts }) => (lacksCohorts ? "var(--card)" : colour),
      className: "point",
    }),
    Plot.dot(withheld, { ...above, symbol: "times", r: 4, stroke: colour, className: "withheld-mark" }),
  ];
}

const hourOrDay = (slot) => (slot % 24 === 0 ? day(slot * HOUR) : clock(slot * HOUR));

/** Whole hours that divide a day, or whole days. */
function ticks(first, last, width) {
  const least = ((last - first) * TICK_SPACING) / width;
  const step = [1, 2, 3, 6, 12].find((hours) => hours >= least) ?? 24 * Math.ceil(least / 24);
  return d3.range(Math.ceil(first / step) * step, last + 1, step);
}

function hatching() {
  const patterns = d3.create("svg:defs");
  const pattern = (id) =>
    patterns.append("pattern").attr("id", id).attr("width", 8).attr("height", 8).attr("patternUnits", "userSpaceOnUse");
  pattern("pending").append("circle").attr("cx", 4).attr("cy", 4).attr("r", 1);
  pattern("lost").attr("patternTransform", "rotate(45)").append("rect").attr("width", 2).attr("height", 8);
  pattern("absent").append("rect").attr("width", 8).attr("height", 1);
  pattern("marked").append("rect").attr("width", 2).attr("height", 8);
  return patterns.node();
}
