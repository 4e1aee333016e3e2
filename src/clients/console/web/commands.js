// Sending commands, and showing what came of them.

import { useRead } from "./reads.js";
import { command } from "./requests.js";
import { clock, html, useRef, useState } from "./ui.js";

const MOST_SHOWN = 3; // Of the commands that have ended.
const REPEAT_MS = 600; // The same command again within this time is a slip of the finger.
const SHOWN_MS = { good: 15_000, warn: 600_000, bad: 600_000 };

// The second click of a double click would repeat an action, undo it or confirm it.
addEventListener(
  "click",
  (event) => {
    if (event.detail < 2 || !event.target.closest("button")) return;
    event.preventDefault();
    event.stopPropagation();
  },
  { capture: true },
);
// So would a key that is held down.
addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && event.preventDefault(), { capture: true });

// Returns its tone and its words. It is "muted" until it has ended.
function account({ ok, body }, describe) {
  if (!body) return ["muted", "Sending…"];
  if (!ok && body.outcome === "unknown") return ["warn", `Outcome unknown, it may have been applied: ${body.cause}`];
  if (!ok) return ["bad", `Not applied: ${body.cause}`];
  if (body.completion === "underway") return ["muted", "Applied, and underway…"];
  if (body.completion === "interrupted") return ["warn", `Interrupted: ${body.cause}`];
  if (body.completion === "unknown") return ["warn", `Applied, but its end is unknown: ${body.cause}`];
  return ["good", describe(body)];
}

function Outcome({ sent, prefix }) {
  const { answer = {} } = sent;
  const follows = answer.body?.completion === "underway" && !sent.end;
  const { data, error } = useRead(follows && "device/progress", { id: answer.body?.id }, { every: 0.2 });
  const newest = data ? { ok: true, body: data } : answer;
  if (newest.body && newest.body.completion !== "underway") sent.end ??= { ...newest, at: Date.now() };
  const [tone, words] = error
    ? ["warn", `Applied, but there is no word of its end: ${error}`]
    : account(sent.end ?? newest, sent.describe);
  if (sent.end && Date.now() - sent.end.at > SHOWN_MS[tone]) return null;
  return html`<p class=${tone}>${clock(sent.at / 1000)} <b>${prefix}${sent.name}</b> · ${words}</p>`;
}

const outcomesOf = ({ shown }, prefix = "") =>
  shown.map((sent) => html`<${Outcome} key=${`${prefix}${sent.at} ${sent.target}`} sent=${sent} prefix=${prefix} />`);

// A device's commands outlast its panel.
const byDevice = new Map();

export const OutcomesOfOthers = ({ than }) =>
  html`<div id="other-outcomes" role="status">${[...byDevice].flatMap(([device, list]) => (than.includes(device) ? [] : outcomesOf(list, `${device}: `)))}</div>`;

// Returns the newest commands' outcomes, as an element, and two functions. `send` sends a command,
// and resolves to whether it was applied. It replaces the outcome of the last one to the same
// `target`, once that has ended or this one is applied. It is never repeated: without an answer,
// its outcome is unknown. `refuse` shows why one was not sent.
export function useCommands(device) {
  const [list] = useState(() => byDevice.get(device) ?? { shown: [] });
  const [, redraw] = useState();
  const last = useRef({});
  function show(all) {
    const endOf = ({ end, answer }) => end?.at ?? (answer && answer.body.completion !== "underway" && Date.now());
    const gone = all.filter(endOf).sort((a, b) => endOf(a) - endOf(b)).slice(0, -MOST_SHOWN);
    redraw((list.shown = all.filter((sent) => !gone.includes(sent))));
  }
  function add(sent) {
    if (device != null) byDevice.set(device, list);
    show([...list.shown.filter(({ target, end }) => target !== sent.target || !end), sent]);
    return sent;
  }
  async function send(path, body, { name, target = path, describe = () => "Finished." }) {
    const text = JSON.stringify([path, body]);
    const waiting = !last.current.answer && body.command !== "stop";
    if (text === last.current.text && (waiting || Date.now() - last.current.at < REPEAT_MS)) return false;
    const sent = (last.current = add({ name, target, describe, text, at: Date.now() }));
    sent.answer = await command(path, body);
    show(list.shown.filter(({ target: other, at }) => !sent.answer.ok || other !== target || at >= sent.at));
    return sent.answer.ok;
  }
  const refuse = (path, name, cause) =>
    add({ name, target: path, at: Date.now(), answer: { ok: false, body: { cause } } });
  return [html`<div class="outcome" role="status">${outcomesOf(list)}</div>`, send, refuse];
}
