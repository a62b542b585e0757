"use strict";

const REFRESH_MS = 500;
const TIMEOUT_MS = 2000;
const MOST_NAMED = 8;
const SHARD_STATES = ["serving", "read-only", "unavailable", "halted"];
const ALARMS = {
  "cloned": "is running twice, which can give stale reads if the cluster trusts single copies. Stop one copy now.",
  "flapping": "keeps restarting. Each restart brings its shards nearer to a halt for a while.",
  "disk-failing": "cannot write to its disk.",
  "memory-quota": "is at its memory quota, and refuses writes that need more.",
  "old-keys": "still uses keys that a rotation has replaced. Give it its newest files.",
  "refused-files": "cannot use the keys or certificate in its folder, and may not restart. Read its log.",
};

const byId = (id) => document.getElementById(id);
const count = (n, noun, plural = `${noun}s`) => `${n} ${n === 1 ? noun : plural}`;
/** An entry of `shards` stands for `count` shards that look alike. */
const total = (shards, ofEach) => shards.reduce((sum, shard) => sum + shard.count * ofEach(shard), 0);
const nameOf = (shard) => shard.count > 1 ? `Shard ${shard.shard} and ${shard.count - 1} more like it` : `Shard ${shard.shard}`;
const membersOf = (shard) => [...shard.replicas, ...shard.notaries];
const isAtTheBound = (shard) => shard.restarts_to_halt === 1;
const isWeakened = (shard) => shard.restarts_to_halt < shard.restarts_to_halt_when_whole;
const leastMargin = (shards) => shards.reduce((least, shard) => Math.min(least, shard.restarts_to_halt), Infinity);
const ruleOf = ({ rule }) => rule.counted ? `writes to ${rule.counted.write} replicas` : "quorums by rack";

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
function verdict({ shards, cells }) {
  const shardsWhere = (test) => total(shards, (shard) => Boolean(test(shard)));
  const [, readOnly, unavailable, halted] =
    SHARD_STATES.map((state) => shardsWhere((shard) => shard.state === state));
  const atTheBound = shardsWhere(isAtTheBound);
  const lost = total(shards, (shard) => shard.lost);
  const absent = (role) => total(shards, (shard) => shard[role].filter(({ state }) => state !== "serving").length);
  const missing = [[absent("replicas"), "replica"], [absent("notaries"), "notary", "notaries"]].filter(([n]) => n);
  if (halted) {
    return ["halted", `${count(halted, "shard")} halted`,
      "Too few nodes remember them, so they wait for the operator. “pawl status” says what to run."];
  }
  const waiting = cells.filter((cell) => cell.unadmitted.length);
  if (waiting.length) {
    return [unavailable ? "unavailable" : "read-only",
      `${subject("Cell", waiting.map(({ cell }) => cell))} waiting for “pawl readmit”`,
      `${subject("Node", waiting.flatMap((cell) => cell.unadmitted))} back, but too few voters stayed up to admit anyone. ` +
      "Make sure that no other copy is running, and run that command."];
  }
  const silent = cells.filter((cell) => !cell.passes_checks).map(({ cell }) => cell);
  if (silent.length) {
    return ["unavailable", `${subject("Cell", silent)} short of voters`,
      "This node reaches too few of them, and no shard there serves. Start or reconnect them, and restart nothing that runs."];
  }
  if (unavailable) {
    return ["unavailable", `${count(unavailable, "shard")} unavailable`,
      "This node reaches too few members that serve. Restart nothing. Unless they are recovering, look at the network."];
  }
  if (atTheBound) {
    return ["read-only", `One more restart halts ${count(atTheBound, "shard")}`,
      "They heal by themselves once their nodes are back. Restart nothing that is serving."];
  }
  if (readOnly) {
    return ["read-only", `${count(readOnly, "shard")} read-only`,
      "Writes resume as soon as a write quorum is serving again."];
  }
  if (lost) {
    return ["lost", `${count(lost, "register")} lost`,
      "No serving replica has their values. “pawl lost” lists them, and writing one anew mends it."];
  }
  const nearReadmit = cells.filter((cell) => cell.margin <= 0).map(({ cell }) => cell);
  if (nearReadmit.length) {
    return ["weakened", "Every shard serves reads and writes",
      `${subject("Cell", nearReadmit)} without a voter to spare. After one more restart you may have to run “pawl readmit”, so restart no node.`];
  }
  if (missing.length) {
    return [shards.some(isWeakened) ? "weakened" : "recovering", "Every shard serves reads and writes",
      `${missing.map((part) => count(...part)).join(" and ")} down or recovering. ` +
      `${count(leastMargin(shards), "more restart")} would halt a shard, so restart no other node yet.`];
  }
  const hasNotaries = shards.some((shard) => shard.notaries.length);
  return ["serving", "Every shard serves reads and writes", `Every replica ${hasNotaries ? "and notary " : ""}is serving.`];
}

