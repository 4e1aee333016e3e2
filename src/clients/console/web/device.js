// One device: its values, its commands, and its image if it has one.

import { useCommands } from "./commands.js";
import { ImagePanel } from "./image.js";
import { hallNow } from "./live.js";
import { useRead } from "./reads.js";
import { ForOperators } from "./session.js";
import { Panel, Table, clock, dated, html, precise, span, useRef } from "./ui.js";

const MOST_SHOWN_LETTERS = 300;
const CAMERA_PIXELS_PER_S = 5e6; // Whole images cross the control node's link.

const tidy = (value) => (typeof value === "number" && !Number.isInteger(value) ? precise(value) : value);

export function show(value) {
  if (value == null) return "unknown";
  const text = Array.isArray(value) ? JSON.stringify(value.map(tidy)) : `${tidy(value)}`;
  return text.length > MOST_SHOWN_LETTERS ? `${text.slice(0, MOST_SHOWN_LETTERS)}…` : text;
}

export const canTrend = ({ type }) => ["number", "integer", "boolean"].includes(type);

const SERVERS_OWN = ["state", "status", "alarm", "lockedBy"];

// Otherwise no driver is looking at the hardware.
export const works = (readings) => !["INIT", "ERROR", "UNKNOWN"].includes(readings?.state?.value);

export function useDevice(device) {
  const { data: readings, error } = useRead("device/values", { device }, { every: 0.4 });
  // A server that restarts sets the state anew, and may have other units.
  const { data: schema } = useRead("device/schema", { device }, { version: readings?.state?.time });
  return { device, schema, readings, error };
}

function typed(event) {
  event.preventDefault();
  return [...new FormData(event.target).values()];
}

// With `onTrend`, a number's name is a button that calls it.
export function DevicePanel({ id, device, schema, readings, error, note, trended, onTrend }) {
  const [outcome, send] = useCommands(device);
  function set(property, [value]) {
    send("device/set", { device, property, value }, { name: show(`set ${property} ${value}`), target: `set ${property}` });
  }
  function call(command, given) {
    send("device/call", { device, command, arguments: given }, { name: show([command, ...given].join(" ")), target: command });
  }

  const row = (property) => {
    const { name, help, unit, access, type } = property;
    const last = readings?.[name]?.digits ?? readings?.[name]?.value;
    const isOld = !works(readings) && access !== "setting" && !SERVERS_OWN.includes(name) && last != null;
    const value = isOld ? null : readings?.[name]?.value;
    return html`<tr key=${name} data-property=${name} title=${help} class=${name === trended ? "chosen" : ""}>
      <td>${onTrend && canTrend(property) ? html`<button class="link" onClick=${() => onTrend(name)}>${name}</button>` : name}</td>
      <td class=${typeof value === "number" ? "" : "wide"}><span class="value" title=${typeof value === "number" ? last : null}>${readings && show(isOld ? null : last)}</span> <span class="muted">${isOld && `last ${show(last)} `}${unit}</span></td>
      <td>${
        access !== "read_only" &&
        html`<${ForOperators}><form class="controls setter" onSubmit=${(event) => set(name, typed(event))}>
          <input name="value" autocomplete="off" required=${type !== "text"} aria-label="New ${name}" />
          <button>Set</button>
        </form><//>`
      }</td>
    </tr>`;
  };
  const command = ({ name, arguments: wanted, help }) =>
    html`<form key=${name} class="controls" data-command=${name} title=${help} onSubmit=${(event) => call(name, typed(event))}>
      <button class=${name === "stop" ? "danger" : ""}>${name}</button>
      ${wanted.map((it) => html`<input name=${it.name} placeholder=${it.name} aria-label=${it.name} autocomplete="off" />`)}
    </form>`;

  return html`<${Panel} id=${id} kind="device" title=${device} note=${note} stale=${error}>
    <${Table} heads=${["Property", "Value", ""]}>${schema?.properties.map(row)}<//>
    <${ForOperators}><div class="commands">${schema?.commands.map(command)}</div><//>
    ${outcome}
  <//>`;
}

function describe({ number, time }) {
  const age = hallNow() - time;
  return { note: `no. ${number} · ${clock(time)}${age > 3 ? ` · ${span(age)} ago` : ""}`, unit: "counts" };
}

// Nothing, until the device has given an image.
export function Camera({ device }) {
  const every = useRef(0.1);
  const { data: image, error } = useRead("device/image", { device }, { every: every.current });
  if (!image) return null;
  every.current = Math.max(0.1, (image.pixels.length * image.bin ** 2) / CAMERA_PIXELS_PER_S);
  return html`<${ImagePanel} title=${`Image of ${device}`} newest=${image} describe=${describe} prefix=${`${device}.`}
    whole=${{ path: "device/image", query: { device, whole: true, number: image.number } }} stale=${error} />`;
}

// The cause of an applied command says how it has ended, if it took time.
function toneOf({ outcome, cause }) {
  if (outcome === "applied") return /^(interrupted|unknown)/.test(cause) ? "warn" : "";
  return outcome === "unknown" ? "warn" : "bad";
}

export function CommandLog({ device }) {
  const { data: log, error } = useRead("device/log", { device }, { every: 2 });
  return html`<${Panel} id="log" title="Commands of the last day" stale=${error}>
    <${Table} heads=${["Time", "Who", "Command", "Outcome"]}>
      ${log?.map(
        (it) => html`<tr><td title=${dated(it.time)}>${clock(it.time)}</td><td>${it.who}</td><td class="wide">${show(it.command)}</td>
          <td class="wide ${toneOf(it)}">${[it.outcome, it.cause].filter(Boolean).join(", ")}</td></tr>`,
      )}
    <//>
  <//>`;
}
