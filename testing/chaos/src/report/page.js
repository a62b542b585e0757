// Draws `report`. Every chart shares one time axis, so a fault lines up with what it did.
"use strict";

const WIDTH = 1100, LEFT = 58, RIGHT = 8;
const LABELLED_MARKS = 14;
const seconds = Math.max(report.writes.length, 1);
const x = (time) => LEFT + Math.min(time / seconds, 1) * (WIDTH - LEFT - RIGHT);
const colour = (name) => `var(--${name})`;
const count = (number) => number.toLocaleString("en");
const short = (number) => number.toLocaleString("en", { notation: "compact" });
const $ = (selector) => document.querySelector(selector);

function add(parent, tag, attributes = {}, text = "") {
  const inSvg = tag === "svg" || parent instanceof SVGElement;
  const space = inSvg ? "http://www.w3.org/2000/svg" : "http://www.w3.org/1999/xhtml";
  const element = document.createElementNS(space, tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return parent.appendChild(element);
}

function item(parent, tag, kind, lead, text) {
  const element = add(parent, tag, { class: kind });
  add(element, "b", {}, lead);
  add(element, "span", {}, text);
}

// The least of 1, 2, 5, 10, 20 and so on that is no less than `value`.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 5, 10].map((step) => step * power).find((step) => step >= value);
}

function chart(title, legend, height, draw) {
  const figure = add($("#charts"), "figure");
  const caption = add(figure, "figcaption");
  add(caption, "b", {}, title);
  for (const { name, paint } of legend) {
    const key = add(caption, "span");
    add(key, "i", { style: `background: ${colour(paint)}` });
    key.append(name);
  }
  const svg = add(figure, "svg", { viewBox: `0 -8 ${WIDTH} ${height + 26}`, role: "img", "aria-label": title });
  draw(svg, height);
  for (let time = 0; time <= seconds; time += roundUp(Math.max(seconds / 14, 1))) {
    add(svg, "text", { x: x(time), y: height + 15, "text-anchor": time < seconds ? "middle" : "end" }, `${time} s`);
  }
  // Many events would hide the chart, so they shrink to ticks along its top.
  const y2 = report.marks.length > LABELLED_MARKS ? -3 : height;
  for (const { at_s, text } of report.marks) {
    add(add(svg, "line", { class: "mark", x1: x(at_s), x2: x(at_s), y1: -8, y2 }), "title", {}, text);
  }
}

// Each series has `points`, which are [time, value]. A value of null leaves a gap.
function lines(title, series, label, logarithmic = false) {
  const values = series.flatMap(({ points }) => points.map(([, value]) => value)).filter(Boolean);
  const most = Math.max(1, ...values);
  const scale = logarithmic ? Math.log10 : (value) => value;
  const step = logarithmic ? 1 : roundUp(most / 3);
  const low = logarithmic ? Math.floor(scale(Math.min(most / 10, ...values))) : 0;
  const high = Math.ceil(scale(most) / step) * step;
  chart(title, series, 96, (svg, height) => {
    const y = (scaled) => height * (1 - (scaled - low) / (high - low));
    for (let tick = low; tick <= high; tick += step) {
      add(svg, "line", { class: "grid", x1: LEFT, x2: x(seconds), y1: y(tick), y2: y(tick) });
      add(svg, "text", { x: LEFT - 6, y: y(tick) + 4, "text-anchor": "end" }, label(logarithmic ? 10 ** tick : tick));
    }
    for (const { points, paint } of series) {
      const moves = points.map(([time, value], index) =>
        value === null ? "" : `${points[index - 1]?.[1] == null ? "M" : "L"}${x(time)} ${y(scale(value))}`);
      add(svg, "path", { class: "line", d: moves.join(""), stroke: colour(paint) });
    }
  });
}

// `rowsOf` gives a glance's rows. A row holds a count for each entry of the legend.
function bands(title, legend, height, rowsOf, rowName) {
  // Nodes may be added, so the last glance has the most rows.
  const rows = report.glances.length && rowsOf(report.glances.at(-1)).length;
  chart(title, legend, height, (svg) => {
    report.glances.forEach((glance, index) => {
      const left = x(glance.at_s), width = x(report.glances[index + 1]?.at_s ?? seconds) - left;
      rowsOf(glance).forEach((counts, row) => {
        const pitch = height / rows, total = counts.reduce((a, b) => a + b);
        let y = row * pitch;
        counts.forEach((part, kind) => {
          const tall = (pitch - 1) * part / total;
          if (part) add(svg, "rect", { x: left, y, width, height: tall, fill: colour(legend[kind].paint), "shape-rendering": "crispEdges" });
          y += tall;
        });
        if (index === report.glances.length - 1 && row % 4 === 0) {
          add(svg, "text", { x: LEFT - 6, y: row * pitch + 8, "text-anchor": "end" }, rowName(row));
        }
      });
    });
  });
}

