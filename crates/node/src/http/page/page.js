"use strict";

const REFRESH_MS = 500;
const TIMEOUT_MS = 2000;
const SHARD_STATES = ["serving", "read-only", "unavailable", "halted"];
const ALARMS = {
  "cloned": "is running twice, which can give stale reads. Stop one copy now.",
  "flapping": "keeps restarting. Each restart uses up a witness for a while.",
  "disk-failing": "cannot write to its disk.",
  "at-memory-quota": "is at its memory quota, and refuses writes that need more.",
};

const byId = (id) => document.getElementById(id);
const count = (n, noun) => `${n} ${noun}${n === 1 ? "" : "s"}`;

/** Children that are strings become text, never markup. */
function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

function paint(target, state, percent = 0) {
  target.dataset.state = state;
  target.style.setProperty("--percent", `${percent}%`);
}

/** The worst that is true of the cluster: a state, a headline and what to do. */
function verdict({ shards, witnesses_needed }) {
  const shardsWhere = (test) => shards.filter(test).length;
  const [, readOnly, unavailable, halted] =
    SHARD_STATES.map((state) => shardsWhere((shard) => shard.state === state));
  const atTheBound = shardsWhere((shard) => shard.witnesses === witnesses_needed);
  const missing = shards.flatMap((shard) => shard.replicas).filter(({ state }) => state !== "serving");
  if (halted) {
    return ["halted", `${count(halted, "shard")} halted`,
      "Too few replicas remember them, so they wait for the operator. “pawl status” says what to run."];
  }
  if (unavailable) {
    return ["unavailable", `${count(unavailable, "shard")} unavailable`,
      "This node reaches too few of their serving replicas. Restart nothing: look at the network first."];
  }
  if (atTheBound) {
    return ["read-only", `One more restart halts ${count(atTheBound, "shard")}`,
      "They heal by themselves once their nodes are back. Restart nothing that is serving."];
  }
  if (readOnly) {
    return ["read-only", `${count(readOnly, "shard")} read-only`,
      "Writes resume as soon as a write quorum is serving again."];
  }
  if (missing.length) {
    return ["recovering", "Every shard serves reads and writes",
      `${count(missing.length, "replica")} down or recovering. Wait before restarting another node.`];
  }
  return ["serving", "Every shard serves reads and writes", "Every replica is serving."];
}

function showVerdict(state, headline, advice) {
  byId("verdict").dataset.state = state;
  // A screen reader announces each assignment.
  if (byId("headline").textContent !== headline) byId("headline").textContent = headline;
  if (byId("advice").textContent !== advice) byId("advice").textContent = advice;
  document.title = `Pawl: ${headline}`;
}

function showTotals({ shards }) {
  byId("totals").replaceChildren(...SHARD_STATES.map((state) => {
    const total = shards.filter((shard) => shard.state === state).length;
    const tile = element("div", total ? "" : "none", element("dt", "", state), element("dd", "", total));
    tile.dataset.state = state;
    return tile;
  }));
}

/** Builds the tiles once, so that a refresh disturbs neither a tooltip nor the pointer. */
function layOut({ shards, nodes }) {
  byId("shards").replaceChildren(...shards.map(({ shard, replicas }) => {
    const bars = replicas.map(({ node }) => {
      const bar = element("i", "replica");
      bar.dataset.node = node;
      return bar;
    });
    const label = element("p", "", shard, element("b", "bound", "!"));
    return element("div", "shard", label, element("div", "", ...bars));
  }));
  const racks = [...Map.groupBy(nodes, ({ rack }) => rack)];
  byId("racks").replaceChildren(...racks.map(([rack, members]) =>
    element("div", "rack", element("p", "", rack), element("div", "", ...members.map(nodeTile)))));
}

function nodeTile({ node }) {
  const tile = element("span", "node", node, element("small", ""));
  tile.id = `node-${node}`;
  tile.onpointerenter = () => dimReplicas((bar) => Number(bar.dataset.node) !== node);
  tile.onpointerleave = () => dimReplicas(() => false);
  return tile;
}

function dimReplicas(test) {
  for (const bar of byId("shards").querySelectorAll(".replica")) bar.classList.toggle("dimmed", test(bar));
}

function showShards({ shards, witnesses_needed }) {
  shards.forEach(({ shard, state, witnesses, replicas }, index) => {
    const tile = byId("shards").children[index];
    tile.dataset.state = state;
    tile.classList.toggle("at-the-bound", witnesses === witnesses_needed);
    const lines = replicas.map(({ node, state, percent }, seat) => {
      paint(tile.lastChild.children[seat], state, percent);
      return `node ${node}: ${state}${state === "recovering" ? `, ${percent}%` : ""}`;
    });
    tile.title = [`Shard ${shard}: ${state}`, ...lines].join("\n");
  });
}

function showNodes({ shards, nodes }) {
  const held = Map.groupBy(shards.flatMap((shard) => shard.replicas), ({ node }) => node);
  for (const { node, is_reachable } of nodes) {
    const replicas = held.get(node) ?? [];
    const sum = replicas.reduce((sum, { percent }) => sum + percent, 0);
    const percent = replicas.length ? Math.floor(sum / replicas.length) : 100;
    const worst = ["stranded", "recovering"].find((bad) => replicas.some(({ state }) => state === bad));
    const state = is_reachable ? worst ?? "serving" : "unreachable";
    const tile = byId(`node-${node}`);
    paint(tile, state, percent);
    tile.lastChild.textContent =
      { serving: "ready", recovering: `${percent}%`, stranded: "waiting", unreachable: "down" }[state];
  }
}

let layout = "";

function show(overview) {
  const { node, version, write_quorum, witnesses_needed, shard_count, nodes, shards, alarms } = overview;
  const wanted = JSON.stringify([nodes.map(({ node }) => node), shards.map(({ shard }) => shard)]);
  if (layout !== wanted) layOut(overview);
  layout = wanted;
  const shown = shards.length < shard_count ? `${shards.length} of ` : "";
  byId("source").textContent = `${shown}${count(shard_count, "shard")} as node ${node} sees them` +
    ` · write to ${write_quorum}, read from ${witnesses_needed} · version ${version}`;
  byId("alarms").replaceChildren(
    ...alarms.map(({ alarm, node }) => element("li", "", `Node ${node} ${ALARMS[alarm]}`)));
  showVerdict(...verdict(overview));
  showTotals(overview);
  showShards(overview);
  showNodes(overview);
}

async function refresh() {
  const overview = await fetch("overview.json", { signal: AbortSignal.timeout(TIMEOUT_MS) })
    .then((response) => response.json())
    .catch(() => null);
  setTimeout(refresh, REFRESH_MS);
  document.body.classList.toggle("out-of-date", !overview);
  if (overview) show(overview);
  else showVerdict("unreachable", "This node does not answer", "What is below is out of date. Any other node has this page too.");
}

refresh();
