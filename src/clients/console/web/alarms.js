import { live, staleness } from "./live.js";
import { toneOf } from "./pipeline.js";
import { Panel, clock, count, html } from "./ui.js";

export const deviceLink = (name) => `#devices/${encodeURIComponent(name)}`;
export const deviceTone = (row) => ["", "warn", "bad"][row.severity];
export const conditionOf = (row) =>
  [row.state, row.alarm !== "none" && row.alarm, row.status].filter(Boolean).join(" · ");

// When one node fails, many others say so in the same words.
function nodeAlarms() {
  const groups = new Map();
  for (const node of live.nodes?.nodes ?? []) {
    for (const text of node.state === "up" ? node.warnings : [node.state, ...node.warnings]) {
      if (!groups.has(text)) groups.set(text, { text, tone: toneOf(node), names: [] });
      groups.get(text).names.push(node.name);
    }
  }
  return [...groups.values()].map(({ names, ...alarm }) => ({
    ...alarm,
    who: names.length > 2 ? `${names[0]} and ${names.length - 1} others` : names.join(", "),
  }));
}

// The worst first. `total` also counts those that the server has not listed.
export function alarms() {
  const { listed = [], raised = 0, stale = 0 } = live.alarms ?? {};
  const all = nodeAlarms();
  if (stale) all.push({ tone: "bad", who: `${count(stale)} devices`, text: "out of reach" });
  for (const row of listed) {
    const text = `${conditionOf(row)} · since ${clock(row.since)}${row.stale ? " · stale" : ""}`;
    all.push({
      tone: deviceTone(row),
      who: html`<a href=${deviceLink(row.device)}>${row.device}</a>`,
      text,
    });
  }
  all.sort((a, b) => (b.tone === "bad") - (a.tone === "bad"));
  return { all, total: all.length + raised - listed.length };
}

export const alarmsKnown = () => live.nodes && live.alarms && live.alarms.unheard === 0;

export function Alarms() {
  const { all, total } = alarms();
  const note = live.alarms && `${count(live.alarms.devices)} devices`;
  return html`<${Panel} id="alarms" title="Alarms" note=${note} stale=${staleness("alarms") || staleness("nodes")}>
    <ul class="scroll">
      ${all.map(({ tone, who, text }) => html`<li class="alarm-${tone}"><b>${who}</b> <span>${text}</span></li>`)}
      ${total > all.length && html`<li class="muted">and ${count(total - all.length)} more</li>`}
      ${total === 0 && html`<li class="muted">${alarmsKnown() ? "None." : "Asking…"}</li>`}
    </ul>
  <//>`;
}