// Names the events above the charts, each on the first line where it fits.
function events() {
  const svg = add($("#charts"), "svg");
  const placed = [];
  for (const { at_s, text } of report.marks) {
    const label = add(svg, "text", { class: "event" }, text);
    const length = label.getComputedTextLength() + 12;
    const left = x(at_s) + length > WIDTH ? x(at_s) - length : x(at_s);
    let line = 0;
    while (placed.some((other) => other.line === line && other.left < left + length && left < other.right)) line++;
    placed.push({ line, left, right: left + length });
    label.setAttribute("x", left + 6);
    label.setAttribute("y", 12 + 16 * line);
    add(svg, "circle", { cx: x(at_s), cy: 8 + 16 * line, r: 3, fill: colour("ink") });
  }
  svg.setAttribute("viewBox", `0 0 ${WIDTH} ${16 * Math.max(0, ...placed.map(({ line }) => line)) + 24}`);
}

function heading() {
  const { scenario, passed, workload, history } = report;
  const outcome = passed ? "passed" : "failed";
  document.title = `${scenario}: ${outcome}`;
  $("h1").textContent = `pawl chaos ${scenario}`;
  add($("h1"), "span", { class: outcome }, outcome);
  $("#summary").textContent = `${report.summary}.`;
  $("#setting").textContent = [
    `${report.nodes} nodes`, `${report.shards} shards`, report.quorums,
    `${count(workload.merchants * workload.registers.length)} registers`, `${count(workload.connections)} connections`,
    `${count(history.operations)} operations checked`, `seed ${report.seed}`,
  ].join(" · ");
  for (const { verdict, text } of report.promises) {
    item($("#promises"), "div", verdict, verdict === "untested" ? "not tested here" : verdict, text);
  }
  for (const { passed, text } of report.findings.toSorted((a, b) => a.passed - b.passed)) {
    item($("#findings"), "li", passed ? "" : "failed", passed ? "✓" : "✗", text);
  }
  for (const { at_s, text } of report.marks) item($("#marks"), "li", "", `${at_s.toFixed(1)} s`, text);
}

function charts() {
  const { hit_reads, other_reads, writes, hit_shards, glances } = report;
  const key = (name, paint) => ({ name, paint });
  const perSecond = (name, paint, value) => ({ name, paint, points: writes.map((_, at) => [at + 0.5, value(at)]) });
  const reads = (field) => (at) => hit_reads[at][field] + other_reads[at][field];
  const p99 = (stats) => (at) => stats[at].p99_us || null;
  const usage = (name, paint, field) => ({ name, paint, points: glances.map((glance) => [glance.at_s, glance[field] / 1e6]) });

  if (report.marks.length <= LABELLED_MARKS) events();
  bands("Replicas, by node", [key("serving", "well"), key("recovering", "warn"), key("unreachable", "off")],
    120, (glance) => glance.replicas, (row) => `node ${row}`);
  bands("Shards", [key("serving", "well"), key("read-only", "warn"), key("unavailable", "off"), key("halted", "bad")],
    40, (glance) => [glance.shards], () => `all ${report.shards}`);
  lines("Reads a second", [perSecond("served", "blue", reads("served")), perSecond("failed", "bad", reads("failed"))], short);
  lines("Writes a second", [
    perSecond("acknowledged", "violet", (at) => writes[at].served), perSecond("refused or uncertain", "bad", (at) => writes[at].failed),
  ], short);
  lines("Latency, p99 of each second", [
    ...(hit_shards ? [perSecond(`reads of the ${hit_shards} hit shards`, "warn", p99(hit_reads))] : []),
    perSecond(hit_shards ? "reads of the others" : "reads", "blue", p99(other_reads)),
    perSecond("writes", "violet", p99(writes)),
  ], (us) => (us < 1e6 ? `${us / 1e3} ms` : `${us / 1e6} s`), true);
  lines("Memory and disk of all nodes", [usage("memory", "blue", "memory_bytes"), usage("disk", "off", "disk_bytes")],
    (mb) => (mb && mb < 1000 ? `${mb} MB` : `${mb / 1000} GB`));
}

heading();
charts();
