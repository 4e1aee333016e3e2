import { conditionOf, deviceLink, deviceTone } from "./alarms.js";
import { hallNow } from "./live.js";
import { Plot } from "./plot.js";
import { Panel, Table, count, dated, html, useCommand, useRead, useRef, useState } from "./ui.js";

const WINDOWS = { "1 min": 60, "10 min": 600, "1 h": 3600, "12 h": 43200 };
const MOST_SHOWN_LETTERS = 300;

function show(value) {
  if (value == null) return "unknown";
  const text = Array.isArray(value) ? JSON.stringify(value) : `${value}`;
  return text.length > MOST_SHOWN_LETTERS ? `${text.slice(0, MOST_SHOWN_LETTERS)}…` : text;
}

const canTrend = ({ type }) => ["number", "integer", "boolean"].includes(type);
const applied = (what) => (answer) =>
  `${what}: applied${answer.completion === "underway" ? ", and underway" : ""}.`;

// The stored history, and after it the values that this page has seen since it was read.
function Trend({ device, property, readings }) {
  const [seconds, setSeconds] = useState(60);
  const { data: history, error } = useRead(
    "device/trend",
    { device, property, seconds },
    Math.max(10, seconds / 60),
  );
  const seen = useRef([]);
  const reading = readings?.[property];
  const storedUntil = history?.times.at(-1) ?? 0;
  if (reading && reading.time > (seen.current.at(-1)?.time ?? 0)) seen.current.push(reading);
  seen.current = seen.current.filter(({ time }) => time > storedUntil).slice(-2000);

  const now = hallNow();
  const points = [
    ...(history?.times.map((time, at) => ({ time, value: history.values[at] })) ?? []),
    ...seen.current,
  ];
  if (reading) points.push({ time: Math.max(now, reading.time), value: reading.value });
  const times = [now - seconds, ...points.map(({ time }) => Math.max(time, now - seconds))];
  const values = [null, ...points.map(({ value }) => (value == null ? null : Number(value)))];
  const buttons = Object.entries(WINDOWS).map(
    ([label, length]) =>
      html`<button class=${length === seconds ? "chosen" : ""} onClick=${() => setSeconds(length)}>${label}</button>`,
  );
  return html`<${Panel} id="trend" title=${`Trend of ${property}`} note=${buttons} stale=${error}>
    <${Plot} data=${[times, values]} version=${`${now >> 0} ${seconds} ${points.length} ${reading?.time}`}
      labels=${[property]} format=${(value) => `${value == null ? "" : +value.toPrecision(9)}`} stepped />
  <//>`;
}

function typed(event) {
  event.preventDefault();
  return [...new FormData(event.target).values()];
}

function Device({ device }) {
  const { data: schema } = useRead("device/schema", { device });
  const { data: readings, error } = useRead("device/values", { device }, 0.4);
  const { data: log, error: logError } = useRead("device/log", { device }, 3);
  const [outcome, send] = useCommand();
  const [chosen, setChosen] = useState(null);
  const numeric = schema?.properties.filter(canTrend) ?? [];
  const trended =
    chosen ?? (numeric.find(({ access }) => access === "read_only") ?? numeric[0])?.name;

  const row = (
    property,
  ) => html`<tr key=${property.name} data-property=${property.name} title=${property.help}
    class=${property.name === trended ? "chosen" : ""}>
    <td>${canTrend(property) ? html`<button class="link" onClick=${() => setChosen(property.name)}>${property.name}</button>` : property.name}</td>
    <td class="wide"><span class="value">${readings && show(readings[property.name]?.value)}</span> <span class="muted">${property.unit}</span></td>
    <td>${
      property.access !== "read_only" &&
      html`<form class="controls" onSubmit=${(event) =>
        send(
          "device/set",
          { device, property: property.name, value: typed(event)[0] },
          applied(property.name),
        )}>
      <input name="value" class="long" autocomplete="off" required=${property.type !== "text"} aria-label="New ${property.name}" />
      <button>Set</button>
    </form>`
    }</td>
  </tr>`;
  const command = ({
    name,
    arguments: wanted,
    help,
  }) => html`<form key=${name} class="controls" data-command=${name} title=${help}
    onSubmit=${(event) => send("device/call", { device, command: name, arguments: typed(event) }, applied(name))}>
    <button class=${name === "stop" ? "danger" : ""}>${name}</button>
    ${wanted.map((it) => html`<input name=${it.name} placeholder=${it.name} aria-label=${it.name} autocomplete="off" />`)}
  </form>`;

  return html`<div class="column">
    <${Panel} id="device" title=${device} note=${schema?.help} stale=${error}>
      <${Table} heads=${["Property", "Value", ""]}>${schema?.properties.map(row)}<//>
      <div class="commands">${schema?.commands.map(command)}</div>
      ${outcome}
    <//>
    ${trended && html`<${Trend} key=${trended} device=${device} property=${trended} readings=${error ? null : readings} />`}
    <${Panel} id="log" title="Commands of the last day" stale=${logError}>
      <${Table} heads=${["Time", "Who", "Command", "Outcome"]}>
        ${log?.map(
          (it) => html`<tr><td>${dated(it.time)}</td><td>${it.who}</td>
          <td class="wide">${show(it.command)}</td><td class="wide">${it.outcome} ${it.cause}</td></tr>`,
        )}
      <//>
    <//>
  </div>`;
}

export function DevicesPage({ chosen }) {
  const [words, setWords] = useState("");
  const { data, error } = useRead("devices", { words }, 1);
  const cut = data?.found > data?.listed.length ? `the first ${data.listed.length} of ` : "";
  return html`<main class="split">
    <${Panel} id="devices" title="Devices" note=${data && `${cut}${count(data.found)}`} stale=${error}>
      <input id="search" type="search" placeholder="Search by name, class or state" aria-label="Search"
        maxlength="200" value=${words} onInput=${(event) => setWords(event.target.value)} />
      <${Table} heads=${["Device", "Class", "State"]}>
        ${data?.listed.map(
          (row) => html`<tr key=${row.device} class=${row.device === chosen ? "chosen" : ""}>
            <td class="wide"><a href=${deviceLink(row.device)}>${row.device}</a></td>
            <td>${row.class}</td>
            <td class="wide ${row.stale ? "muted" : deviceTone(row)}">${row.stale ? "stale: out of reach" : show(conditionOf(row))}</td>
          </tr>`,
        )}
      <//>
    <//>
    ${chosen ? html`<${Device} key=${chosen} device=${chosen} />` : html`<p class="empty">Choose a device.</p>`}
  </main>`;
}
