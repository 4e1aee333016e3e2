import { link } from "./address.js";
import { hallNow, live, staleness } from "./live.js";
import { ownWarnings, toneOf } from "./pipeline.js";
import { useRead } from "./reads.js";
import { Panel, clock, count, dated, html } from "./ui.js";

export const deviceLink = (name) => link("devices", name, { trend: "" });
export const deviceTone = (row) => ["", "warn", "bad"][row.severity];
export const conditionOf = (row) =>
  [row.state, row.alarm !== "none" && row.alarm, row.locked_by && `locked by ${row.locked_by}`, row.status].filter(Boolean).join(" · ");

// Each role is named, and each node while they are few.
function some(names) {
  const roles = new Map();
  for (const name of names) {
    const role = name.replace(/-\d+$/, "");
    roles.set(role, [...(roles.get(role) ?? []), name]);
  }
  const listed = ([role, its]) => (its.length > 4 ? `${its.length} ${role} nodes` : its.join(", "));
  return [...roles].map(listed).join(", ");
}

// When one node fails, many others say so in the same words.
function nodeAlarms() {
  const groups = new Map();
  const add = (text, tone, name) => groups.set(text, { text, tone, names: [...(groups.get(text)?.names ?? []), name] });
  const ofHall = new Set();
  for (const node of live.nodes?.nodes ?? []) {
    if (node.state !== "up") add(node.state, toneOf(node), node.name);
    for (const text of ownWarnings(node)) add(text, toneOf(node), node.name);
    for (const text of node.hall_warnings) ofHall.add(text);
  }
  return [
    ...[...groups.values()].map(({ names, ...alarm }) => ({ ...alarm, who: some(names) })),
    ...[...ofHall].map((text) => ({ tone: "warn", who: "Hall", text })),
  ];
}

// A note stays until this browser dismisses it, and comes back if its `extent` grows.
function note({ key, extent, tone = "warn", who, text }) {
  if (Number(localStorage.getItem(`dismissed ${key}`)) >= extent) return [];
  const dismiss = () => localStorage.setItem(`dismissed ${key}`, extent);
  return { tone, who, text: html`${text} <button class="link" onClick=${dismiss}>Dismiss</button>` };
}

const runLink = (run, losses) => html`<a href=${link("ledger", run, { losses, before: "" })}>Run ${run}</a>`;

function lossNote({ run, source, started_at, partial, lost, nodes, reasons, seen }) {
  const trains = seen?.map((it) => `${it.train_id} (${clock(it.triggered_at)})`);
  const facts = [
    source ? `${count(lost)} trains lack the source ${source}` : `${count(partial)} partial and ${count(lost)} lost trains`,
    nodes.length > 0 && `data missing from ${some(nodes)}`,
    ...reasons,
    trains ? `among them ${[...new Set(trains)].join(" to ")}` : `the run began at ${clock(started_at)}`,
  ];
  return note({
    key: [run, started_at, source].filter(Boolean).join(" "),
    extent: partial + lost,
    tone: lost && !source ? "bad" : "warn",
    who: runLink(run, true),
    text: facts.filter(Boolean).join(" · "),
  });
}

// The coordinator tells of one that goes on.
const delayNote = ({ run, node, cause, from, until, text }) =>
  hallNow() - until < 1.5 ? [] : note({ key: `${run} ${from} ${node} ${cause}`, extent: until, who: runLink(run, false), text });

function restartNote() {
  const nodes = (live.nodes?.nodes ?? []).filter(({ restarted_at }) => restarted_at > Math.max(hallNow() - 3600, localStorage.getItem("dismissed restarts")));
  if (nodes.length === 0) return [];
  const last = Math.max(...nodes.map(({ restarted_at }) => restarted_at));
  const most = Math.max(...nodes.map(({ restarts }) => restarts));
  const text = most > 1 ? `restarted ${nodes.length > 1 ? "up to " : ""}${most} times, last at ${clock(last)}` : `restarted at ${clock(last)}`;
  return note({ key: "restarts", extent: last, who: some(nodes.map(({ name }) => name)), text });
}

function damageAlarm() {
  const runs = live.nodes?.damaged_runs ?? [];
  if (runs.length === 0) return [];
  const who = runs.length === 1 ? runLink(runs[0], true) : html`<a href=${link("ledger", runs[0], { search: "damaged" })}>${runs.length} runs</a>`;
  return { tone: "bad", who, text: "damaged: storage has lost saved data" };
}

// The worst first. `total` also counts those that the server has not listed.
export function alarms(causes = {}) {
  const { listed = [], raised = 0, stale = 0 } = live.alarms ?? {};
  const { losses = [], delays = [] } = live.trains ?? {};
  // A note on the trains that lack a node's module says enough of its silence.
  const isNews = (it) => it.cause !== "silent" || !losses.some(({ run, nodes }) => run === it.run && nodes.includes(it.node));
  const all = [damageAlarm(), nodeAlarms(), losses.flatMap(lossNote), delays.filter(isNews).flatMap(delayNote), restartNote()].flat();
  if (stale) all.push({ tone: "bad", who: `${count(stale)} devices`, text: "out of reach" });
  for (const row of listed) {
    const why = Object.hasOwn(causes, row.device) ? causes[row.device] : [];
    const since = hallNow() - row.since < 12 * 3600 ? clock(row.since) : dated(row.since);
    const text = [conditionOf(row), ...why, `since ${since}`, row.stale && "stale"].filter(Boolean).join(" · ");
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
  const outOfLimits = live.alarms?.listed.some(({ alarm }) => alarm !== "none");
  const { data: causes, error } = useRead(outOfLimits && "devices/alarms", {}, { every: 1 });
  const { all, total } = alarms(error ? {} : causes);
  const note = live.alarms && `${count(live.alarms.devices)} devices`;
  return html`<${Panel} id="alarms" title="Alarms" note=${note} stale=${staleness("alarms") || staleness("nodes")}>
    <ul class="scroll">
      ${all.map(({ tone, who, text }) => html`<li class="alarm-${tone}"><b>${who}</b> <span>${text}</span></li>`)}
      ${total > all.length && html`<li class="muted">and ${count(total - all.length)} more</li>`}
      ${total === 0 && html`<li class="muted">${alarmsKnown() ? "None." : "Asking…"}</li>`}
    </ul>
  <//>`;
}