function showVerdict(state, headline, advice) {
  byId("verdict").dataset.state = state;
  // A screen reader announces each assignment.
  if (byId("headline").textContent !== headline) byId("headline").textContent = headline;
  if (byId("advice").textContent !== advice) byId("advice").textContent = advice;
  document.title = `Pawl: ${headline}`;
}

function showTotals({ shards, cells }) {
  const tile = (state, label, number, isShown = true) => {
    const made = element("div", number ? "" : "none", element("dt", "", label), element("dd", "", number.toLocaleString("en")));
    made.dataset.state = state;
    return isShown ? [made] : [];
  };
  const hasNotaries = shards.some((shard) => shard.notaries.length);
  const isMarginLow = shards.some((shard) => isWeakened(shard) || isAtTheBound(shard));
  byId("totals").replaceChildren(
    ...SHARD_STATES.flatMap((state) => tile(state, state, total(shards, (shard) => shard.state === state))),
    ...tile(isMarginLow ? "weakened" : "serving", "restarts to halt", leastMargin(shards), shards.length > 0),
    ...tile(cells.some(({ margin, margin_when_whole }) => margin < margin_when_whole) ? "weakened" : "serving",
      "voters to spare", Math.max(0, Math.min(...cells.map(({ margin }) => margin))), cells.length > 0),
    ...tile("lost", "lost registers", total(shards, (shard) => shard.lost), hasNotaries));
}

/** Such as "Nodes 1 and 4 are". */
function subject(noun, numbers) {
  const rest = numbers.length > MOST_NAMED ? [`${numbers.length - MOST_NAMED} more`] : [];
  const list = new Intl.ListFormat("en-GB").format([...numbers.slice(0, MOST_NAMED).map(String), ...rest]);
  return numbers.length === 1 ? `${noun} ${list} is` : `${noun}s ${list} are`;
}

function showPressure({ nodes, hot_shards }) {
  const line = (state, noun, numbers, text) => {
    if (!numbers.length) return [];
    const made = element("li", "", `${subject(noun, numbers)} ${text}`);
    made.dataset.state = state;
    return [made];
  };
  const nodesWith = (field) => nodes.filter((node) => node[field]).map(({ node }) => node);
  const mostShed = Math.max(...nodes.map(({ shed_percent }) => shed_percent));
  byId("pressure").replaceChildren(
    ...line("shedding", "Node", nodesWith("shed_percent"),
      `shedding. Clients refuse up to ${mostShed}% of the requests that have no other way. Send less, and restart nothing.`),
    ...line("busy", "Node", nodesWith("busy_percent"), "busy. Clients read through other nodes where they can."),
    ...line("busy", "Shard", hot_shards, "hot. A hot shard has most of the reads of a busy node."));
}

/** Builds the tiles once, so that a refresh disturbs neither a tooltip nor the pointer. */
function layOut({ shards, nodes }) {
  const bar = (role) => ({ node }) => {
    const made = element("i", role);
    made.dataset.node = node;
    return made;
  };
  byId("shards").replaceChildren(...shards.map(({ shard, count, replicas, notaries }) => element("div", "shard",
    element("p", "", element("span", "", count > 1 ? `${shard}+${count - 1}` : shard),
      element("b", "hot", "▲"), element("b", "lost", "×"), element("b", "bound", "!")),
    element("div", "replicas", ...replicas.map(bar("replica"))),
    element("div", "notaries", ...notaries.map(bar("notary"))))));
  const racks = [...Map.groupBy(nodes, ({ rack }) => rack)];
  byId("racks").replaceChildren(...racks.map(([rack, members]) =>
    element("div", "rack", element("p", "", rack), element("div", "", ...members.map(nodeTile)))));
}

function nodeTile({ node, is_notary_only }) {
  const tile = element("span", "node", node, element("small", ""));
  tile.id = `node-${node}`;
  tile.classList.toggle("notary-only", is_notary_only);
  if (is_notary_only) tile.title = "This node is only a notary.";
  tile.onpointerenter = () => dimMembers((bar) => Number(bar.dataset.node) !== node);
  tile.onpointerleave = () => dimMembers(() => false);
  return tile;
}

