import { live, staleness } from "./live.js";
import { Panel, bytes, html } from "./ui.js";

const STAGES = [
  { role: "frontend", title: "Front-ends", bars: ["buffer"] },
  { role: "builder", title: "Builders", bars: ["buffer", "credit"] },
  { role: "storage", title: "Storage", bars: ["buffer", "credit"] },
  { role: "control", title: "Control", bars: [] },
  { role: "device-server", title: "Device servers", bars: [] },
];
const MARKS = { starting: "…", stalled: "‖", unresponsive: "?", down: "✕" };

// A control node also speaks for the hall, which says nothing of its own health.
export const ownWarnings = (node) => node.warnings.filter((text) => !node.hall_warnings.includes(text));

export const toneOf = (node) =>
  node.state === "up"
    ? ownWarnings(node).length
      ? "warn"
      : ""
    : node.state === "starting"
      ? "warn"
      : "bad";

function Tile({ node, bars }) {
  const facts = [
    `${node.name} is ${node.state}`,
    bars.includes("buffer") &&
      `buffer ${Math.round(100 * node.buffer)}% full, ${bytes(node.bytes_per_s)}/s`,
    bars.includes("credit") && `${bytes(node.granted_bytes)} granted to senders`,
    `${node.cores} cores busy`,
    ...ownWarnings(node),
  ];
  const mark = MARKS[node.state] ?? (ownWarnings(node).length ? "!" : "");
  return html`<div class="tile ${toneOf(node)} ${node.blamed ? "blamed" : ""}" data-node=${node.name}
    data-state=${node.state} title=${facts.filter(Boolean).join("\n")}>
    <span>${node.name.split("-").pop()} ${mark}</span>
    ${bars.map((bar) => html`<div class="meter ${bar}"><i style=${{ width: `${100 * node[bar]}%` }}></i></div>`)}
  </div>`;
}

function Stage({ role, title, bars }) {
  const nodes = live.nodes.nodes.filter((node) => node.role === role);
  if (nodes.length === 0) return null;
  const up = nodes.filter((node) => node.state === "up").length;
  const flow = nodes.reduce((sum, node) => sum + node.bytes_per_s, 0);
  return html`<div class="stage ${live.nodes.bottleneck?.stage === role ? "blamed" : ""}"
    style=${{ flexGrow: `${Math.max(nodes.length, 6)}` }}>
    <h3>${title} <span class=${up < nodes.length ? "bad" : "muted"}>${up}/${nodes.length}</span></h3>
    <p class="muted flow">${bars.length > 0 && `${bytes(flow)}/s`}</p>
    <div class="tiles">${nodes.map((node) => html`<${Tile} key=${node.name} node=${node} bars=${bars} />`)}</div>
  </div>`;
}

// Returns its tone and its words. Nothing holding the data up is good news only if it all flows.
function verdictOn({ nodes, bottleneck }) {
  if (bottleneck) return ["warn", `Bottleneck: ${bottleneck.text}`];
  const frontends = nodes.filter(({ role }) => role === "frontend");
  const out = frontends.filter(({ state }) => state !== "up").length;
  if (out === frontends.length) return ["bad", "No data: no front-end is up"];
  if (out > 0) return ["warn", `No data from ${out} of ${frontends.length} front-ends`];
  const storage = nodes.filter(({ role }) => role === "storage");
  const absent = storage.filter(({ state }) => state !== "up").length;
  if (absent > 0) return [2 * absent > storage.length ? "bad" : "warn", `${absent} of ${storage.length} storage nodes out of service`];
  const lacking = storage.some(({ warnings }) => warnings.length > 0);
  return [lacking || /[SPL]/.test(live.trains?.strip.cells ?? "") ? "muted" : "good", "No bottleneck"];
}

export function Pipeline() {
  const [tone, verdict] = live.nodes ? verdictOn(live.nodes) : [];
  const note = html`<b id="bottleneck" class=${tone}>${verdict}</b>
    <span class="key"><i class="buffer"></i>buffer</span><span class="key"><i class="credit"></i>credit granted</span>`;
  return html`<${Panel} id="pipeline" title="Pipeline" note=${note} stale=${staleness("nodes")}>
    <div class="stages">${live.nodes && STAGES.map((stage) => html`<${Stage} ...${stage} />`)}</div>
  <//>`;
}