function dimMembers(test) {
  for (const bar of byId("shards").querySelectorAll("i")) bar.classList.toggle("dimmed", test(bar));
}

function showShards({ shards, hot_shards }) {
  shards.forEach((shard, index) => {
    const tile = byId("shards").children[index];
    const bars = tile.querySelectorAll("i");
    tile.dataset.state = shard.state;
    tile.classList.toggle("at-the-bound", isAtTheBound(shard));
    tile.classList.toggle("weakened", isWeakened(shard));
    tile.classList.toggle("has-lost", shard.lost > 0);
    tile.classList.toggle("is-hot", hot_shards.includes(shard.shard));
    const lines = membersOf(shard).map(({ node, state, percent }, seat) => {
      paint(bars[seat], state, percent);
      const role = seat < shard.replicas.length ? "replica" : "notary";
      return `${role} on node ${node}: ${state}${state === "recovering" ? `, ${percent}%` : ""}`;
    });
    if (shard.restarts_to_halt) lines.push(`${count(shard.restarts_to_halt, "more restart")} would halt it`);
    if (shard.lost) lines.push(`${count(shard.lost, "register")} lost`);
    if (hot_shards.includes(shard.shard)) lines.push("it has most of the reads of a busy node");
    tile.title = [`${nameOf(shard)}: ${shard.state}, ${ruleOf(shard)}`, ...lines].join("\n");
  });
}

function showNodes({ shards, nodes }) {
  const seatsOf = (shard) => membersOf(shard).map((member) => ({ ...member, count: shard.count }));
  const held = Map.groupBy(shards.flatMap(seatsOf), ({ node }) => node);
  for (const { node, is_reachable, busy_percent, shed_percent } of nodes) {
    const members = held.get(node) ?? [];
    const percent = members.length ? Math.floor(total(members, ({ percent }) => percent) / total(members, () => 1)) : 100;
    const worst = ["stranded", "unadmitted", "recovering"].find((bad) => members.some(({ state }) => state === bad));
    const pressure = shed_percent ? "shedding" : busy_percent ? "busy" : "serving";
    const state = is_reachable ? worst ?? pressure : "unreachable";
    const tile = byId(`node-${node}`);
    paint(tile, state, { busy: busy_percent, shedding: shed_percent }[state] ?? percent);
    tile.lastChild.textContent = {
      serving: "ready", busy: `busy ${busy_percent}%`, shedding: `sheds ${shed_percent}%`,
      recovering: `${percent}%`, stranded: "waiting", unadmitted: "unadmitted", unreachable: "down",
    }[state];
  }
}

function showCells({ cells }) {
  const box = ({ cell, nodes, voters, absent_voters, margin, margin_when_whole }) => {
    const spare = margin < 0 ? "too few to admit a node" : `${margin} more may restart or be lost`;
    const made = element("div", "rack", element("p", "", `Cell ${cell}: nodes ${nodes.join(", ")}`),
      element("div", "", `${voters.length - absent_voters.length} of ${count(voters.length, "voter")} in; ${spare}`));
    made.dataset.state = margin < 0 ? "unavailable" : margin < margin_when_whole ? "weakened" : "serving";
    return made;
  };
  byId("cell-section").hidden = !cells.length;
  byId("cells").replaceChildren(...cells.map(box));
}

let layout = "";

function show(overview) {
  const { node, version, shard_count, nodes, shards, alarms } = overview;
  const wanted = JSON.stringify([nodes.map(({ node }) => node), shards.map(({ shard, count }) => [shard, count])]);
  if (layout !== wanted) layOut(overview);
  layout = wanted;
  const shown = shards.length < shard_count ? `${shards.length} of ` : "";
  const source = `${shown}${count(shard_count, "shard")} as node ${node} sees them`;
  const safety = overview.is_clone_safe ? ["clone-safe"] : [];
  byId("source").textContent = [source, ...new Set(shards.map(ruleOf)), ...safety, `version ${version}`].join(" · ");
  byId("alarms").replaceChildren(
    ...alarms.map(({ alarm, node }) => element("li", "", `Node ${node} ${ALARMS[alarm]}`)));
  showVerdict(...verdict(overview));
  showTotals(overview);
  showPressure(overview);
  showShards(overview);
  showNodes(overview);
  showCells(overview);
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
